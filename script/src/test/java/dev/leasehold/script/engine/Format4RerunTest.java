package dev.leasehold.script.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.script.LoadedRelease;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Continues the programs of refunds.js from each wait at which version 0.4.0 had undone a turn or a
 * part of one.
 */
class Format4RerunTest {
  private static final LoadedRelease RELEASE =
      TestObject.compile(TestObject.readResource("refunds.js"));

  /** A turn that is still to run makes a change and refuses, which version 0.4.0 would undo. */
  private static final Map<String, String> KEPT_CHANGES =
      Map.of(
          "failAllBranches",
          "'gold':[12]00| [23]00 ",
          "failAllBranchesUnderLock",
          "'gold':[12]00| [23]00 ",
          "refuseTwiceAfterSleeps",
          "isUnlocked",
          "refuseTwiceAfterCalls",
          "isUnlocked");

  /** Their cleanups make a change that may compensate for an undone one. */
  private static final Set<String> TERMINATED_CASES =
      Set.of(
          "creditAfterSettlingRefusal",
          "failAllBranchesUnderLock",
          "payAfterUntrackedChange",
          "payInSameTurn",
          "refundAfterRecovery",
          "refundAfterResponse",
          "refundBeforeAwaitingFinally",
          "refundElapsedTime",
          "refundInNextTurn",
          "refundUnderFlagOfSameTurn",
          "refundUnderStateFlag",
          "refuseAfterMintOfResponse",
          "restoreInParallelTries",
          "shortenDeadlineInFinally");

  /** Of those, the ones that lose a change which version 0.4.0 would save. */
  private static final Set<String> INCOMPLETE_CASES =
      Set.of(
          "refundAfterRecovery",
          "refundElapsedTime",
          "restoreInParallelTries",
          "shortenDeadlineInFinally");

  /** Each line has the parameters of {@link #finishesHandler}. */
  static Stream<String[]> listCases() {
    return TestObject.readResource("format-4-reruns.txt").lines().map(line -> line.split("\t"));
  }

  /** {@code formerOutcome} has the state, balance and messages with which version 0.4.0 ended. */
  @ParameterizedTest(name = "{0}")
  @MethodSource("listCases")
  void finishesHandler(
      String name, String sections, long balance, String operations, String formerOutcome) {
    TestObject object = new TestObject(RELEASE, ReloadMode.FROM_DELTAS);
    object.loadLog(sections);
    object.host.balance = balance;
    for (String operation : operations.split(";", -1)) {
      String[] fields = operation.split(" ", 3);
      object.host.operations.add(
          new TestHost.Operation(
              1, Integer.parseInt(fields[0]), fields[1], fields[2].getBytes(UTF_8)));
    }
    // The snapshot repeats the stored rerun.
    while (object.instance.needsReplay()) {
      object.instance.continueReplay(object.host::getRelease, Long.MAX_VALUE);
    }
    while (!object.continueSnapshot(Integer.MAX_VALUE)) {
      assertThat(object.instance.isSnapshotBlocked()).isFalse();
    }
    object.reload();

    while (object.instance.getHandlerCount() > 0) {
      object.completeOperation(0);
    }

    List<String> messages =
        object.host.effects.stream().filter(effect -> effect.startsWith("send")).toList();
    String outcome = removeTimes(object.getState() + " " + object.host.balance + " " + messages);
    if (!TERMINATED_CASES.contains(name)) {
      assertThat(object.terminationReports).isEmpty();
    }
    if (KEPT_CHANGES.containsKey(name) && !outcome.equals(formerOutcome)) {
      assertThat(outcome).containsPattern(KEPT_CHANGES.get(name));
    } else if (INCOMPLETE_CASES.contains(name) && !object.terminationReports.isEmpty()) {
      assertThat(Integer.parseInt(object.call("getTotal"))).isBetween(99, 100);
    } else {
      assertThat(outcome).isEqualTo(removeTimes(formerOutcome));
    }
  }

  private static String removeTimes(String text) {
    return text.replaceAll("1000\\.?00\\d", "time");
  }
}
