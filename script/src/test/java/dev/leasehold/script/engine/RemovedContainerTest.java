package dev.leasehold.script.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.LoadedRelease;
import dev.leasehold.script.StepResult;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change to a container that has left the state logs that change, not the container. */
class RemovedContainerTest {
  private static final int STEP_COUNT = 20;
  private static final LoadedRelease RELEASE =
      TestObject.compile(
          """
          const changes = {
            array: (array, index, state) => { state.current = array.shift(); },
            object: (object, index) => { delete object["key" + index]; object.key99.index++; },
            map: (map, index) => { map.set("key" + index, { index }); },
            bytes: (bytes, index) => { bytes.write(index, new Uint8Array([1])); },
          };
          export default defineObject({
            init() {
              const listEntries = () =>
                Array.from({ length: 1000 }, (_, index) => ["key" + index, { index }]);
              return {
                array: listEntries(),
                object: Object.fromEntries(listEntries()),
                map: new SortedMap(listEntries()),
                bytes: new ByteArray(10000),
              };
            },
            methods: {
              async drain(ctx, { name, stepCount }) {
                const container = ctx.state[name];
                ctx.state[name] = null;
                for (let index = 0; index < stepCount; index++) {
                  await ctx.sleep(1);
                  changes[name](container, index, ctx.state);
                }
                ctx.state[name] = container;
              },
            },
          });
          """);

  @ParameterizedTest
  @ValueSource(strings = {"array", "object", "map", "bytes"})
  void logsOnlyTheChanges(String name) {
    TestObject live = startDraining(name, ReloadMode.NEVER);
    TestObject reloaded = startDraining(name, ReloadMode.FROM_DELTAS);
    for (int index = 0; index < STEP_COUNT; index++) {
      assertThat(live.completeOperation(0).failure()).isNull();
      assertThat(reloaded.completeOperation(0).failure()).isNull();
      assertThat(reloaded.lastDeltaBytes).isEqualTo(live.lastDeltaBytes).isLessThan(100);
    }
    assertThat(reloaded.getState()).isEqualTo(live.getState());
  }

  @Test
  void logsContainerOnceAfterSnapshotThatLacksIt() {
    TestObject object = startDraining("array", ReloadMode.NEVER);
    // The snapshot begins before the handler is replayed.
    object.reload();
    object.continueSnapshot(Integer.MAX_VALUE);
    StepResult result = object.completeOperation(0);
    while (!result.finished()) {
      result = object.completeOperation(0);
      assertThat(object.lastDeltaBytes).isLessThan(100);
    }
    String expectedState = object.getState();

    assertThat(object.continueSnapshot(Integer.MAX_VALUE)).isTrue();
    object.reload();

    assertThat(result.failure()).isNull();
    assertThat(object.getState()).isEqualTo(expectedState);
  }

  private static TestObject startDraining(String name, ReloadMode mode) {
    TestObject object = new TestObject(RELEASE, mode);
    object.start(
        HandlerKind.METHOD, "drain", "{'name':'%s','stepCount':%d}".formatted(name, STEP_COUNT));
    return object;
  }
}
