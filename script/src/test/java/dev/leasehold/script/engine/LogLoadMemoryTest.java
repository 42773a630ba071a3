package dev.leasehold.script.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.protocol.codec.Segments;
import dev.leasehold.script.HeapGuard;
import dev.leasehold.script.ScriptInstance;
import dev.leasehold.script.limits.HeapUsage;
import java.lang.ref.Reference;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Loads logs in a JVM whose heap cannot hold all nodes that they define. */
class LogLoadMemoryTest {
  private static final String SOURCE =
      """
      const createHeld = () => [{ count: 0 }, [0], new SortedMap(), new ByteArray(1)];
      export default defineObject({
        init: () => ({ held: createHeld() }),
        methods: {
          replace(ctx) {
            ctx.state.rows = Array.from({ length: 20000 }, () => ({ cells: [] }));
            ctx.state.held = createHeld();
          },
          replaceText(ctx) {
            ctx.state.rows = Array.from({ length: 100 }, () => "x".repeat(10400));
          },
          async hold(ctx) {
            const [object, array, map, bytes] = ctx.state.held;
            for (let index = 0; index < 2; index++) {
              await ctx.sleep(1);
              object.count++;
              object["key" + index] = index;
              array.push({ index });
              map.set("key" + index, [index]);
              bytes.write(0, new Uint8Array([index]));
            }
            ctx.state.restored = [object, array, map, bytes];
            await ctx.sleep(1);
            return [++object.count, ctx.state.restored[0].count, array.length, map.size];
          },
        },
      });
      """;

  private static final HeapGuard GUARD =
      (allocatedBytes, neededBytes) -> {
        if (HeapUsage.isTooFullToLoad(allocatedBytes, neededBytes)) {
          throw new HeapGuard.FullHeapException();
        }
      };

  @Test
  void loadKeepsOnlyRemovedNodesThatHandlersUse(@TempDir Path directory) throws Exception {
    MemoryBombTest.runInSmallHeap(ReplacedStateLoader.class, 128, directory);
  }

  @Test
  void guardEndsDecodingBeforeTheHeapIsExhausted(@TempDir Path directory) throws Exception {
    MemoryBombTest.runInSmallHeap(RepeatedLoader.class, 128, directory);
  }

  @Test
  void guardAdmitsLoadThatNeedsFourFifthsOfTheHeap(@TempDir Path directory) throws Exception {
    MemoryBombTest.runInSmallHeap(LongLogLoader.class, 256, directory);
  }

  @Test
  @ExpectedToFail(value = "journal/bugs/0.4.0/execution.md", withExceptions = AssertionError.class)
  void guardAdmitsLoadThatNeedsNineTenthsOfTheHeap(@TempDir Path directory) throws Exception {
    MemoryBombTest.runInSmallHeap(NearlyFullHeapLoader.class, 256, directory);
  }

  static final class NearlyFullHeapLoader {
    private NearlyFullHeapLoader() {}

    public static void main(String[] arguments) {
      LongLogLoader.loadLog(90);
    }
  }

  /** The largest state with the longest log that a sleeping handler retains needs that share. */
  static final class LongLogLoader {
    private LongLogLoader() {}

    public static void main(String[] arguments) {
      loadLog(79);
    }

    static void loadLog(int heapPercent) {
      TestObject object = new TestObject(TestObject.compile(SOURCE), ReloadMode.NEVER);
      object.start("hold");
      for (int index = 0; index < 60; index++) {
        object.call("replaceText");
      }
      System.gc();
      // The load copies the sections. The padding stands for a large state.
      long usedBytes =
          HeapUsage.getRetainedBytes()
              + object.sections.stream().mapToLong(section -> section.length).sum();
      byte[][] padding =
          new byte[(int) ((HeapUsage.MAX_BYTES / 100 * heapPercent - usedBytes) >> 12)][1 << 12];

      try {
        object.instance = ScriptInstance.load("test/1", object.sections, GUARD);
        assertThat(object.completeOperation(0).failure()).isNull();
      } finally {
        Reference.reachabilityFence(padding);
      }
    }
  }

  static final class ReplacedStateLoader {
    private ReplacedStateLoader() {}

    public static void main(String[] arguments) {
      TestObject object = new TestObject(TestObject.compile(SOURCE), ReloadMode.NEVER);
      // The first handler ends, so its deltas are applied. The second one is replayed.
      for (int stepCount : List.of(3, 2)) {
        object.start("hold");
        for (int index = 1; index <= 30; index++) {
          object.call("replace");
          if (index % 8 == 0 && index / 8 <= stepCount) {
            assertThat(object.completeOperation(0).failure()).isNull();
          }
        }
      }
      String expectedState = object.getState();
      var sections = new ArrayDeque<>(object.sections);
      object.sections.clear();
      object.instance =
          ScriptInstance.load("test/1", Segments.drainQueue(sections), HeapGuard.NONE);

      assertThat(object.getState()).isEqualTo(expectedState);
      assertThat(TestObject.getResult(object.completeOperation(0))).isEqualTo("[3,3,3,2]");
    }
  }

  static final class RepeatedLoader {
    private RepeatedLoader() {}

    public static void main(String[] arguments) {
      TestObject object = new TestObject(TestObject.compile(SOURCE), ReloadMode.NEVER);
      object.call("replace");
      List<ScriptInstance> copies = new ArrayList<>();
      assertThatThrownBy(
              () -> {
                while (true) {
                  copies.add(ScriptInstance.load("test/1", object.sections, GUARD));
                  copies.getLast().decodeState();
                }
              })
          .isInstanceOf(HeapGuard.FullHeapException.class);
      assertThat(copies).hasSizeGreaterThan(4);
    }
  }
}
