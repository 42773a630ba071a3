package dev.leasehold.script.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.Invocation;
import dev.leasehold.script.LoadedRelease;
import dev.leasehold.script.ScriptInstance;
import dev.leasehold.script.StepResult;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Seeded random operations on state. {@code -Dleasehold.test.seedCount} runs more seeds. */
class StatePropertyTest {
  private static final int SEED_COUNT = Integer.getInteger("leasehold.test.seedCount", 12);
  private static LoadedRelease release;

  @BeforeAll
  static void loadRelease() throws IOException {
    try (InputStream input = StatePropertyTest.class.getResourceAsStream("random-operations.js")) {
      release = TestObject.compile(new String(input.readAllBytes(), UTF_8));
    }
  }

  @ParameterizedTest
  @EnumSource
  void stateBehavesLikePlainValue(ReloadMode mode) {
    int turnCount = mode == ReloadMode.NEVER ? 60 : 8;
    for (int seed = 1; seed <= SEED_COUNT; seed++) {
      TestObject object = new TestObject(release, mode);
      StepResult expected =
          object.run(
              HandlerKind.METHOD,
              "compareWithPlainValue",
              "{'seed':" + seed + ",'turnCount':" + turnCount + "}");
      assertThat(expected.failure()).as("seed %d", seed).isNull();
      object.reload();
      assertThat(TestObject.getResult(object.run(HandlerKind.QUERY, "stringifyState", "{}")))
          .as("seed %d", seed)
          .isEqualTo(TestObject.getResult(expected));
    }
  }

  @Test
  void concurrentHandlersAreUnaffectedByReloadsAndChunkedSnapshots() {
    int snapshotCount = 0;
    int failureCount = 0;
    for (int seed = 1; seed <= SEED_COUNT; seed++) {
      Random random = new Random(seed);
      TestObject live = new TestObject(release, ReloadMode.NEVER);
      TestObject reloaded = new TestObject(release, ReloadMode.NEVER);
      for (int stepIndex = 0; stepIndex < 200; stepIndex++) {
        String description = "seed " + seed + ", step " + stepIndex;
        String stateBefore = live.getState();
        int stepSeed = random.nextInt(1 << 24);
        StepResult expected = runRandomStep(live, stepSeed);
        assertThat(runRandomStep(reloaded, stepSeed).failure() == null)
            .as(description)
            .isEqualTo(expected.failure() == null);
        if (expected.failure() != null) {
          failureCount++;
          assertThat(expected.failure().message()).as(description).doesNotContain("Internal error");
          if (expected.attachment() == null || expected.termination() != null) {
            assertThat(live.getState()).as(description).isEqualTo(stateBefore);
          }
        }
        snapshotCount += reloaded.continueSnapshot(1 + random.nextInt(200)) ? 1 : 0;
        if (random.nextInt(15) == 0) {
          reloaded.reload();
        }
        assertThat(listCallArguments(reloaded)).as(description).isEqualTo(listCallArguments(live));
        assertThat(reloaded.getState()).as(description).isEqualTo(live.getState());
        ScriptInstance imported = ScriptInstance.createEmpty("test/2");
        imported.setStateJson(live.instance.getStateJson(), 1);
        assertThat(imported.getStateJson()).as(description).isEqualTo(live.instance.getStateJson());
        assertThat(reloaded.instance.getStateBytes())
            .as(description)
            .isEqualTo(live.instance.getStateBytes());
      }
    }
    assertThat(snapshotCount).isGreaterThan(SEED_COUNT);
    assertThat(failureCount).isBetween(SEED_COUNT, SEED_COUNT * 100);
  }

  @Test
  void undonePreviewsAffectNoHandlerOrSnapshot() {
    int changedCount = 0;
    for (int seed = 1; seed <= SEED_COUNT / 2; seed++) {
      Random random = new Random(seed);
      TestObject expected = new TestObject(release, ReloadMode.NEVER);
      TestObject previewed = new TestObject(release, ReloadMode.NEVER);
      for (int stepIndex = 0; stepIndex < 100; stepIndex++) {
        for (int count = random.nextInt(5); count > 0; count--) {
          byte[] arguments = ("{\"seed\":" + random.nextInt(1 << 24) + "}").getBytes(UTF_8);
          previewed.instance.previewHook(
              release,
              new Invocation(HandlerKind.METHOD, "changeAtOnce", arguments, null, null),
              previewed.host);
        }
        changedCount += previewed.getState().equals(expected.getState()) ? 0 : 1;
        previewed.instance.undoPreviews();
        int stepSeed = random.nextInt(1 << 24);
        runRandomStep(expected, stepSeed);
        runRandomStep(previewed, stepSeed);
        previewed.continueSnapshot(1 + random.nextInt(20));
        if (random.nextInt(30) == 0) {
          previewed.reload();
        }

        String description = "seed " + seed + ", step " + stepIndex;
        assertThat(listCallArguments(previewed))
            .as(description)
            .isEqualTo(listCallArguments(expected));
        assertThat(previewed.getState()).as(description).isEqualTo(expected.getState());
        assertThat(previewed.instance.getStateBytes())
            .as(description)
            .isEqualTo(expected.instance.getStateBytes());
      }
    }
    assertThat(changedCount).isGreaterThan(SEED_COUNT * 20);
  }

  static StepResult runRandomStep(TestObject object, int seed) {
    int choice = seed % 3;
    return choice < object.host.operations.size()
        ? object.completeOperation(choice)
        : object.start(HandlerKind.METHOD, "changeConcurrently", "{'seed':" + seed + "}");
  }

  static List<String> listCallArguments(TestObject object) {
    return object.host.operations.stream()
        .map(operation -> new String(operation.arguments(), UTF_8))
        .toList();
  }
}
