package dev.leasehold.gateway.forwarding;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.gateway.ManualLoop;
import dev.leasehold.gateway.TestWorlds;
import dev.leasehold.gateway.json.Arguments;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.object.ObjectEvent;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.GatewayMessage.CallMode;
import dev.leasehold.protocol.shard.GatewayMessage.CallRequest;
import dev.leasehold.protocol.shard.GatewayMessage.Verdict;
import dev.leasehold.protocol.shard.LinkMessage;
import dev.leasehold.protocol.shard.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class ForwarderTest {
  private static final byte[] SUCCESS =
      ObjectReply.CODEC.encode(new ObjectReply.Success("1".getBytes(UTF_8), 1));

  private final ManualLoop loop = new ManualLoop();
  private boolean hasLease = true;
  private final Forwarder forwarder = new Forwarder(loop, _ -> hasLease);
  private final List<CallRequest> requests = new ArrayList<>();
  private final List<Message> subscriptionMessages = new ArrayList<>();
  private final List<String> outcomes = new ArrayList<>();

  @BeforeEach
  void connect() {
    forwarder.joinCluster(
        new LinkMessage.Welcome(1, "test", ShardMap.createUniform(1, false), List.of()));
    forwarder.updateWorld(TestWorlds.createWorld(1));
    openLink();
  }

  @ParameterizedTest
  @CsvSource({
    "SERVICE, orc/1, echo, CREATE, not_found", "SERVICE, item/1, echo, WRITE, not_found",
        "SERVICE, orc/1, get, READ, not_found",
    "SERVICE, elf/1, echo, LOOKUP, not_found", "SERVICE, orc/1, fly, LOOKUP, not_found",
        "PLAYER, orc/me, echo, CREATE, not_found",
    "PLAYER, orc/1, echo, WRITE, not_found", "PLAYER, orc/me, get, READ, not_found",
        "PLAYER, orc/1, get, LOOKUP, forbidden",
    "PLAYER, orc/me, fail, LOOKUP, forbidden", "PLAYER, orc/me, events, LOOKUP, not_found"
  })
  void choosesModeFromRoleAndManifest(
      Role role, String objectId, String method, CallMode expectedMode, String expectedCode) {
    submitCall(role, objectId, method, "a");
    assertThat(requests).extracting(CallRequest::mode).containsExactly(expectedMode);
    answerLastRequest(Verdict.NOT_FOUND);
    assertThat(outcomes).containsExactly(expectedCode);
  }

  @Test
  void resendsInSubmissionOrderOnNewLink() {
    submitWrite("a");
    submitWrite("b");
    forwarder.onLinkClosed(0);
    submitWrite("c");
    loop.advanceMillis(1500);
    openLink();
    assertThat(requests)
        .extracting(request -> request.key().callId())
        .containsExactly("a", "b", "a", "b", "c");
    assertThat(requests.getLast().timeoutMillis()).isEqualTo(8500);
    assertThat(outcomes).isEmpty();
  }

  @Test
  void reportsUnknownOutcomeOnlyForForwardedWrites() {
    submitWrite("forwarded");
    submitCall(Role.SERVICE, "orc/1", "get", "read");
    forwarder.onLinkClosed(0);
    submitWrite("held");
    loop.advanceMillis(2800);
    assertThat(outcomes).isEmpty();
    loop.advanceMillis(200);
    submitWrite("late");
    assertThat(outcomes.getFirst()).isEqualTo("outcome_unknown gateway_unavailable");
    assertThat(outcomes.subList(1, 4)).containsOnly("unavailable gateway_unavailable");
    assertThat(forwarder.getPendingCallCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "30, 0", "0, 30", "70, 70", "30, 950"})
  void reportsUnknownOutcomeOfForwardedClaim(int startDelayMillis, int closeDelayMillis) {
    new LongPoll(
            loop,
            forwarder,
            Call.createInvocation(
                Role.SERVICE, "orc/1", "echo", Arguments.EMPTY, new CallKey("bot", "a"), 10_000),
            this::recordOutcome)
        .start();
    loop.advanceMillis(startDelayMillis);
    answerSubscription(0);
    loop.advanceMillis(closeDelayMillis);
    assertThat(requests).hasSize(1);
    forwarder.onLinkClosed(0);
    loop.advanceMillis(11_000);

    assertThat(outcomes).containsExactly("outcome_unknown gateway_unavailable");
  }

  @Test
  void reportsUnknownOutcomeWhenShardIsSilent() {
    submitWrite("a");
    loop.advanceMillis(10_400);
    assertThat(outcomes).isEmpty();
    loop.advanceMillis(200);
    answerLastRequest(Verdict.REPLY);
    assertThat(outcomes).containsExactly("outcome_unknown");
  }

  @ParameterizedTest
  @EnumSource(names = {"OVERLOADED", "UNAVAILABLE", "CALL_ID_EXPIRED"})
  void neverReportsLostAttemptAsNotExecuted(Verdict verdict) {
    submitWrite("a");
    answerLastRequest(verdict);
    submitWrite("b");
    forwarder.onLinkClosed(0);
    openLink();
    while (outcomes.size() < 2) {
      answerLastRequest(verdict);
      loop.advanceMillis(50);
    }
    assertThat(outcomes)
        .containsExactly(verdict.name().toLowerCase(Locale.ROOT), "outcome_unknown");
  }

  @Test
  void forwardsNothingWithoutLease() {
    hasLease = false;
    submitWrite("a");
    loop.advanceMillis(2000);
    assertThat(requests).isEmpty();
    hasLease = true;
    submitWrite("b");
    hasLease = false;
    submitWrite("c");
    loop.advanceMillis(2900);
    assertThat(outcomes).as("each outage has its own wait").isEmpty();
    loop.advanceMillis(200);
    assertThat(outcomes)
        .containsExactly(
            "outcome_unknown gateway_unavailable",
            "outcome_unknown gateway_unavailable",
            "unavailable gateway_unavailable");
    assertThat(requests).extracting(request -> request.key().callId()).containsExactly("a", "b");
  }

  @Test
  void plansAgainAfterStaleSettings() {
    submitWrite("a");
    answerLastRequest(Verdict.STALE_SETTINGS);
    loop.advanceMillis(500);
    forwarder.updateWorld(TestWorlds.createWorld(2, "orc.echo"));
    loop.advanceMillis(0);
    assertThat(requests)
        .extracting(CallRequest::mode)
        .containsExactly(CallMode.CREATE, CallMode.LOOKUP);
    answerLastRequest(Verdict.NOT_FOUND);
    submitWrite("executed-earlier");
    answerLastRequest(Verdict.REPLY);
    assertThat(outcomes).containsExactly("forbidden method_disabled", "success");
  }

  @Test
  void failureBeforeTheHandlerLeavesALostAttemptUnknown() {
    byte[] quarantined =
        ObjectReply.CODEC.encode(
            ObjectReply.Failure.createScriptError("quarantined").withRetrySafe(true));
    submitWrite("a");
    answerLastRequest(Verdict.REPLY, quarantined);
    for (Verdict verdict : List.of(Verdict.REPLY, Verdict.NOT_FOUND)) {
      submitWrite("a");
      forwarder.onLinkClosed(0);
      openLink();
      answerLastRequest(verdict, quarantined);
    }
    assertThat(outcomes).containsExactly("script_error", "outcome_unknown", "outcome_unknown");
  }

  @Test
  void boundsBytesOfPendingCallsAndLeavesBudgetForOtherObjects() {
    Arguments arguments = new Arguments(new byte[Arguments.MAX_BYTES], 0);
    for (int index = 0; index < 66; index++) {
      forwarder.submitCall(
          Call.createInvocation(
              Role.SERVICE, "orc/1", "echo", arguments, new CallKey("s", "" + index), 1000),
          this::recordOutcome);
    }
    assertThat(outcomes).containsExactly("overloaded", "overloaded");
    submitCall(Role.SERVICE, "orc/2", "echo", "a");
    assertThat(requests.getLast().objectId()).isEqualTo("orc/2");
  }

  @Test
  void answersWithinThreeSecondsWhenLinkIsOpenButLeaseHasLapsed() {
    RecordingSubscriber subscriber = subscribe(0);
    answerSubscription(0);
    submitWrite("a");
    hasLease = false;
    loop.advanceMillis(3000);
    assertThat(outcomes).containsExactly("outcome_unknown gateway_unavailable");
    assertThat(subscriber.log).containsExactly("after 0", "unavailable");
  }

  @ParameterizedTest
  @CsvSource({"REPLY, success", "OVERLOADED, overloaded"})
  void answersResendsWithoutForwardingThem(Verdict verdict, String expected) {
    submitWrite("a");
    submitWrite("a");
    submitWrite("\"a\"");
    assertThat(requests).hasSize(1);
    answerLastRequest(verdict);
    assertThat(outcomes).hasSize(3).containsOnly(expected);
    assertThat(forwarder.getPendingCallCount()).isZero();
  }

  @Test
  void forwardsResendAfterFailureThatLeftTheCallIdUnused() {
    submitWrite("a");
    submitWrite("a");
    answerLastRequest(
        Verdict.REPLY,
        ObjectReply.CODEC.encode(
            ObjectReply.Failure.createScriptError("quarantined").withRetrySafe(true)));
    loop.advanceMillis(0);
    answerLastRequest(Verdict.REPLY);

    assertThat(outcomes).containsExactly("script_error", "success");
  }

  @Test
  void forwardsEveryQueryAndEveryConflictingCall() {
    submitCall(Role.SERVICE, "orc/1", "get", "a");
    submitCall(Role.SERVICE, "orc/1", "get", "a");
    submitWrite("a");
    submitCall(Role.SERVICE, "orc/1", "hang", "a");
    assertThat(requests).hasSize(4);
  }

  @Test
  void resendWithoutLeaseIsUnavailable() {
    submitWrite("a");
    hasLease = false;
    forwarder.onLinkClosed(0);
    forwarder.submitCall(
        Call.createInvocation(
            Role.SERVICE, "orc/1", "echo", Arguments.EMPTY, new CallKey("orc/me", "a"), 100),
        this::recordOutcome);
    submitWrite("a");
    loop.advanceMillis(4000);
    assertThat(outcomes)
        .containsExactly(
            "unavailable gateway_unavailable",
            "outcome_unknown gateway_unavailable",
            "unavailable gateway_unavailable");
  }

  @ParameterizedTest
  @CsvSource({"false, unavailable gateway_unavailable", "true, success"})
  void resendOnUnconfirmedLinkGetsNoReplyOfAnEarlierAttempt(boolean recovers, String expected) {
    submitWrite("a");
    hasLease = false;
    loop.advanceMillis(1900);
    submitWrite("a");
    answerLastRequest(Verdict.REPLY);
    assertThat(outcomes).containsExactly("success");

    hasLease = recovers;
    loop.advanceMillis(1200);
    if (recovers) {
      assertThat(requests).hasSize(2);
      answerLastRequest(Verdict.REPLY);
    }
    assertThat(outcomes).containsExactly("success", expected);
    assertThat(forwarder.getPendingCallCount()).isZero();
  }

  @Test
  void resendKeepsItsOwnTimeout() {
    submitWrite("a");
    forwarder.submitCall(
        Call.createInvocation(
            Role.SERVICE, "orc/1", "echo", Arguments.EMPTY, new CallKey("orc/me", "a"), 100),
        this::recordOutcome);
    loop.advanceMillis(5000);
    assertThat(outcomes).containsExactly("outcome_unknown");
    submitWrite("a");
    submitWrite("a");
    loop.advanceMillis(5600);
    assertThat(requests).hasSize(2);
    answerLastRequest(Verdict.REPLY);
    assertThat(outcomes)
        .containsExactly("outcome_unknown", "outcome_unknown", "success", "success");
    assertThat(forwarder.getPendingCallCount()).isZero();
  }

  @Test
  void forwardsOnlyTheNormalizedCallId() {
    String uuid = "01a2f3a1-7c30-7b1e-9c55-0e6f3d1c2b4a";
    for (String spelling : List.of('"' + uuid + '"', uuid.toUpperCase(Locale.ROOT))) {
      requests.clear();
      submitWrite(spelling);
      answerLastRequest(Verdict.REPLY);
      assertThat(requests)
          .map(request -> request.mode() + " " + request.key().callId())
          .containsExactly("CREATE " + uuid);
    }
  }

  @ParameterizedTest
  @EnumSource
  void hidesRuntimeTextFromPlayerButNotFromServiceWithSameCall(ErrorCode code) {
    List<ObjectReply.Failure> failures = new ArrayList<>();
    for (Role role : List.of(Role.SERVICE, Role.PLAYER)) {
      forwarder.submitCall(
          Call.createInvocation(
              role, "orc/1", "echo", Arguments.EMPTY, new CallKey("orc/me", "a"), 100),
          reply -> failures.add((ObjectReply.Failure) reply));
    }
    loop.advanceMillis(0);
    byte[] details = "{\"balance\":4711}".getBytes(UTF_8);
    answerLastRequest(
        Verdict.REPLY,
        ObjectReply.CODEC.encode(
            new ObjectReply.Failure(code, "bank/1 has 4711", "rejected", details)));
    assertThat(failures).extracting(ObjectReply.Failure::code).containsExactly(code, code);
    assertThat(failures).extracting(ObjectReply.Failure::reason).containsOnly("rejected");
    assertThat(failures.getFirst().details()).isEqualTo(details);
    assertThat(failures.getLast().details()).isNull();
    assertThat(failures.getLast().message()).doesNotContain("4711");
  }

  @Test
  void resumesAllSubscribersWithOneRequest() {
    RecordingSubscriber first = subscribe(Subscription.FROM_NOW);
    answerSubscription(5);
    RecordingSubscriber second = subscribe(1);
    publishEvent(6);
    answerSubscription(6, 4, 5, 6);
    forwarder.onLinkClosed(0);
    openLink();
    assertThat(subscriptionMessages)
        .hasSize(3)
        .endsWith(new GatewayMessage.Subscribe(3, "orc/1", 6));
    answerSubscription(8);
    publishEvent(9);
    assertThat(first.log).containsExactly("after 5", "6", "gap 7-8", "9");
    assertThat(second.log).containsExactly("after 1", "gap 2-3", "4", "5", "6", "gap 7-8", "9");

    first.subscription.cancel();
    assertThat(subscriptionMessages).hasSize(3);
    second.subscription.cancel();
    assertThat(subscriptionMessages).endsWith(new GatewayMessage.Unsubscribe("orc/1"));
    assertThat(forwarder.getSubscriptionCount()).isZero();
  }

  @Test
  void replacesCongestedSubscribersEventsWithGap() {
    RecordingSubscriber subscriber = subscribe(0);
    answerSubscription(0);
    subscriber.isCongested = true;
    LongStream.of(1, 2, 3).forEach(this::publishEvent);
    subscriber.isCongested = false;
    subscriber.subscription.resume();
    assertThat(subscriber.log).containsExactly("after 0", "gap 1-3");
  }

  @Test
  void failsSubscriptionsWhenCutOff() {
    RecordingSubscriber subscriber = subscribe(0);
    answerSubscription(0);
    forwarder.onLinkClosed(0);
    loop.advanceMillis(3100);
    assertThat(subscriber.log).containsExactly("after 0", "unavailable");
  }

  @Test
  void appliesEachReleasesAccessRulesToSubscriptions() {
    RecordingSubscriber revoked = subscribe(0);
    answerSubscription(0);
    forwarder.updateWorld(TestWorlds.createWorld(2, Map.of()));
    publishEvent(1);
    assertThat(revoked.log).containsExactly("after 0", "forbidden");

    RecordingSubscriber refused = subscribe(0);
    answerLastRequest(Verdict.NOT_FOUND);
    assertThat(refused.log).containsExactly("forbidden");

    RecordingSubscriber granted = subscribe(0);
    answerLastRequest(Verdict.STALE_SETTINGS);
    forwarder.updateWorld(TestWorlds.createWorld(3));
    answerLastRequest(Verdict.NOT_FOUND);
    answerSubscription(1, 1);
    assertThat(granted.log).containsExactly("after 0", "1");
  }

  private void openLink() {
    forwarder.onLinkOpened(
        0,
        message -> {
          if (message instanceof GatewayMessage.Calls calls) {
            requests.addAll(calls.requests());
          } else {
            subscriptionMessages.add(message);
          }
        });
    loop.advanceMillis(0);
  }

  private void submitWrite(String callId) {
    submitCall(Role.SERVICE, "orc/1", "echo", callId);
  }

  private void submitCall(Role role, String objectId, String method, String callId) {
    forwarder.submitCall(
        Call.createInvocation(
            role, objectId, method, Arguments.EMPTY, new CallKey("orc/me", callId), 10_000),
        this::recordOutcome);
    loop.advanceMillis(0);
  }

  private void recordOutcome(ObjectReply reply) {
    outcomes.add(
        reply instanceof ObjectReply.Failure failure
            ? failure.code().getWireName()
                + (failure.reason() == null ? "" : " " + failure.reason())
            : "success");
  }

  private void answerLastRequest(Verdict verdict) {
    answerLastRequest(verdict, SUCCESS);
  }

  private void answerLastRequest(Verdict verdict, byte[] reply) {
    forwarder.onMessage(
        0,
        new GatewayMessage.Results(
            List.of(
                new GatewayMessage.CallResponse(requests.getLast().requestId(), verdict, reply)),
            List.of()));
  }

  @Test
  void reportsGapToSubscriberThatIsAheadOfTheObject() {
    RecordingSubscriber subscriber = subscribe(8);
    answerSubscription(3);
    publishEvent(4);

    assertThat(subscriber.log).containsExactly("after 0", "gap 1-3", "4");
  }

  @Test
  void sendsNoEventUnderAnOutdatedNumberOffset() {
    RecordingSubscriber subscriber = subscribe(3);
    answerSubscription(3);

    forwarder.updateWorld(TestWorlds.createRestoredWorld(2, 1000));
    publishEvent(4);

    assertThat(subscriber.log).containsExactly("after 3", "unavailable");
  }

  @Test
  void reusesNoEventNumberAfterRestore() {
    forwarder.updateWorld(TestWorlds.createRestoredWorld(2, 1000));
    RecordingSubscriber earlier = subscribe(8);
    answerSubscription(9, 8, 9);
    RecordingSubscriber later = subscribe(1008);
    assertThat(((GatewayMessage.Subscribe) subscriptionMessages.getLast()).afterNumber())
        .isEqualTo(8);
    answerSubscription(9, 9);
    RecordingSubscriber first = subscribe(0);
    answerSubscription(9, 8, 9);
    publishEvent(10);

    assertThat(earlier.log).containsExactly("after 8", "gap 9-1009", "1010");
    assertThat(later.log).containsExactly("after 1008", "1009", "1010");
    assertThat(first.log).containsExactly("after 0", "gap 1-1007", "1008", "1009", "1010");
  }

  private RecordingSubscriber subscribe(long afterNumber) {
    RecordingSubscriber subscriber = new RecordingSubscriber();
    subscriber.subscription =
        new Subscription(Role.PLAYER, "orc/me", "orc/1", afterNumber, subscriber);
    forwarder.subscribe(subscriber.subscription);
    loop.advanceMillis(0);
    return subscriber;
  }

  private void answerSubscription(long eventCount, long... retainedNumbers) {
    long requestId = ((GatewayMessage.Subscribe) subscriptionMessages.getLast()).requestId();
    forwarder.onMessage(
        0,
        new GatewayMessage.Subscribed(
            requestId,
            "orc/1",
            eventCount,
            LongStream.of(retainedNumbers).mapToObj(ForwarderTest::createEvent).toList()));
  }

  private void publishEvent(long number) {
    forwarder.onMessage(0, new GatewayMessage.Results(List.of(), List.of(createEvent(number))));
  }

  private static GatewayMessage.Event createEvent(long number) {
    return new GatewayMessage.Event(
        "orc/1", number, ObjectEvent.CODEC.encode(new ObjectEvent("hit", "1".getBytes(UTF_8))));
  }

  private static final class RecordingSubscriber implements Subscriber {
    final List<String> log = new ArrayList<>();
    Subscription subscription;
    boolean isCongested;

    @Override
    public void onStarted(long afterNumber) {
      log.add("after " + afterNumber);
    }

    @Override
    public boolean shouldSkipEvents() {
      return isCongested;
    }

    @Override
    public void onEvent(long number, ObjectEvent event) {
      log.add("" + number);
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
