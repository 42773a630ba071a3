package dev.leasehold.testkit.executor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.DeadLetterContent;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.GatewayMessage.CallMode;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Atomic blocks, cancellation, termination and unhandled rejections, through the worker and the
 * store.
 */
class CleanupTest extends ExecutorTestBase {
  @Test
  void refusedCallsMintNothingAndRunFinallyOnce() {
    var calls =
        IntStream.range(0, 5)
            .mapToObj(_ -> submitCall("actor/a", "refuseWithFinally", "{'delayMs':10}"))
            .toList();
    calls.forEach(pending -> assertThat(awaitFailure(pending).reason()).isEqualTo("requested"));
    assertThat(String.join("", getEntries("actor/a"))).isEqualTo("catchfinally".repeat(5));
    assertThat(inspect("actor/a").get("balances")).isEmpty();
  }

  private String cancelHandler(boolean isForced) {
    cluster.runFor(Duration.ofSeconds(1));
    var request = new ObjectRequest.CancelHandler(1, isForced);
    return awaitResult(cluster.submitRequest("actor/a", CallMode.CREATE, request))
        .path("outcome")
        .asText();
  }

  @Test
  void atomicBlockProceedsAfterItsHandlerFails() {
    assertThat(
            awaitFailure(submitCall("actor/a", "failBesideAtomicBlock", "{}")).isAfterSuspension())
        .isTrue();
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(getEntries("actor/a")).containsExactly("false", "atomic");
    assertThat(listDeadLetters()).isEmpty();
  }

  /** So many blocks take several turn records, between which the object moves. */
  @Test
  void runsEachAtomicBlockOnceAcrossWorkers() {
    call("actor/a", "append", "{'entry':'first'}");
    String owner = inspect("actor/a").get("worker").asText();
    submitCall("actor/a", "countInAtomicBlocks", "{'count':6000}");
    assertThat(inspect("actor/a").at("/state/count").asInt()).isBetween(1, 2999);
    cluster.killNode(owner);
    cluster.runFor(Duration.ofSeconds(8));
    assertThat(inspect("actor/a").at("/state/count").asInt()).isEqualTo(3000);
    assertThat(inspect("actor/a").get("suspendedHandlerCount").asInt()).isZero();
  }

  @Test
  void pendingCancellationSurvivesMove() {
    submitCall("actor/a", "callAndSleep", "{}");
    assertThat(cancelHandler(false)).isEqualTo("pending");
    cluster.waitFor(cluster.drainWorker(inspect("actor/a").get("worker").asText()));
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(getEntries("actor/a")).containsExactly("requested true", "finally");
  }

  @Test
  void cancellationRejectsPendingSleep() {
    var pending = submitCall("actor/a", "refuseWithFinally", "{'delayMs':600000}");
    assertThat(cancelHandler(false)).isEqualTo("rejected");
    assertThat(awaitFailure(pending).reason()).isEqualTo("cancelled");
    assertThat(getEntries("actor/a")).containsExactly("catch", "finally");
    assertThat(listDeadLetters()).isEmpty();
  }

  @Test
  void cancellationWaitsForResponseAndRejectsOnlyNextSleep() {
    var pending = submitCall("actor/a", "callAndSleep", "{}");
    assertThat(cancelHandler(false)).isEqualTo("pending");
    assertThat(getEntries("actor/a")).isEmpty();
    assertThat(awaitFailure(pending).reason()).isEqualTo("cancelled");
    assertThat(getEntries("actor/a")).containsExactly("requested true", "finally");
  }

  @Test
  void forcedCancellationRunsNoCodeAndReportsOutstandingCall() {
    var pending = submitCall("actor/a", "callAndSleep", "{'order':7}");
    assertThat(cancelHandler(true)).isEqualTo("terminated");
    assertThat(awaitFailure(pending).message()).contains("terminated");
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(getEntries("actor/a")).isEmpty();
    assertThat(listDeadLetters()).hasSize(1);
    DeadLetterContent letter = listDeadLetters().getFirst();
    assertThat(letter.failure().reason()).isEqualTo("handler_terminated");
    assertThat(letter.failure().message()).contains("call(actor/b, refuseWithFinally)");
    assertThat(letter.arguments()).asString().isEqualTo("{\"order\":7}");
    var retry = new ObjectRequest.RetryDeadLetter(letter);
    assertThat(awaitFailure(cluster.submitRequest("actor/a", CallMode.CREATE, retry)).reason())
        .isEqualTo("not_retryable");
  }

  @Test
  void retainedLogLimitTerminatesHandler() {
    var pending = submitCall("actor/a", "refuseWithFinally", "{'delayMs':600000}");
    cluster.runFor(Duration.ofSeconds(1));
    for (int index = 0; index < 3; index++) {
      submitCall(
          "actor/a",
          "refuseWithFinally",
          "{'delayMs':600000,'padding':'" + "x".repeat(400_000) + "'}");
    }
    assertThat(awaitFailure(pending).message()).contains("logged more than");
    assertThat(getEntries("actor/a")).isEmpty();
    assertThat(listDeadLetters())
        .extracting(letter -> letter.failure().reason())
        .contains("handler_terminated");
  }

  @Test
  void retryOfStoredDeadLetterAppliesWithheldChangesWithoutRepeatingMethod() {
    call("actor/a", "append", "{'entry':'first'}");
    String changes =
        """
        {"stateVersion":1,"changes":[{"function":"balances.mint","args":["gold",5]},\
        {"path":["state","entries"],"push":["sword"]},{"path":["state","credit"],"add":3}]}""";
    var failure =
        new ObjectReply.Failure(
            ErrorCode.SCRIPT_ERROR,
            "A handler failed, and its catch or finally may not match what took effect. withheld",
            DeadLetterContent.AMBIGUOUS_CLEANUP_REASON,
            changes.getBytes(UTF_8));
    var retry =
        new ObjectRequest.RetryDeadLetter(
            new DeadLetterContent(
                null, "fail", new byte[0], null, 1, 0, failure, false, null, true));
    awaitResult(cluster.submitRequest("actor/a", CallMode.CREATE, retry));
    // The credit no longer has the value on which the change was based.
    assertThat(awaitFailure(cluster.submitRequest("actor/a", CallMode.CREATE, retry)).reason())
        .isEqualTo("state_changed");
    assertThat(inspect("actor/a").get("balances")).hasToString("{\"gold\":5}");
    assertThat(inspect("actor/a").at("/state/credit").asInt()).isEqualTo(3);
    assertThat(getEntries("actor/a")).containsExactly("first", "sword");
  }

  @Test
  void rejectionAfterReplyLeavesDeadLetterThatCannotRepeatMethod() {
    call("actor/a", "rejectAfterReply", "{}");
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(listDeadLetters())
        .extracting(DeadLetterContent::method)
        .containsExactly("rejectAfterReply");
    var retry = new ObjectRequest.RetryDeadLetter(listDeadLetters().getFirst());
    assertThat(awaitFailure(cluster.submitRequest("actor/a", CallMode.CREATE, retry)).reason())
        .isEqualTo("not_retryable");
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(getEntries("actor/a")).containsExactly("sibling", "rejected");
  }
}
