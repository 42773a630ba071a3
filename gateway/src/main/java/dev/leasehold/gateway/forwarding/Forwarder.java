package dev.leasehold.gateway.forwarding;

import static java.util.Objects.requireNonNull;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.object.WatchRequest;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.LinkMessage;
import dev.leasehold.protocol.shard.Message;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.Link;
import dev.leasehold.transport.Network;
import dev.leasehold.transport.ShardLinks;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Forwards one event loop's calls and subscriptions to the shard leaders. It is single-threaded and
 * does no I/O, so the simulator runs it too. Connect it with {@code
 * router.start(forwarder::joinCluster)}.
 */
public final class Forwarder implements Link.Listener {

  /** No client's call has this key, because a caller is never empty. */
  private static final CallKey UNUSED_KEY = new CallKey("", "settings-check");

  private static final long REDIRECT_DELAY_NANOS = 20_000_000L;

  private final EventLoop loop;
  private final ShardLinks links;
  private final List<ShardCalls> shardCalls = new ArrayList<>();
  private final List<ShardSubscriptions> shardSubscriptions = new ArrayList<>();
  private @Nullable ShardMap shardMap;

  /** The shards that have a range. */
  private List<Integer> owningShardIds = List.of();

  /** Those for which {@link #resendDroppedRequests} has scheduled a task. */
  private final Set<Integer> redirectingShardIds = new HashSet<>();

  private final List<ShardWatches> shardWatches = new ArrayList<>();
  private final OwnerRoutes routes;
  private final SpatialWatches spatialWatches;
  private final CallBudget budget = new CallBudget();
  private final ReportedQueues queues = new ReportedQueues();
  private WorldView world = WorldView.INITIAL;
  private int subscriptionCount;
  private int watchCount;
  private boolean isUseCheckScheduled;

  /** Creates a forwarder that can reach no executor directly. */
  public Forwarder(EventLoop loop, ShardLinks links) {
    this(loop, links, (_, _, listener) -> loop.execute(listener::onClosed), "");
  }

  /**
   * {@code directNetwork} connects to the address of an {@code OwnerAddress}. {@code threadId} is
   * that of a {@code DirectMessage.OpenLink}.
   */
  public Forwarder(EventLoop loop, ShardLinks links, Network directNetwork, String threadId) {
    this.loop = loop;
    this.links = links;
    routes = new OwnerRoutes(loop, directNetwork, threadId, this);
    spatialWatches = new SpatialWatches(loop, this);
  }

  public OwnerRoutes getRoutes() {
    return routes;
  }

  /** Learns the shard map, and returns the listener for the shard links. */
  public Link.Listener joinCluster(LinkMessage.Welcome cluster) {
    onShardMapChanged(cluster.shardMap());
    return this;
  }

  /** Sends the requests for the objects that have moved to their new shards. */
  @Override
  public void onShardMapChanged(ShardMap latest) {
    if (shardMap != null && latest.version() <= shardMap.version()) {
      return;
    }
    shardMap = latest;
    owningShardIds = latest.ranges().stream().map(ShardMap.Range::shardId).distinct().toList();
    addShards(latest.getShardIdLimit());
    // As on a new link, subscriptions go first.
    for (ShardSubscriptions shard : shardSubscriptions) {
      shard.transferSubscriptions(objectId -> shardSubscriptions.get(latest.getShardId(objectId)));
    }
    for (ShardWatches shard : shardWatches) {
      shard
          .listWatches()
          .forEach(watch -> watch.moveToShard(shardWatches.get(latest.getShardId(watch.objectId))));
    }
    for (ShardCalls shard : shardCalls) {
      Function<String, ShardCalls> findOwner =
          objectId -> shardCalls.get(latest.getShardId(objectId));
      for (ForwardedCall call :
          shard.removeCalls(objectId -> !findOwner.apply(objectId).equals(shard))) {
        findOwner.apply(call.identity.objectId()).adoptCall(call);
      }
    }
    shardCalls.forEach(ShardCalls::sendWaitingCalls);
  }

  /**
   * A leader drops the requests that its own map assigns elsewhere. This gateway's map assigns some
   * of them to that leader only if it is later, and the leader is about to adopt it.
   */
  private void resendDroppedRequests(int shardId, ShardMap leaderMap) {
    if (leaderMap.version() < requireNonNull(shardMap).version()) {
      Predicate<String> isDropped = objectId -> leaderMap.getShardId(objectId) != shardId;
      shardCalls.get(shardId).abandonAttempts(isDropped);
      if (redirectingShardIds.add(shardId)) {
        loop.schedule(
            REDIRECT_DELAY_NANOS,
            () -> {
              redirectingShardIds.remove(shardId);
              shardSubscriptions.get(shardId).resendSubscriptions(isDropped);
              shardWatches.get(shardId).resendWatches(isDropped);
            });
      }
    }
  }

  private void addShards(int shardIdLimit) {
    for (int shardId = shardCalls.size(); shardId < shardIdLimit; shardId++) {
      ShardCalls calls = new ShardCalls(shardId, loop, () -> world, links, budget, queues);
      shardCalls.add(calls);
      shardSubscriptions.add(new ShardSubscriptions(loop, calls::findOutage));
      shardWatches.add(new ShardWatches(loop, calls::findOutage));
    }
  }

  /**
   * Returns whether a call to any {@link ShardLinks#isSelected selected} shard would be forwarded
   * at once.
   */
  public boolean reachesEveryShard() {
    return reachesAnyShard()
        && owningShardIds.stream()
            .map(shardCalls::get)
            .filter(ShardCalls::isSelected)
            .allMatch(ShardCalls::isReachable);
  }

  public boolean reachesAnyShard() {
    return owningShardIds.stream().map(shardCalls::get).anyMatch(ShardCalls::isReachable);
  }

  /** Returns whether the shard of {@code objectId} is unreachable, although another one is not. */
  boolean isOnFailedShard(String objectId) {
    return reachesAnyShard() && !shardCalls.get(getShardId(objectId)).isReachable();
  }

  /** Returns whether the type of {@code objectId} has {@code onConnect} or {@code onDisconnect}. */
  public boolean hasSessionHook(String objectId) {
    return world.hasSessionHook(objectId);
  }

  public int getPendingCallCount() {
    return budget.getCallCount();
  }

  public int getSubscriptionCount() {
    return subscriptionCount;
  }

  public int getWatchCount() {
    return watchCount;
  }

  /** Adopts {@code view} if it is newer, and ends the subscriptions and watches that it forbids. */
  public void updateWorld(WorldView view) {
    if (view.getVersion() <= world.getVersion()) {
      return;
    }
    boolean isRenumbered = view.getEventNumberOffset() > world.getEventNumberOffset();
    world = view;
    shardCalls.forEach(ShardCalls::sendWaitingCalls);
    for (ShardSubscriptions shard : shardSubscriptions) {
      if (isRenumbered) {
        // Events that they got under the old numbers would be replayed when they resume.
        var failure =
            new ObjectReply.Failure(
                ErrorCode.UNAVAILABLE,
                "event numbers were raised by an import or a recovery; subscribe again");
        shard.listSubscriptions().forEach(subscription -> subscription.fail(failure));
      }
      shard.listSubscriptions().forEach(this::enforceAccess);
    }
    shardWatches.forEach(shard -> shard.listWatches().forEach(this::enforceWatchAccess));
    spatialWatches.listWatches().forEach(this::enforceWatchAccess);
    routes.listWatches().forEach(this::enforceWatchAccess);
  }

  /** Passes exactly one reply to {@code replyConsumer}, possibly before returning. */
  public void submitCall(Call call, Consumer<ObjectReply> replyConsumer) {
    if (shardCalls.isEmpty()) {
      replyConsumer.accept(createNotConnectedFailure());
      return;
    }
    shardCalls.get(getShardId(call.objectId())).submitCall(call, replyConsumer);
  }

  /** Starts or fails {@code subscription}, possibly before returning. */
  public void subscribe(Subscription subscription) {
    subscriptionCount++;
    subscription.addEndAction(() -> subscriptionCount--);
    ObjectReply.Failure refusal = subscription.findRefusal(world);
    if (shardCalls.isEmpty()) {
      subscription.fail(createNotConnectedFailure());
    } else if (refusal == null) {
      addSubscription(subscription);
    } else {
      confirmRefusal(
          subscription.objectId,
          refusal,
          subscription::fail,
          () -> {
            enforceAccess(subscription);
            addSubscription(subscription);
          });
    }
  }

  /** Starts or fails {@code watch}, possibly before returning. */
  public void startWatch(Watch watch) {
    watchCount++;
    watch.addEndAction(() -> watchCount--);
    ObjectReply.Failure refusal = world.findWatchRefusal(watch.objectId, watch.request);
    Runnable addWatch =
        () -> {
          enforceWatchAccess(watch);
          watch.start(selectSource(watch));
        };
    if (shardCalls.isEmpty()) {
      watch.fail(createNotConnectedFailure());
    } else if (refusal == null) {
      addWatch.run();
    } else {
      confirmRefusal(watch.objectId, refusal, watch::fail, addWatch);
    }
  }

  /** A route counts as a use of the links through its own watch of the owner. */
  private WatchSource selectSource(Watch watch) {
    WatchRequest request = watch.request;
    if (!request.isForEntities() && world.hasSpatialView(watch.objectId, request.view())) {
      return spatialWatches;
    }
    return !request.isForOwner() && world.hasVolatileState(watch.objectId)
        ? routes.getRoute(watch.objectId).watches
        : shardWatches.get(getShardId(watch.objectId));
  }

  /** The object's owner applies the rules of its own release to each update as well. */
  private void enforceWatchAccess(Watch watch) {
    ObjectReply.Failure refusal = world.findWatchRefusal(watch.objectId, watch.request);
    if (refusal != null) {
      watch.fail(refusal);
    }
  }

  @Override
  public void onLinkOpened(int groupId, Link link) {
    // A new shard's link may open before this loop has the map with it.
    addShards(groupId + 1);
    // Subscriptions go first, so that they see the events of the calls that were made after them.
    shardSubscriptions.get(groupId).openLink(link);
    shardWatches.get(groupId).openLink(link);
    shardCalls.get(groupId).openLink(link);
  }

  @Override
  public void onMessage(int groupId, Message message) {
    if (message instanceof GatewayMessage.Results results) {
      results.events().forEach(shardSubscriptions.get(groupId)::handleEvent);
      results.responses().forEach(shardCalls.get(groupId)::handleResponse);
    } else if (message instanceof GatewayMessage.QueueReport report) {
      queues.addReport(groupId, report, loop.getNanoTime());
    } else if (message instanceof GatewayMessage.SilentShards(List<Integer> shardIds)) {
      shardIds.stream()
          .filter(shardId -> shardId < shardCalls.size())
          .forEach(shardId -> shardCalls.get(shardId).recordSilence());
    } else if (message instanceof GatewayMessage.Subscribed subscribed) {
      shardSubscriptions.get(groupId).handleSubscribed(subscribed);
    } else if (message instanceof GatewayMessage.ViewUpdate update) {
      shardWatches.get(groupId).handleUpdate(update);
    } else if (message instanceof GatewayMessage.WrongShard(ShardMap leaderMap)) {
      onShardMapChanged(leaderMap);
      resendDroppedRequests(groupId, leaderMap);
    }
  }

  @Override
  public void onLinkClosed(int groupId) {
    shardSubscriptions.get(groupId).closeLink();
    shardWatches.get(groupId).closeLink();
    shardCalls.get(groupId).closeLink();
  }

  /**
   * A release that permits the request may be active already. The shard answers a lookup only under
   * current settings, so {@code checkAgain} runs after one.
   */
  private void confirmRefusal(
      String objectId,
      ObjectReply.Failure refusal,
      Consumer<ObjectReply.Failure> onFailure,
      Runnable checkAgain) {
    submitCall(
        new Call(
            objectId,
            UNUSED_KEY,
            0,
            new ObjectRequest.Inspect(),
            Call.DEFAULT_TIMEOUT_MILLIS,
            _ -> CallPlan.refuse(refusal)),
        reply -> {
          if (reply instanceof ObjectReply.Failure failure
              && !failure.withRetrySafe(false).equals(refusal)) {
            onFailure.accept(failure);
          }
          checkAgain.run();
        });
  }

  private void enforceAccess(Subscription subscription) {
    ObjectReply.Failure refusal = subscription.findRefusal(world);
    if (refusal != null) {
      subscription.fail(refusal);
    } else {
      subscription.followRelease();
    }
  }

  private void addSubscription(Subscription subscription) {
    if (!subscription.isEnded()) {
      subscription.createGuard(loop, this);
      subscription.setNumberOffset(world.getEventNumberOffset());
      shardSubscriptions.get(getShardId(subscription.objectId)).addSubscription(subscription);
    }
  }

  /** Keeps the links to all shards open while there are calls, subscriptions or watches. */
  private void recordUse() {
    links.recordUse();
    if (!isUseCheckScheduled) {
      isUseCheckScheduled = true;
      loop.schedule(
          ShardLinks.USE_INTERVAL_NANOS,
          () -> {
            isUseCheckScheduled = false;
            if (getPendingCallCount() + subscriptionCount + watchCount > 0) {
              recordUse();
            }
          });
    }
  }

  /** Returns the shard of a request that is about to be forwarded. */
  private int getShardId(String objectId) {
    recordUse();
    return requireNonNull(shardMap).getShardId(objectId);
  }

  private static ObjectReply.Failure createNotConnectedFailure() {
    return ApiException.createGatewayUnavailable("this gateway has not reached the store yet")
        .getFailure();
  }

  public WorldView getWorld() {
    return world;
  }
}
