package dev.leasehold.testkit.executor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.object.DeadLetterContent;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.GatewayMessage.CallMode;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A handler's {@code finally} and unhandled rejections, through the worker and the store. */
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

  @Test
  void cancellationRunsOnlyFinally() {
    var pending = submitCall("actor/a", "refuseWithFinally", "{'delayMs':600000}");
    cluster.runFor(Duration.ofSeconds(1));
    awaitResult(
        cluster.submitRequest("actor/a", CallMode.CREATE, new ObjectRequest.CancelHandler(1)));
    assertThat(awaitFailure(pending).message()).contains("cancelled");
    assertThat(getEntries("actor/a")).containsExactly("finally");
    assertThat(listDeadLetters()).isEmpty();
  }

  @Test
  void retainedLogLimitRunsOnlyFinally() {
    var pending = submitCall("actor/a", "refuseWithFinally", "{'delayMs':600000}");
    cluster.runFor(Duration.ofSeconds(1));
    for (int index = 0; index < 3; index++) {
      submitCall(
          "actor/a",
          "refuseWithFinally",
          "{'delayMs':600000,'padding':'" + "x".repeat(400_000) + "'}");
    }
    assertThat(awaitFailure(pending).message()).contains("logged more than");
    assertThat(getEntries("actor/a")).containsExactly("finally");
  }

  @Test
  void retryOfDeadLetterAppliesWithheldRefundWithoutRepeatingMethod() {
    assertThat(awaitFailure(submitCall("actor/a", "refuseAfterDelivery", "{}")).reason())
        .isEqualTo("requested");
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(inspect("actor/a").get("balances")).isEmpty();
    assertThat(getEntries("actor/a")).containsExactly("finally");
    assertThat(listDeadLetters())
        .extracting(letter -> letter.failure().reason())
        .containsExactly("ambiguous_cleanup");
    var retry = new ObjectRequest.RetryDeadLetter(listDeadLetters().getFirst());
    awaitResult(cluster.submitRequest("actor/a", CallMode.CREATE, retry));
    assertThat(inspect("actor/a").get("balances")).hasToString("{\"gold\":5}");
    assertThat(getEntries("actor/a")).containsExactly("finally");
    assertThat(getEntries("actor/b")).containsExactly("sword");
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
    assertThat(getEntries("actor/a")).containsExactly("sibling");
  }
}
