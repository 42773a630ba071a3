package dev.leasehold.gateway.forwarding;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectEvent;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.Link;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The subscriptions to one shard's objects. The link is subscribed once per object, so an event
 * crosses the network and is decoded once, however many local subscribers it has.
 */
final class ShardSubscriptions {
  private static final long OUTAGE_CHECK_INTERVAL_NANOS = 100_000_000;

  /** Bounds the requests of clients that subscribe and cancel faster than the shard answers. */
  private static final int MAX_UNANSWERED_REQUESTS = 200_000;

  private final Supplier<ObjectReply.@Nullable Failure> outageFinder;
  private final EventLoop loop;
  private final Map<String, Set<Subscription>> subscriptionsByObject = new LinkedHashMap<>();

  /** For each unanswered request on the open link, the subscriptions that it starts or resumes. */
  private final Map<Long, List<Subscription>> requests = new HashMap<>();

  private @Nullable Link link;
  private boolean isCheckScheduled;
  private long lastRequestId;

  /** {@code outageFinder} returns the failure of all of them once the peer is given up. */
  ShardSubscriptions(EventLoop loop, Supplier<ObjectReply.@Nullable Failure> outageFinder) {
    this.outageFinder = outageFinder;
    this.loop = loop;
  }

  List<Subscription> listSubscriptions() {
    return subscriptionsByObject.values().stream().flatMap(Set::stream).toList();
  }

  void addSubscription(Subscription subscription) {
    if (requests.size() >= MAX_UNANSWERED_REQUESTS) {
      subscription.fail(
          new ObjectReply.Failure(
              ErrorCode.OVERLOADED, "this gateway has too many unanswered subscriptions"));
      return;
    }
    subscription.addEndAction(
        () -> requireNonNull(subscription.shard).removeSubscription(subscription));
    addSubscriptions(subscription.objectId, List.of(subscription));
  }

  /**
   * Passes each object's subscriptions to {@code findOwner}'s result, if that is another shard.
   * They resume there from their positions, as they do on a new link.
   */
  void transferSubscriptions(Function<String, ShardSubscriptions> findOwner) {
    Set<String> movedIds = new HashSet<>();
    for (String objectId : List.copyOf(subscriptionsByObject.keySet())) {
      ShardSubscriptions owner = findOwner.apply(objectId);
      if (!owner.equals(this)) {
        movedIds.add(objectId);
        owner.addSubscriptions(
            objectId, List.copyOf(requireNonNull(subscriptionsByObject.get(objectId))));
        removeObject(objectId);
      }
    }
    requests
        .values()
        .removeIf(subscriptions -> movedIds.contains(subscriptions.getFirst().objectId));
  }

  private void addSubscriptions(String objectId, List<Subscription> subscriptions) {
    subscriptionsByObject
        .computeIfAbsent(objectId, _ -> new LinkedHashSet<>(2))
        .addAll(subscriptions);
    subscriptions.forEach(subscription -> subscription.shard = this);
    scheduleOutageCheck();
    if (link != null) {
      sendRequest(objectId, subscriptions);
    }
  }

  void openLink(Link openedLink) {
    link = openedLink;
    resendSubscriptions(_ -> true);
  }

  void resendSubscriptions(Predicate<String> isDropped) {
    if (link != null) {
      requests
          .values()
          .removeIf(subscriptions -> isDropped.test(subscriptions.getFirst().objectId));
      subscriptionsByObject.forEach(
          (objectId, subscriptions) -> {
            if (isDropped.test(objectId)) {
              sendRequest(objectId, List.copyOf(subscriptions));
            }
          });
    }
  }

  void closeLink() {
    link = null;
    requests.clear();
  }

  void handleSubscribed(GatewayMessage.Subscribed response) {
    List<Subscription> subscriptions = requests.remove(response.requestId());
    if (subscriptions != null) {
      int replayBytes =
          response.retained().stream().mapToInt(event -> event.payload().length).sum();
      subscriptions.forEach(subscription -> subscription.start(response.eventCount(), replayBytes));
      response.retained().forEach(event -> offerEvent(event, subscriptions));
      subscriptions.forEach(subscription -> subscription.skipTo(response.eventCount()));
    }
  }

  void handleEvent(GatewayMessage.Event event) {
    Set<Subscription> subscriptions = subscriptionsByObject.get(event.objectId());
    if (subscriptions != null) {
      // A copy, because a subscriber's callback may cancel subscriptions.
      offerEvent(event, new ArrayList<>(subscriptions));
    }
  }

  private static void offerEvent(GatewayMessage.Event event, List<Subscription> subscriptions) {
    ObjectEvent content = ObjectEvent.CODEC.decode(event.payload());
    Set<String> subjects = Set.copyOf(content.subjects());
    for (Subscription subscription : subscriptions) {
      subscription.offerEvent(event.number(), content, subjects);
    }
  }

  private void sendRequest(String objectId, List<Subscription> subscriptions) {
    if (subscriptions.size() > 1 && subscriptions.stream().anyMatch(Subscription::isStarting)) {
      // The shard must see each starting position, to confirm its leadership if that is ahead.
      // Started subscriptions go first, because a live event before their replay would cause a gap.
      List<Subscription> started =
          subscriptions.stream().filter(next -> !next.isStarting()).toList();
      if (!started.isEmpty()) {
        sendRequest(objectId, started);
      }
      subscriptions.stream()
          .filter(Subscription::isStarting)
          .forEach(next -> sendRequest(objectId, List.of(next)));
      return;
    }
    long afterNumber =
        subscriptions.stream().mapToLong(Subscription::getPosition).min().orElseThrow();
    requests.put(++lastRequestId, subscriptions);
    requireNonNull(link).send(new GatewayMessage.Subscribe(lastRequestId, objectId, afterNumber));
  }

  private void removeSubscription(Subscription subscription) {
    Set<Subscription> subscriptions =
        requireNonNull(subscriptionsByObject.get(subscription.objectId));
    subscriptions.remove(subscription);
    if (subscriptions.isEmpty()) {
      removeObject(subscription.objectId);
    }
  }

  private void removeObject(String objectId) {
    subscriptionsByObject.remove(objectId);
    if (link != null) {
      link.send(new GatewayMessage.Unsubscribe(objectId));
    }
  }

  /** Without this, a client of a cut-off gateway could not tell an outage from a quiet object. */
  private void scheduleOutageCheck() {
    if (!isCheckScheduled && !subscriptionsByObject.isEmpty()) {
      isCheckScheduled = true;
      loop.schedule(OUTAGE_CHECK_INTERVAL_NANOS, this::checkOutage);
    }
  }

  private void checkOutage() {
    isCheckScheduled = false;
    ObjectReply.Failure outage = outageFinder.get();
    if (outage != null) {
      listSubscriptions().forEach(subscription -> subscription.fail(outage));
    }
    scheduleOutageCheck();
  }
}
