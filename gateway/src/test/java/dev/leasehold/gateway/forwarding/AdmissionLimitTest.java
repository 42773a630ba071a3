package dev.leasehold.gateway.forwarding;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.gateway.ManualLoop;
import dev.leasehold.gateway.TestWorlds;
import dev.leasehold.gateway.json.Arguments;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.ChainRoot;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.GatewayMessage.CallRequest;
import dev.leasehold.protocol.shard.GatewayMessage.CallResponse;
import dev.leasehold.protocol.shard.GatewayMessage.Verdict;
import dev.leasehold.protocol.shard.LinkMessage;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A forwarder in virtual time, in front of four executors that each have a FIFO queue. */
class AdmissionLimitTest {
  private static final long MILLI = 1_000_000;
  private static final int CAPACITY = 1000;
  private static final int EXECUTOR_COUNT = 4;
  private static final int OBJECT_COUNT = 2000;
  private static final byte[] SUCCESS =
      ObjectReply.CODEC.encode(new ObjectReply.Success(new byte[] {'1'}, 1));

  private final ManualLoop loop = new ManualLoop();
  private final Forwarder forwarder = new Forwarder(loop, _ -> true);
  private final SplittableRandom random = new SplittableRandom(1);
  private final long[] idleTimesNanos = new long[EXECUTOR_COUNT];
  private final Source players = new Source("echo", () -> random.nextInt(OBJECT_COUNT));
  private int capacity = CAPACITY;
  private long baseLatencyNanos = 20 * MILLI;
  private long maxQueueNanos = 5000 * MILLI;
  private int forwardedCount;
  private int lastCallId;
  private int callerCount = 1;

  @BeforeEach
  void connect() {
    forwarder.joinCluster(
        new LinkMessage.Welcome(1, "test", ShardMap.createUniform(1, false), List.of()));
    forwarder.updateWorld(TestWorlds.createWorld(1));
    forwarder.onLinkOpened(
        0, message -> ((GatewayMessage.Calls) message).requests().forEach(this::serveRequest));
  }

  @ParameterizedTest
  @CsvSource({"1.5, 5000", "3, 5000", "10, 5000", "3, 250", "10, 250"})
  void forwardsAboutTheCapacityAndRecovers(double loadFactor, long maxQueueMillis) {
    maxQueueNanos = maxQueueMillis * MILLI;
    runPlayers(0.75, 2);
    runPlayers(loadFactor, 8);
    assertThat(players.successCount).isGreaterThan(8 * CAPACITY * 9 / 10);
    runPlayers(loadFactor, 10);
    assertThat(players.successCount).isGreaterThan(10 * CAPACITY * 9 / 10);
    assertThat(forwardedCount).isLessThan(10 * CAPACITY * 5 / 4);
    assertThat(players.getMeanLatencyMillis()).isLessThan(1000);
    runPlayers(0.75, 5);
    runPlayers(0.75, 2);
    assertThat(players.failureCount).isZero();
    assertThat(players.getMeanLatencyMillis()).isLessThan(50);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, EXECUTOR_COUNT})
  void refusesNothingInFailoverOrElection(int stalledExecutorCount) {
    runPlayers(0.75, 2);
    Arrays.fill(idleTimesNanos, 0, stalledExecutorCount, loop.getNanoTime() + 2500 * MILLI);
    runPlayers(0.75, 15);
    assertThat(players.failureCount).isZero();
  }

  /** Handlers that call many objects share the executors, so that none ends for seconds. */
  @Test
  void limitsASurgeBeforeAnyOfItsCallsIsAnswered() {
    runPlayers(0.5, 2);
    Arrays.fill(idleTimesNanos, loop.getNanoTime() + 3000 * MILLI);
    for (int millis = 200; millis < 2000; millis += 100) {
      loop.schedule(millis * MILLI, () -> reportQueue("echo"));
    }
    runPlayers(10, 2);
    assertThat(forwardedCount).isLessThan(3 * CAPACITY);
  }

  @Test
  void refusesNothingWhileLatencyRisesWithoutAQueue() {
    baseLatencyNanos = 400 * MILLI;
    runPlayers(0.5, 3);
    players.scheduleArrival(loop.getNanoTime() + 20_000 * MILLI);
    for (int step = 0; step < 200; step++) {
      baseLatencyNanos = (step < 120 ? Math.min(3000, 400 + 50 * step) : 400) * MILLI;
      loop.advanceMillis(100);
    }
    assertThat(players.failureCount).isZero();
  }

  @Test
  void refusesNothingInBurstThatAddsOneSecondOfDelay() {
    runPlayers(0.5, 2);
    runPlayers(1.5, 2);
    assertThat(players.failureCount).isZero();
    runPlayers(0.5, 4);
    assertThat(players.failureCount).isZero();
  }

  @Test
  void refusesNothingOfClientsThatWaitForEachReply() {
    for (int index = 0; index < 2000; index++) {
      sendInClosedLoop(index);
    }
    loop.advanceMillis(15_000);
    assertThat(forwardedCount).isGreaterThan(15 * CAPACITY);
  }

  @Test
  void refusesNothingOfFunctionThatIsSlowByDesign() {
    baseLatencyNanos = 2000 * MILLI;
    runPlayers(0.25, 5);
    runPlayers(0.75, 10);
    assertThat(players.failureCount).isZero();
  }

  @Test
  void functionThatIsSlowByDesignRecoversFromOverload() {
    baseLatencyNanos = 1000 * MILLI;
    runPlayers(3, 15);
    runPlayers(3, 10);
    assertThat(players.successCount).isGreaterThan(10 * CAPACITY * 8 / 10);
    runPlayers(0.5, 5);
    runPlayers(0.5, 2);
    assertThat(players.failureCount).isZero();
  }

  @Test
  void followsCapacityThatGrowsAfterColdStart() {
    for (capacity = 50; capacity < CAPACITY; capacity *= 2) {
      // Calls that are already queued keep the previous service time.
      runPlayers(1, 4);
      runPlayers(1, 4);
      assertThat(players.successCount).isGreaterThan(4 * capacity * 8 / 10);
    }
    runPlayers(1, 2);
    runPlayers(1, 2);
    assertThat(players.failureCount).isZero();
  }

  /** One object with the players' method, or many objects whose method leads to one queue. */
  @ParameterizedTest
  @CsvSource({"echo, 1", "hang, 500"})
  void congestionRefusesNoCallToHealthyObjects(String method, int congestedObjectCount) {
    Source congested =
        new Source(method, () -> EXECUTOR_COUNT * random.nextInt(congestedObjectCount));
    Source healthy = new Source("echo", () -> EXECUTOR_COUNT * random.nextInt(500) + 1);
    congested.callsPerSecond = 2500;
    healthy.callsPerSecond = 10;
    runSources(10, congested, healthy);
    assertThat(healthy.failureCount).isZero();
    runSources(5, congested, healthy);
    assertThat(healthy.failureCount).isZero();
    assertThat(forwardedCount).isLessThan(5 * CAPACITY / 2);
    assertThat(congested.successCount).isGreaterThan(5 * CAPACITY / EXECUTOR_COUNT * 9 / 10);
  }

  /**
   * Each player has one command a second and sends them in sequence, as the benchmark's do. The
   * added latency comes from other work and varies, so no refusal shortens it.
   */
  @ParameterizedTest
  @CsvSource({"15, 5000, 3000", "30, 2000, 1500", "50, 0, 1000"})
  void playersWhoWaitForEachReplyRecoverFromAFault(
      int remainingCapacityPercent, int maxRefusalCount, long maxMeanMillis) {
    capacity = CAPACITY * 3 / 2;
    for (int index = 0; index < CAPACITY; index++) {
      sendInSequence(index, random.nextLong(1000 * MILLI), 0);
    }
    runSources(3, players);
    for (int step = 0; step < 60; step++) {
      capacity = CAPACITY * (step < 4 ? remainingCapacityPercent : 150) / 100;
      baseLatencyNanos = random.nextInt(300, 700) * MILLI;
      loop.advanceMillis(500);
    }
    assertThat(players.failureCount).isLessThanOrEqualTo(maxRefusalCount);
    assertThat(players.getMeanLatencyMillis()).isLessThan(maxMeanMillis);
  }

  @ParameterizedTest
  @CsvSource({
    "3, 5000, 750",
    "10, 5000, 750",
    "3, 5000, 1000000",
    "10, 5000, 1000000",
    "10, 250, 1000000"
  })
  void boundsTheDelayOfManyCallers(double loadFactor, long maxQueueMillis, int newCallerCount) {
    callerCount = newCallerCount;
    maxQueueNanos = maxQueueMillis * MILLI;
    runPlayers(0.75, 2);
    runPlayers(loadFactor, 20);
    runPlayers(loadFactor, 10);
    assertThat(players.successCount).isGreaterThan(10 * CAPACITY * 9 / 10);
    assertThat(forwardedCount).isLessThan(10 * CAPACITY * 5 / 4);
    assertThat(players.getMeanLatencyMillis()).isLessThan(2000);

    runPlayers(0.5, 5);
    runPlayers(0.5, 2);
    assertThat(players.failureCount).isZero();
    assertThat(players.getMeanLatencyMillis()).isLessThan(50);
  }

  /** The clients of the overload resend for 2 s beyond its end, and the later ones back off. */
  @ParameterizedTest
  @CsvSource({"3, 5000", "10, 5000", "3, 400", "10, 400"})
  void latencyIsNormalThreeSecondsAfterAnOverloadWithRetries(int loadFactor, long maxQueueMillis) {
    callerCount = 2000;
    maxQueueNanos = maxQueueMillis * MILLI;
    runPlayers(0.5, 3);
    players.retryPolicy = RetryPolicy.RESEND_TWICE;
    runPlayers(loadFactor, 12);
    assertThat(players.successCount).isGreaterThan(12 * CAPACITY * 9 / 10);
    players.retryPolicy = RetryPolicy.BACK_OFF;
    runPlayers(0.5, 3);

    Source later = new Source("echo", () -> random.nextInt(OBJECT_COUNT));
    later.callsPerSecond = CAPACITY / 2.0;
    runSources(5, later);
    assertThat(later.failureCount).isZero();
    assertThat(later.maxLatencyNanos).isLessThan(3 * baseLatencyNanos);
  }

  @Test
  void retryIsAdmittedDuringAContinuingOverload() {
    runPlayers(0.5, 3);
    runPlayers(1.5, 10);
    Source retrying = new Source("echo", () -> random.nextInt(OBJECT_COUNT));
    retrying.retryPolicy = RetryPolicy.BACK_OFF;
    retrying.callsPerSecond = 20;
    runSources(5, players, retrying);
    runPlayers(1.5, 30);
    assertThat(retrying.failureCount).isPositive();
    assertThat(retrying.successCount).isEqualTo(retrying.commandCount);
  }

  /** Follows the client libraries. */
  private long drawBackoffNanos(int refusalCount) {
    long maxNanos = refusalCount == 0 ? 0 : Math.min(2000, 25 << Math.min(refusalCount, 7)) * MILLI;
    return random.nextLong(maxNanos / 2, maxNanos + 1);
  }

  /**
   * Sends the command that is due at {@code dueNanos}, with the backoff of the client libraries.
   */
  private void sendInSequence(int player, long dueNanos, int refusalCount) {
    loop.schedule(
        Math.max(dueNanos - loop.getNanoTime(), drawBackoffNanos(refusalCount)),
        () ->
            forwarder.submitCall(
                createCall(player, "echo", player),
                reply -> {
                  if (reply instanceof ObjectReply.Success) {
                    players.successCount++;
                    players.latencySumNanos += loop.getNanoTime() - dueNanos;
                    sendInSequence(player, dueNanos + 1000 * MILLI, 0);
                  } else {
                    players.failureCount++;
                    sendInSequence(player, dueNanos, refusalCount + 1);
                  }
                }));
  }

  private void sendInClosedLoop(int key) {
    forwarder.submitCall(
        createCall(key, "echo"),
        reply -> {
          assertThat(reply).isInstanceOf(ObjectReply.Success.class);
          sendInClosedLoop(key);
        });
  }

  private Call createCall(int key, String method) {
    return createCall(key, method, lastCallId % callerCount);
  }

  private Call createCall(int key, String method, int callerIndex) {
    return Call.createInvocation(
        Role.SERVICE,
        "orc/" + key,
        method,
        Arguments.EMPTY,
        new CallKey("caller-" + callerIndex, "call-" + ++lastCallId),
        10_000);
  }

  private void runPlayers(double loadFactor, int seconds) {
    players.callsPerSecond = loadFactor * CAPACITY;
    runSources(seconds, players);
  }

  /** Resets the counters, and offers Poisson arrivals. */
  private void runSources(int seconds, Source... sources) {
    forwardedCount = 0;
    for (Source source : sources) {
      source.successCount = 0;
      source.failureCount = 0;
      source.latencySumNanos = 0;
      source.scheduleArrival(loop.getNanoTime() + seconds * 1000L * MILLI);
    }
    loop.advanceMillis(seconds * 1000L);
  }

  private void serveRequest(CallRequest request) {
    forwardedCount++;
    int index = Integer.parseInt(request.objectId().substring("orc/".length())) % EXECUTOR_COUNT;
    long delayNanos = Math.max(0, idleTimesNanos[index] - loop.getNanoTime());
    if (delayNanos > 100 * MILLI) {
      // An executor reports a call that has waited, when it is about to run.
      var invoke = (ObjectRequest.Invoke) ObjectRequest.CODEC.decode(request.payload());
      loop.schedule(delayNanos, () -> reportQueue(invoke.method()));
    }
    Verdict verdict = delayNanos > maxQueueNanos ? Verdict.OVERLOADED : Verdict.REPLY;
    if (verdict == Verdict.REPLY) {
      delayNanos += 1000 * MILLI * EXECUTOR_COUNT / capacity;
      idleTimesNanos[index] = loop.getNanoTime() + delayNanos;
    }
    List<CallResponse> responses = List.of(new CallResponse(request.requestId(), verdict, SUCCESS));
    loop.schedule(
        delayNanos + baseLatencyNanos,
        () -> forwarder.onMessage(0, new GatewayMessage.Results(responses, List.of())));
  }

  private void reportQueue(String method) {
    var function = new ChainRoot("orc/", ChainRoot.hashMethod(method));
    forwarder.onMessage(0, new GatewayMessage.QueueReport(List.of(function), false));
  }

  /** What a client does after a refusal. */
  private enum RetryPolicy {
    NONE,
    RESEND_TWICE,
    BACK_OFF
  }

  /** Open-loop clients that resend an unanswered call every second. */
  private final class Source {
    private final String method;
    private final IntSupplier keys;
    double callsPerSecond;
    int successCount;
    int failureCount;
    long latencySumNanos;
    long maxLatencyNanos;
    int commandCount;
    RetryPolicy retryPolicy = RetryPolicy.NONE;

    Source(String method, IntSupplier keys) {
      this.method = method;
      this.keys = keys;
    }

    long getMeanLatencyMillis() {
      return latencySumNanos / successCount / MILLI;
    }

    void scheduleArrival(long endNanos) {
      long delayNanos = (long) (random.nextExponential() * 1e9 / callsPerSecond);
      if (loop.getNanoTime() + delayNanos < endNanos) {
        loop.schedule(
            delayNanos,
            () -> {
              commandCount++;
              new Command().sendAttempt();
              scheduleArrival(endNanos);
            });
      }
    }

    private final class Command {
      private final long startNanos = loop.getNanoTime();
      private final Call call = createCall(keys.getAsInt(), method);
      private final RetryPolicy policy = retryPolicy;
      private boolean isAnswered;
      private int attemptCount;

      void sendAttempt() {
        if (!isAnswered && (policy != RetryPolicy.RESEND_TWICE || attemptCount < 3)) {
          attemptCount++;
          forwarder.submitCall(call, this::recordReply);
          if (policy != RetryPolicy.BACK_OFF) {
            loop.schedule(1000 * MILLI, this::sendAttempt);
          }
        }
      }

      private void recordReply(ObjectReply reply) {
        if (isAnswered) {
          return;
        }
        isAnswered = reply instanceof ObjectReply.Success || policy == RetryPolicy.NONE;
        if (reply instanceof ObjectReply.Success) {
          successCount++;
          latencySumNanos += loop.getNanoTime() - startNanos;
          maxLatencyNanos = Math.max(maxLatencyNanos, loop.getNanoTime() - startNanos);
        } else {
          failureCount++;
          if (policy == RetryPolicy.BACK_OFF) {
            loop.schedule(drawBackoffNanos(attemptCount), this::sendAttempt);
          }
        }
      }
    }
  }
}
