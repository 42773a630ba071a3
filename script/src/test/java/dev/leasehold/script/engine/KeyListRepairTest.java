package dev.leasehold.script.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.script.LoadedRelease;
import dev.leasehold.script.StepResult;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Reads logs in which version 0.1.0 numbered key lists wrongly. */
class KeyListRepairTest {
  private static final LoadedRelease RELEASE =
      TestObject.compile(TestObject.readResource("legacy-key-lists.js"));

  private final TestObject object = new TestObject(RELEASE, ReloadMode.NEVER);

  /** Each line has a name, a log's sections in base64, and the state that 0.1.0 had in memory. */
  static Stream<String[]> listCases() {
    return TestObject.readResource("legacy-key-lists.txt").lines().map(line -> line.split("\t"));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listCases")
  void repairsStateOrReportsAmbiguityUntilEdit(String name, String sections, String expectedState) {
    object.host.releases.put(1, RELEASE);
    object.sections.clear();
    Stream.of(sections.split(" ")).map(Base64.getDecoder()::decode).forEach(object.sections::add);
    object.reload();
    if (name.equals("ambiguous") || name.endsWith("after a snapshot")) {
      assertThat(object.instance.findStateAmbiguity())
          .contains("state.quest.rewards[1]", "[currency, amount]");
      object.instance.setStateJson(expectedState.replace('\'', '"').getBytes(UTF_8), 1);
      object.saveStep(null);
    }
    assertUnambiguousState(expectedState);

    if (name.endsWith("suspended")) {
      StepResult step =
          CompletableFuture.supplyAsync(
                  () -> object.saveStep(object.instance.resolve(1, 1, new byte[0], object.host)),
                  GraalEngine::startLoaderThread)
              .join();
      assertThat(TestObject.getResult(step)).isEqualTo("'done'");
    }
    object.reload();
    assertUnambiguousState(expectedState);
  }

  @Test
  void recognizesOwnNumberingWithoutEntryOfSuspension() {
    object.start("ambiguous");
    object.continueSnapshot(Integer.MAX_VALUE);
    object.completeOperation(0);
    assertThat(object.continueSnapshot(Integer.MAX_VALUE)).isTrue();
    String expectedState = object.getState();
    object.reload();
    assertUnambiguousState(expectedState);
  }

  private void assertUnambiguousState(String expectedState) {
    assertThat(object.instance.findStateAmbiguity()).isNull();
    assertThat(object.getState()).isEqualTo(expectedState);
  }
}
