package dev.leasehold.script.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.ScriptEngine;
import dev.leasehold.script.ScriptInstance;
import dev.leasehold.script.ScriptLimits;
import dev.leasehold.script.state.ArrayNode;
import dev.leasehold.script.state.ObjectNode;
import dev.leasehold.script.state.StateJsonWriter;
import dev.leasehold.script.state.StateTree;
import dev.leasehold.script.state.Transaction;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Neither hot swaps nor the data of finished handlers accumulate in memory. */
@Tag("compiler")
class MemoryLeakTest {
  private static final String SOURCE =
      """
      const TAG = Symbol.for('tag' + 1);
      export default defineObject({ methods: {
        async %s(ctx) { return (ctx.state.count = [await ctx.call('echo/1', 'echo', 1)].map((value) => value + 1)[0]); },
        store({ state }) { state.record = { count: 0, ['k'.repeat(100_000)]: 1 }; },
        read: ({ state }) => state.record.count,
        remove({ state }) { delete state.record; },
        findSymbol: (ctx, { key }) => [TAG, Symbol.for('a constant')].indexOf(Symbol.for(key)),
      } });
      """;

  @Test
  void freesContextAndClassesOfClosedRelease() {
    try (ScriptEngine engine = ScriptEngine.create(ScriptLimits.DEFAULT, _ -> {})) {
      TestObject object =
          new TestObject(
              TestObject.compile(engine, SOURCE.formatted("runOldCode")), ReloadMode.NEVER);
      object.call("runOldCode");
      List<WeakReference<?>> references = closeRelease(object);
      object.switchRelease(TestObject.compile(engine, SOURCE.formatted("runNewCode")));

      references.forEach(MemoryLeakTest::waitUntilCollected);
      assertThat(object.call("runNewCode")).isEqualTo("2");
    }
  }

  @Test
  void freesDiscardedInstanceWithSuspendedHandler() {
    TestObject object =
        new TestObject(TestObject.compile(SOURCE.formatted("run")), ReloadMode.NEVER);
    object.start("run");
    var discarded = new WeakReference<>(object.instance);
    object.instance.detachFromRelease();
    object.instance = ScriptInstance.load("test/1", object.sections);

    waitUntilCollected(discarded);
    assertThat(object.instance.getHandlerCount()).isEqualTo(1);
  }

  @Test
  void freesLongKeysOfRemovedObject() {
    TestObject object =
        new TestObject(TestObject.compile(SOURCE.formatted("run")), ReloadMode.NEVER);
    object.call("store");
    object.call("read");
    // Equal keys give the stored object's table.
    var table =
        new WeakReference<>(
            new ObjectNode(new String[] {"count", "k".repeat(100_000)}, new Object[2]).getKeys());
    object.call("remove");

    waitUntilCollected(table);
  }

  @Test
  void freesStorageOfTruncatedArray() {
    // A local variable for the elements would keep them reachable.
    List<Object[]> holder = new ArrayList<>();
    holder.add(IntStream.range(0, 1000).boxed().toArray());
    var storage = new WeakReference<>(holder.getFirst());
    ArrayNode array = new ArrayNode(holder.removeFirst());
    StateTree tree = new StateTree();
    commitChange(tree, transaction -> tree.setState(transaction, array));
    commitChange(tree, transaction -> array.remove(transaction, 0, 998));

    waitUntilCollected(storage);
    assertThat(StateJsonWriter.toJson(tree.getState())).asString(UTF_8).isEqualTo("[998,999]");
  }

  @Test
  void refusesToRegisterSymbolFromData() {
    TestObject object =
        new TestObject(TestObject.compile(SOURCE.formatted("run")), ReloadMode.NEVER);

    assertThat(TestObject.getResult(object.run(HandlerKind.METHOD, "findSymbol", "{'key':'tag1'}")))
        .isEqualTo("0");
    assertThat(
            object.run(HandlerKind.METHOD, "findSymbol", "{'key':'player/7'}").failure().message())
        .contains("Symbol.for", "player/7");
  }

  private static List<WeakReference<?>> closeRelease(TestObject object) {
    try (GraalRelease release = (GraalRelease) object.host.releases.values().iterator().next()) {
      object.host.releases.clear();
      return List.of(
          new WeakReference<>(release.realm.context),
          new WeakReference<>(LanguageTest.getCodeClass(release, "runOldCode")));
    }
  }

  private static void commitChange(StateTree tree, Consumer<Transaction> change) {
    Transaction transaction = new Transaction(tree);
    change.accept(transaction);
    transaction.prepare(UnaryOperator.identity());
    transaction.commit();
  }

  private static void waitUntilCollected(WeakReference<?> reference) {
    for (int attempt = 0; attempt < 50 && !reference.refersTo(null); attempt++) {
      System.gc();
      java.util.concurrent.locks.LockSupport.parkNanos(attempt * 2_000_000L);
    }
    assertThat(reference.get()).isNull();
  }
}
