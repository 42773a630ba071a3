package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.testkit.history.Check;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Plants one defect per promise in the production code, and expects that promise's checker to
 * report it.
 */
class MutationTest {
  private static final String SHARD = "store/src/main/java/dev/leasehold/store/shard/";
  private static final String OBJECT = "object/src/main/java/dev/leasehold/object/";
  private static final String WORKER = "worker/src/main/java/dev/leasehold/worker/";
  private static final String GATEWAY = "gateway/src/main/java/dev/leasehold/gateway/";
  private static final int MAX_SEED = 60;

  @TempDir Path classDirectory;

  /** Loaded by the mutant's class loader. */
  public static final class SeedSearch implements Predicate<String> {
    @Override
    public boolean test(String checkName) {
      Check check = Check.valueOf(checkName);
      try (SimulatedWorld world = Simulation.createWorld()) {
        return LongStream.rangeClosed(1, MAX_SEED)
            .mapToObj(seed -> Simulation.runSeed(seed, world).report())
            .anyMatch(report -> report != null && !report.violations().get(check).isEmpty());
      }
    }
  }

  @Test
  void detectsMissingDeduplication() throws Exception {
    assertDetected(
        Check.P2,
        SHARD + "state/CallTable.java",
        Map.of(
            "Long digest = runningDigests.get(call);",
            "Long digest = runningDigests.get(call); if (digest == null) return null;"));
  }

  @Test
  void detectsRepliesThatSkipTheEpochCheck() throws Exception {
    assertDetected(
        Check.P1,
        SHARD + "state/BatchApplier.java",
        Map.of(
            "if (object == null || !object.isLeasedTo(",
            """
            if (object != null && !object.isLeasedTo(registration, record.epoch)) {
              if (record.input instanceof TurnInput.Call call && !record.extras.replies.isEmpty()) {
                var reply = record.extras.replies.get(0);
                state.calls.startCall(record.extras.consumedCall, call.digest());
                if (state.calls.finishCall(reply.call(), reply.reply())) {
                  observer.onCallFinished(reply.call(), reply.reply());
                }
              }
            }
            if (object == null || !object.isLeasedTo(
            """));
  }

  @Test
  void detectsReplyBeforeCommit() throws Exception {
    String method = "public Runnable prepareMessage(Message message) {";
    assertDetected(
        Check.P2,
        SHARD + "leader/ShardLeader.java",
        Map.of(
            method,
            method
                + """
      if (message instanceof WorkerMessage.Batch early) {
        var input = new dev.leasehold.protocol.codec.ByteReader(early.records());
        while (input.hasRemaining()) {
          var turn = dev.leasehold.protocol.shard.TurnRecord.CODEC.read(input);
          if (turn.input() instanceof TurnInput.Call call && !turn.replies().isEmpty()) {
            pendingCalls.sendReply(
                new StoredCallKey(turn.objectId(), call.key()), turn.replies().get(0).reply());
          }
        }
      }
      """));
  }

  @Test
  void detectsDoubledTick() throws Exception {
    assertDetected(
        Check.P3,
        WORKER + "executor/TurnRunner.java",
        Map.of(
            "turn.consumeInput(new TurnInput.Tick(",
            "if (nowMillis % 7 != 0) turn.consumeInput(new TurnInput.Tick("));
  }

  @Test
  void detectsDuplicatedItem() throws Exception {
    assertDetected(
        Check.P4,
        OBJECT + "exchange/Participant.java",
        Map.of("ledger.removeItem(move.item());", ""));
  }

  @Test
  void detectsIgnoredVersion() throws Exception {
    assertDetected(
        Check.P4, OBJECT + "log/ObjectLog.java", Map.of("objectVersion >= contentVersion", "true"));
  }

  @Test
  void detectsExecutedCallReportedAsUnavailable() throws Exception {
    assertDetected(
        Check.P5,
        GATEWAY + "forwarding/ForwardedCall.java",
        Map.of("hasLostAttempt |= plan", "hasLostAttempt &= plan"));
  }

  @Test
  void detectsPartialTrade() throws Exception {
    assertDetected(
        Check.P6,
        OBJECT + "exchange/Participant.java",
        Map.of("ledger.adjustBalance(transfer.currency(), transfer.amount());", ""));
  }

  @Test
  void detectsEventsSkippedWithoutGap() throws Exception {
    assertDetected(
        Check.EVENTS,
        GATEWAY + "forwarding/Subscription.java",
        Map.of("position == FROM_NOW ? eventCount : position", "eventCount"));
  }

  @SuppressWarnings("unchecked")
  private void assertDetected(Check check, String sourcePath, Map<String, String> replacements)
      throws Exception {
    ClassLoader loader =
        new MutantClassLoader(
            Path.of(System.getProperty("leasehold.home"), sourcePath),
            replacements,
            classDirectory);
    Predicate<String> search =
        (Predicate<String>)
            loader.loadClass(SeedSearch.class.getName()).getConstructor().newInstance();
    assertThat(search.test(check.name()))
        .as("%s reports a violation within %d seeds", check, MAX_SEED)
        .isTrue();
  }
}
