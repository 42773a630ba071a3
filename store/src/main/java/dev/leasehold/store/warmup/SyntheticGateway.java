package dev.leasehold.store.warmup;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.GatewayMessage.CallMode;
import dev.leasehold.protocol.shard.GatewayMessage.CallRequest;
import dev.leasehold.protocol.shard.Message;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.Link;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Sends calls, reads and subscriptions, and repeats the unanswered calls on each new link. */
final class SyntheticGateway implements Link.Listener {
  private static final int MAX_OPEN_CALL_COUNT = 512;
  private static final int TIMEOUT_MILLIS = 10_000;

  private final SyntheticWorld world;
  private final ClusterRouter router;
  private final Map<Integer, Link> links = new HashMap<>();
  private final Map<Long, CallRequest> openCalls = new LinkedHashMap<>();
  private long lastRequestId;
  private long replyCount;

  SyntheticGateway(SyntheticWorld world, ClusterRouter router) {
    this.world = world;
    this.router = router;
    router.start(_ -> this);
  }

  long getReplyCount() {
    return replyCount;
  }

  void runStep() {
    if (router.findShardMap() == null || openCalls.size() >= MAX_OPEN_CALL_COUNT) {
      return;
    }
    List<CallRequest> requests = new ArrayList<>();
    for (int count = world.random.nextInt(1, 5); count > 0; count--) {
      CallRequest request = createRequest();
      requests.add(request);
      openCalls.put(request.requestId(), request);
    }
    links.forEach((shardId, link) -> sendCalls(shardId, link, requests));
    String objectId = world.drawObjectId();
    Link link = links.get(getShardId(objectId));
    if (link != null) {
      link.send(
          world.drawChance(4)
              ? new GatewayMessage.Unsubscribe(objectId)
              : new GatewayMessage.Subscribe(
                  ++lastRequestId, objectId, world.drawChance(2) ? 0 : Long.MAX_VALUE));
    }
  }

  private int getShardId(String objectId) {
    return requireNonNull(router.findShardMap()).getShardId(objectId);
  }

  private CallRequest createRequest() {
    CallMode mode =
        world.drawChance(3)
            ? CallMode.READ
            : world.drawChance(4) ? CallMode.CREATE : CallMode.WRITE;
    String callId =
        mode == CallMode.READ && world.drawChance(2)
            ? ""
            : CallIds.createUuidV7(router.getLoop().getTimeMillis(), world.random);
    return new CallRequest(
        ++lastRequestId,
        world.drawObjectId(),
        mode,
        new CallKey("synthetic", callId),
        callId.isEmpty() ? 0 : world.random.nextLong(),
        TIMEOUT_MILLIS,
        /* settingsVersion= */ 0,
        SyntheticWorld.DATA,
        /* beginsNoChain= */ false);
  }

  private void sendCalls(int shardId, Link link, List<CallRequest> requests) {
    List<CallRequest> selected =
        requests.stream().filter(request -> getShardId(request.objectId()) == shardId).toList();
    if (!selected.isEmpty()) {
      link.send(new GatewayMessage.Calls(selected));
    }
  }

  @Override
  public void onLinkOpened(int shardId, Link link) {
    links.put(shardId, link);
    sendCalls(shardId, link, List.copyOf(openCalls.values()));
  }

  @Override
  public void onMessage(int shardId, Message message) {
    if (message instanceof GatewayMessage.Results results) {
      for (GatewayMessage.CallResponse response : results.responses()) {
        openCalls.remove(response.requestId());
        replyCount += response.verdict() == GatewayMessage.Verdict.REPLY ? 1 : 0;
      }
    }
  }

  @Override
  public void onLinkClosed(int shardId) {
    links.remove(shardId);
  }
}
