package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.json.Arguments;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** JavaScript prints the double 76561197960287904 as 76561197960287900. */
class LargeIntegerTest {
  @Test
  @ExpectedToFail(
      value = "journal/bugs/0.5.0/after-0.4.0.md",
      withExceptions = AssertionError.class)
  void refusesIntegerThatIsOnlyTheShortestFormOfADouble() {
    assertThatCode(() -> Arguments.parse("76561197960287900".getBytes(UTF_8)))
        .isInstanceOf(ApiException.class);
  }
}
