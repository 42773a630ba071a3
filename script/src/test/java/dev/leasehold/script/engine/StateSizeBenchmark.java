package dev.leasehold.script.engine;

import dev.leasehold.protocol.object.ObjectReply.Failure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Prints the microseconds per step of small operations on containers of 1,000 and 1,000,000
 * entries. The larger state counts about 64 MB.
 */
public final class StateSizeBenchmark {
  private static final long DURATION_NANOS = 100_000_000;
  private static final String SOURCE =
      """
      const SIZE = %d;
      const pickKey = () => `key-${Math.floor(Math.random() * SIZE)}`;
      export default defineObject({
        init() {
          const state = { count: 0, list: [], dictionary: {}, map: new SortedMap(), bytes: new ByteArray(20 * SIZE), document: { text: 'x'.repeat(12 * SIZE) }, slot: null };
          for (let index = 0; index < SIZE; index++) {
            state.list.push({ id: index });
            state.dictionary[`key-${index}`] = index;
            state.map.set(`key-${index}`, index);
          }
          return state;
        },
        methods: {
          increment({ state }) { state.count++; },
          addRootKey({ state }) { if (!delete state.extra || state.count++ & 1) state.extra = 1; },
          replaceRoot(ctx) { ctx.state = { ...ctx.state, count: 0 }; },
          moveSubtree({ state }) { state.slot = { list: state.list }; state.list = state.slot.list; state.slot = null; },
          pushAndShift({ state }) { state.list.push(state.list.shift()); },
          unshiftAndPop({ state }) { state.list.unshift(state.list.pop()); },
          spliceMiddle({ state }) { state.list.splice(SIZE / 2, 0, state.list.pop()); },
          sliceEnd: ({ state }) => state.list.slice(-3),
          findFirst: ({ state }) => state.list.find(() => true),
          replaceDictionaryKey({ state }) { const key = pickKey(); delete state.dictionary[key]; state.dictionary[key] = 1; },
          replaceMapKey({ state }) { const key = pickKey(); state.map.delete(key); state.map.set(key, 1); },
          readMap: ({ state }) => [state.map.get(pickKey()), state.map.range({ from: pickKey(), limit: 5 }), state.map.size, state.map.keys().next()],
          writeBytes({ state }) { state.bytes.write(SIZE, [state.count++ & 255]); },
          readText: ({ state }) => [state.document.text.length, state.document.text.slice(5, 9)],
          undo({ state }) { state.list.shift(); state.dictionary.added = 1; state.map.delete(pickKey()); refuse('undone'); },
        },
      });
      """;

  private StateSizeBenchmark() {}

  public static void main(String[] arguments) {
    GraalRelease release = (GraalRelease) TestObject.compile(SOURCE.formatted(1_000));
    TestObject small = new TestObject(release, ReloadMode.NEVER);
    TestObject large =
        new TestObject(TestObject.compile(SOURCE.formatted(1_000_000)), ReloadMode.NEVER);
    System.out.printf(
        "state bytes: %d, %d%n", small.instance.getStateBytes(), large.instance.getStateBytes());
    for (String method : release.findType("test").manifest.methods()) {
      System.out.printf(
          "%s: %.1f, %.1f%n",
          method, measureMedianMicros(small, method), measureMedianMicros(large, method));
    }
  }

  private static double measureMedianMicros(TestObject object, String method) {
    List<Long> samples = new ArrayList<>();
    for (long endNanos = System.nanoTime() + DURATION_NANOS;
        samples.size() < 5 || System.nanoTime() < endNanos; ) {
      long startNanos = System.nanoTime();
      Failure failure = object.start(method).failure();
      samples.add(System.nanoTime() - startNanos);
      if (failure != null && failure.reason() == null) {
        throw new IllegalStateException(method + " failed: " + failure.message());
      }
    }
    Collections.sort(samples);
    return samples.get(samples.size() / 2) / 1e3;
  }
}
