package dev.leasehold.script.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.script.LoadedRelease;
import dev.leasehold.script.StepResult;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A handler that version 0.3.0 suspended in a cleanup finishes as it would have on that version,
 * except that a turn which is still to run is not undone in part.
 */
class Format3CleanupTest {
  private static final LoadedRelease RELEASE =
      TestObject.compile(TestObject.readResource("format-3-cleanups.js"));

  /** Each line has the parameters of {@link #finishesHandler}. The sections are in base64. */
  static Stream<String[]> listCases() {
    return TestObject.readResource("format-3-cleanups.txt").lines().map(line -> line.split("\t"));
  }

  @ParameterizedTest(name = "{0} at operation {1}")
  @MethodSource("listCases")
  void finishesHandler(
      String method,
      int operationIndex,
      String sections,
      String expectedOutcome,
      String expectedState) {
    TestObject object = new TestObject(RELEASE, ReloadMode.FROM_DELTAS);
    object.loadLog(sections);
    StepResult step =
        object.finishStep(object.instance.resolve(1, operationIndex, new byte[0], object.host));
    while (!step.finished()) {
      step = object.completeOperation(0);
    }
    // At operation 1, the turn that adds 2 and then refuses has not run yet.
    boolean keepsRefusedChange = method.equals("recoverFromSecondRefusal") && operationIndex == 1;
    assertThat(object.terminationReports).isEmpty();
    assertThat(object.getState()).isEqualTo(keepsRefusedChange ? "{'gold':111}" : expectedState);
    assertThat(step.failure() == null ? "success" : step.failure().reason())
        .isEqualTo(expectedOutcome);
  }
}
