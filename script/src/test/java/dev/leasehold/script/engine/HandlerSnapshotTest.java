package dev.leasehold.script.engine;

import static dev.leasehold.script.engine.StatePropertyTest.listCallArguments;
import static dev.leasehold.script.engine.StatePropertyTest.runRandomStep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.LoadedRelease;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Handlers are replayed from a snapshot, without the log before it. {@code
 * -Dleasehold.test.seedCount} runs more seeds.
 */
class HandlerSnapshotTest {
  private static final int SEED_COUNT = Integer.getInteger("leasehold.test.seedCount", 4);
  private static final LoadedRelease RELEASE =
      TestObject.compile(TestObject.readResource("partial-reads.js"));

  @ParameterizedTest
  @ValueSource(strings = {"partial-reads.js", "random-operations.js"})
  void concurrentHandlersBehaveAsWithoutReloads(String resourceName) {
    LoadedRelease release = TestObject.compile(TestObject.readResource(resourceName));
    for (int seed = 1; seed <= SEED_COUNT; seed++) {
      Random random = new Random(seed);
      TestObject live = new TestObject(release, ReloadMode.NEVER);
      TestObject reloaded = new TestObject(release, ReloadMode.NEVER);
      for (int stepIndex = 0; stepIndex < 120; stepIndex++) {
        String description = "seed " + seed + ", step " + stepIndex;
        int stepSeed = random.nextInt(1 << 24);
        assertThat(runRandomStep(reloaded, stepSeed).failure() == null)
            .as(description)
            .isEqualTo(runRandomStep(live, stepSeed).failure() == null);
        if (random.nextInt(5) == 0) {
          writeHandlerSnapshot(reloaded);
        }
        if (random.nextInt(5) == 0) {
          reloaded.reload();
        }
        assertThat(listCallArguments(reloaded)).as(description).isEqualTo(listCallArguments(live));
        assertThat(reloaded.getState()).as(description).isEqualTo(live.getState());
        assertThat(reloaded.instance.getStateBytes())
            .as(description)
            .isEqualTo(live.instance.getStateBytes());
      }
    }
  }

  @Test
  void replaysErrorsThatDependOnParents() {
    String expected = new TestObject(RELEASE, ReloadMode.NEVER).call("failExchanges");
    TestObject object = new TestObject(RELEASE, ReloadMode.NEVER);
    object.start("failExchanges");
    object.completeOperation(0);
    object.completeOperation(0);

    writeHandlerSnapshot(object);
    object.reload();

    assertThat(TestObject.getResult(object.completeOperation(0)))
        .isEqualTo(expected)
        .contains("array[1] is read-only", "is the same container");
  }

  @Test
  void recordsOnlyTheEntriesThatWereRead() {
    TestObject object = new TestObject(RELEASE, ReloadMode.NEVER);
    readEntries(object, 1);

    writeHandlerSnapshot(object);

    assertThat(object.instance.getStoredHandlerSnapshotBytes()).isBetween(100, 500);
  }

  @Test
  void terminatesOnlyTheHandlerWhoseReadsExceedTheLimit() {
    TestObject object = new TestObject(RELEASE, ReloadMode.NEVER);
    readEntries(object, 1);
    readEntries(object, 100);

    replayWithRecording(object, 1000);

    assertThat(object.instance.hasHandlerSnapshot()).isFalse();
    assertThat(object.instance.hasExcessReaders()).isTrue();
    assertThat(object.instance.findDeferredHandler()).isZero();
    object.instance.cancelExcessReaders(1000);
    assertThat(object.instance.findDeferredHandler()).isEqualTo(2);
    assertThat(
            object.finishStep(object.instance.runDeferredStep(2, object.host)).failure().message())
        .contains("have read more than");
    assertThat(object.getState()).doesNotContain("isCleanedUp");
    assertThat(object.terminationReports).hasSize(1);
    writeHandlerSnapshot(object);
    assertThat(object.completeOperation(0).failure()).isNull();
  }

  /** Leaves the handler suspended after its last read. */
  private static void readEntries(TestObject object, int stepCount) {
    object.start(HandlerKind.METHOD, "readEntries", "{'stepCount':" + stepCount + "}");
    for (int index = 1; index < stepCount; index++) {
      object.completeOperation(object.host.operations.size() - 1);
    }
  }

  private static void replayWithRecording(TestObject object, long maxReadBytes) {
    object.reload();
    while (object.instance.needsReplay()) {
      object.instance.continueReplay(object.host::getRelease, maxReadBytes);
    }
  }

  static void writeHandlerSnapshot(TestObject object) {
    replayWithRecording(object, 1 << 30);
    while (!object.continueSnapshot(1000)) {
      assertThat(object.instance.isSnapshotBlocked()).isFalse();
    }
  }
}
