package dev.leasehold.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.object.DeadLetterContent;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeadLetterContentTest {
  @ParameterizedTest
  @CsvSource({"ambiguous_cleanup, false", "unhandled_rejection, false", ", true"})
  void requiresForceForEarlierFormatOnlyIfRetryRunsMethod(String reason, boolean needsForce) {
    Failure failure = new Failure(ErrorCode.SCRIPT_ERROR, "failed", reason, null);
    DeadLetterContent letter =
        new DeadLetterContent(
            null,
            "buy",
            new byte[0],
            null,
            1,
            0,
            failure,
            false,
            null,
            /* recordsSuspension= */ false);
    assertThat(letter.mayRepeatSavedTurns(failure)).isEqualTo(needsForce);
  }
}
