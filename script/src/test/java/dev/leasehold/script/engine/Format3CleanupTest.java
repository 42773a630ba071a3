package dev.leasehold.script.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.script.LoadedRelease;
import dev.leasehold.script.StepResult;
import java.util.Base64;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A handler that version 0.3.0 suspended in a cleanup finishes as it would have on that version.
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
    object.host.releases.put(1, RELEASE);
    object.sections.clear();
    Stream.of(sections.split(" ")).map(Base64.getDecoder()::decode).forEach(object.sections::add);
    object.reload();
    StepResult step =
        object.finishStep(object.instance.resolve(1, operationIndex, new byte[0], object.host));
    while (!step.finished()) {
      step = object.completeOperation(0);
    }
    assertThat(object.getState()).as("%s", object.listAmbiguousCleanups()).isEqualTo(expectedState);
    assertThat(step.failure() == null ? "success" : step.failure().reason())
        .isEqualTo(expectedOutcome);
  }
}
