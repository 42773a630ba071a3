package dev.leasehold.gateway.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.protocol.control.ControlResponse;
import dev.leasehold.protocol.control.ReleaseSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReleaseHistoryTest {
  @ParameterizedTest
  @CsvSource({
    "deploy deploy, 1",
    "deploy deploy deploy rollback:2, 1",
    "deploy deploy deploy format2Rollback:2, 1",
    "deploy deploy rollback:1 deploy, 3",
    "deploy deploy deploy rollback:2 deploy rollback:4, 1",
    "deploy deploy canary canary, 2",
    "deploy deploy canary rollback:2, 1",
    "deploy canary deploy, 1",
    "deploy deploy deploy rollback:2 rollback:1 rollback:3, 5",
    "deploy deploy deploy rollback:1 rollback:2 deploy, 5",
    "deploy deploy interruptedRollback:1 deploy, 2"
  })
  void selectsLatestReleaseThatWasNotRolledBack(String steps, int expectedTarget) {
    assertThat(parseHistory(steps).selectRollbackTarget()).isEqualTo(expectedTarget);
  }

  @ParameterizedTest
  @ValueSource(strings = {"deploy", "deploy deploy rollback:1", "deploy deploy deploy rollback:1"})
  void refusesWithoutEarlierRelease(String steps) {
    assertThatThrownBy(parseHistory(steps)::selectRollbackTarget)
        .hasMessageContaining("no earlier release");
  }

  @Test
  void marksEveryCopyOfWithdrawnScripts() {
    ReleaseHistory history = parseHistory("deploy deploy deploy rollback:2 rollback:1 deploy");

    assertThat(IntStream.rangeClosed(1, 6).filter(history::isRolledBack)).containsExactly(2, 3, 4);
  }

  /** Each step creates one release, and has the form {@code kind} or {@code kind:target}. */
  private static ReleaseHistory parseHistory(String steps) {
    List<ReleaseSummary> releases = new ArrayList<>();
    for (String step : steps.split(" ", -1)) {
      int target = step.contains(":") ? Integer.parseInt(step.substring(step.indexOf(':') + 1)) : 0;
      boolean isFormat2 = step.startsWith("format2");
      releases.add(
          new ReleaseSummary(
              releases.size() + 1,
              0,
              isFormat2 ? "rollback to release " + target : "",
              !step.startsWith("interrupted"),
              step.equals("canary") ? 10 : 0,
              isFormat2 ? null : target));
    }
    return new ReleaseHistory(new ControlResponse.Releases(releases.size(), releases));
  }
}
