package dev.leasehold.gateway.forwarding;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.gateway.ManualLoop;
import dev.leasehold.gateway.TestWorlds;
import dev.leasehold.gateway.json.Arguments;
import dev.leasehold.protocol.HashRange;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.object.ObjectEvent;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.GatewayMessage.CallRequest;
import dev.leasehold.protocol.shard.GatewayMessage.Verdict;
import dev.leasehold.protocol.shard.LinkMessage;
import dev.leasehold.protocol.shard.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A {@link Forwarder} whose object moves from shard 0 to a new shard 3. */
class RangeMoveTest {
  private static final String OBJECT_ID = "orc/1";
  private static final ShardMap INITIAL_MAP = ShardMap.createUniform(1, false);
  private static final long HASH = INITIAL_MAP.computeRoutingHash(OBJECT_ID);
  private static final ShardMap MOVED_MAP =
      INITIAL_MAP.addShard(3).reassignRange(new HashRange(HASH, HASH + 1), 3);

  private final ManualLoop loop = new ManualLoop();
  private final Forwarder forwarder = new Forwarder(loop, _ -> true);
  private final Map<Integer, List<CallRequest>> requests = new HashMap<>();
  private final Map<Integer, List<Message>> messages = new HashMap<>();
  private final List<String> log = new ArrayList<>();

  @BeforeEach
  void connect() {
    forwarder.joinCluster(new LinkMessage.Welcome(1, "test", INITIAL_MAP, List.of()));
    forwarder.updateWorld(TestWorlds.createWorld(1));
    openLink(0);
  }

  @Test
  void resendsMovedCallsInOrderUnderTheirCallIds() {
    submitWrite(OBJECT_ID, "a");
    submitWrite("orc/2", "stays");
    submitWrite(OBJECT_ID, "b");
    submitWrite(OBJECT_ID, "a");

    forwarder.onMessage(0, new GatewayMessage.WrongShard(MOVED_MAP));
    submitWrite(OBJECT_ID, "c");
    openLink(3);

    assertThat(listCallIds(0)).containsExactly("a", "stays", "b");
    assertThat(listCallIds(3)).containsExactly("a", "b", "c");
    answerCalls(0, Verdict.REPLY);
    answerCalls(3, Verdict.REPLY);
    assertThat(log).containsExactly("stays ok", "a ok", "a ok", "b ok", "c ok");
    assertThat(forwarder.getPendingCallCount()).isZero();
  }

  @Test
  void reportsUnknownOutcomeIfSourceMayHaveBegunTheCall() {
    openLink(3);
    submitWrite(OBJECT_ID, "a");
    forwarder.onShardMapChanged(MOVED_MAP);
    submitWrite(OBJECT_ID, "b");

    answerCalls(3, Verdict.OVERLOADED);

    assertThat(log).containsExactly("a outcome_unknown", "b overloaded");
  }

  @Test
  void resendsCallThatDestinationDroppedUnderAnEarlierMap() {
    openLink(3);
    forwarder.onShardMapChanged(MOVED_MAP);
    submitWrite(OBJECT_ID, "a");

    forwarder.onMessage(3, new GatewayMessage.WrongShard(INITIAL_MAP.addShard(3)));
    loop.advanceMillis(100);

    assertThat(listCallIds(3)).containsExactly("a", "a");
    answerCalls(3, Verdict.REPLY);
    assertThat(log).containsExactly("a ok");
  }

  @Test
  void resumesSubscriptionAfterItsLastEvent() {
    openLink(3);
    Subscription subscription =
        new Subscription(Role.SERVICE, "bot", OBJECT_ID, 4, new LoggingSubscriber());
    forwarder.subscribe(subscription);
    answerSubscription(0, 5);

    forwarder.onShardMapChanged(MOVED_MAP);
    forwarder.onMessage(0, new GatewayMessage.Results(List.of(), List.of(createEvent(6))));
    assertThat(((GatewayMessage.Subscribe) messages.get(3).getLast()).afterNumber()).isEqualTo(5);
    answerSubscription(3, 6);
    subscription.cancel();

    assertThat(log).containsExactly("after 4", "event 5", "event 6");
    assertThat(List.of(messages.get(0).getLast(), messages.get(3).getLast()))
        .containsOnly(new GatewayMessage.Unsubscribe(OBJECT_ID));
  }

  @Test
  void staysReadyWhileNewShardHasNoRange() {
    forwarder.onShardMapChanged(INITIAL_MAP.addShard(3));
    assertThat(forwarder.reachesEveryShard()).isTrue();
    forwarder.onShardMapChanged(MOVED_MAP);
    assertThat(forwarder.reachesEveryShard()).isFalse();
  }

  private void openLink(int shardId) {
    requests.put(shardId, new ArrayList<>());
    messages.put(shardId, new ArrayList<>());
    forwarder.onLinkOpened(
        shardId,
        message -> {
          if (message instanceof GatewayMessage.Calls calls) {
            requests.get(shardId).addAll(calls.requests());
          } else {
            messages.get(shardId).add(message);
          }
        });
    loop.advanceMillis(0);
  }

  private void submitWrite(String objectId, String callId) {
    forwarder.submitCall(
        Call.createInvocation(
            Role.SERVICE, objectId, "echo", Arguments.EMPTY, new CallKey("bot", callId), 10_000),
        reply ->
            log.add(
                callId
                    + " "
                    + (reply instanceof ObjectReply.Failure failure
                        ? failure.code().getWireName()
                        : "ok")));
    loop.advanceMillis(0);
  }

  private List<String> listCallIds(int shardId) {
    return requests.get(shardId).stream().map(request -> request.key().callId()).toList();
  }

  private void answerCalls(int shardId, Verdict verdict) {
    byte[] reply = ObjectReply.CODEC.encode(new ObjectReply.Success("1".getBytes(UTF_8), 1));
    forwarder.onMessage(
        shardId,
        new GatewayMessage.Results(
            requests.get(shardId).stream()
                .map(
                    request -> new GatewayMessage.CallResponse(request.requestId(), verdict, reply))
                .toList(),
            List.of()));
  }

  private void answerSubscription(int shardId, long eventNumber) {
    long requestId = ((GatewayMessage.Subscribe) messages.get(shardId).getLast()).requestId();
    forwarder.onMessage(
        shardId,
        new GatewayMessage.Subscribed(
            requestId, OBJECT_ID, eventNumber, List.of(createEvent(eventNumber))));
  }

  private static GatewayMessage.Event createEvent(long number) {
    return new GatewayMessage.Event(
        OBJECT_ID, number, ObjectEvent.CODEC.encode(new ObjectEvent("hit", "1".getBytes(UTF_8))));
  }

  private final class LoggingSubscriber implements Subscriber {
    @Override
    public void onStarted(long afterNumber) {
      log.add("after " + afterNumber);
    }

    @Override
    public boolean shouldSkipEvents() {
      return false;
    }

    @Override
    public void onEvent(long number, ObjectEvent event) {
      log.add("event " + number);
    }

    @Override
    public void onGap(long fromNumber, long toNumber) {
      log.add("gap " + fromNumber + "-" + toNumber);
    }

    @Override
    public void onFailure(ObjectReply.Failure failure) {
      log.add(failure.code().getWireName());
    }
  }
}
