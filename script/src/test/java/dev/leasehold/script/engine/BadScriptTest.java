package dev.leasehold.script.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.AbandonedStepError;
import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.LoadedRelease;
import dev.leasehold.script.ScriptEngine;
import dev.leasehold.script.ScriptLimits;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A faulty script gets an error, loses nothing, and affects no other handler. */
class BadScriptTest {
  private static final List<String> UNINTERRUPTIBLE_OBJECTS =
      new java.util.concurrent.CopyOnWriteArrayList<>();
  private static final ScriptEngine ENGINE =
      ScriptEngine.create(
          new ScriptLimits(Duration.ofMillis(100), 200L << 20), UNINTERRUPTIBLE_OBJECTS::add);
  private static final String SOURCE =
      """
      let counter = 0;
      var cache;
      const TABLE = { rows: [{ price: 1 }] };
      const NAMES = new Map([['orc', { count: 1 }]]);
      const EPOCH = new Date(0);
      const SPACES = /\\s/g;
      const getNextId = (() => { let id = 0; return (step) => (id += step); })();
      class Sequence { #value = 0; static total = 0; advance(step) { return (this.#value += step); } }
      const SEQUENCE = new Sequence();
      function getBonus() { return 0; }
      const FAULTS = {
        loop() { for (;;) {} },
        swallowedLoop() { for (;;) { try { for (;;) {} } catch {} finally { continue; } } },
        recursion() { const f = () => f(); f(); },
        finallyRecursion() { const f = () => { try { f(); } finally { f(); } }; f(); },
        recursiveWrites(ctx) { const f = (n) => { ctx.state.map.set('k' + n, n); ctx.state.list.splice(1, 0, n); f(n + 1); }; f(0); },
        async promiseLoop() { for (;;) await null; },
        backtracking: () => /^(a+)+\\1$/.test('a'.repeat(60) + 'b'),
        pushLoop() { const list = []; for (;;) list.push({ x: 1 }); },
        concatLoop() { for (let list = [1]; ; ) list = list.concat(list); },
        hugeFill: () => new Array(2e8).fill(1),
        hugeString: () => 'x'.repeat(2 ** 29),
        doubledString() { let text = 'x'; for (;;) text += text; },
        hugeBuffer: () => new Float64Array(6e7),
        catchRecursion() { const f = () => { try { f(); } catch { f(); } }; f(); },
        sparseSearch() { counter++; Array.prototype.indexOf.call({ length: 2 ** 40 }, 1); },
        hugePower() { let base = 7n; base **= 700000000n; },
        hugeResult() { let value = [1]; for (let i = 0; i < 60; i++) value = [value, value]; return value; },
        hugeState(ctx) { ctx.state.list = new Array(1000).fill('x'.repeat(1e6)); },
        endlessSends(ctx) { for (;;) ctx.send(new Array(1000).fill('orc/1'), 'hit'); },
      };
      const WRITES = {
        letVariable() { counter++; }, varVariable() { cache ??= {}; }, constant() { TABLE.rows[0].price++; },
        importMeta() { import.meta.leak = 1; }, pattern() { SPACES.compile('x', 'g'); },
        mapByPrototype() { Map.prototype.set.call(NAMES, 'x', 1); },
        dateByPrototype() { Date.prototype.setTime.call(EPOCH, 1); },
        map() { NAMES.set('x', 1); }, mapValue() { NAMES.get('orc').count++; }, date() { EPOCH.setTime(1); },
        closure: () => getNextId(1), privateField: () => SEQUENCE.advance(1), staticField() { Sequence.total++; },
        declaration() { getBonus = () => 1; }, functionProperty() { getBonus.leak = 1; },
        global() { globalThis.leak = 1; }, builtIn() { Math.min.leak = 1; }, prototype() { Object.prototype.leak = 1; },
        override() { Object.prototype.toString = null; }, iterator() { Object.getPrototypeOf([].keys()).leak = 1; },
        context(ctx) { ctx.leak = 1; }, inventory(ctx) { ctx.inventory.has = null; }, api() { SortedMap.prototype.leak = 1; },
      };
      export default defineObject({
        init: () => ({ count: 0, list: [1, 2], map: new SortedMap([['k5', 5]]) }),
        methods: {
          async fail(ctx, { name }) { ctx.state.count++; ctx.emit('failing'); return (FAULTS[name] ?? WRITES[name])(ctx); },
          wait: (ctx) => ctx.call('echo/1', 'echo', 'resumed'),
          leaveJob(ctx) { Promise.resolve().then(() => ctx.state.count++); throw new Error(); },
          readShared: () => [counter, cache, getNextId(0), SEQUENCE.advance(0), getBonus(), 'a b'.replace(SPACES, '_')],
          testPattern: () => SPACES.test(' '),
          override() { const error = new Error(); error.name = 'Custom'; const scores = {}; scores.constructor = 1; return [`${error}`, scores]; },
          listGlobals: () => ['Java', 'Packages', 'java', 'Polyglot', 'Graal', 'load', 'loadWithNewGlobal', 'print', 'read', 'quit',
            'require', 'process', 'fetch', 'setTimeout', 'WebAssembly', 'Worker', 'WeakRef',  'Temporal',
          ].filter((name) => name in globalThis),
          importModule: () => import('./test.js'),
          evaluate: () => new Function('return 1')(),
        },
      });
      """;
  private static final LoadedRelease LIMITED_RELEASE = TestObject.compile(ENGINE, SOURCE);

  /**
   * Without a watchdog, so that the short CPU limit cannot precede the error that a test expects.
   */
  private static final LoadedRelease UNLIMITED_RELEASE = TestObject.compile(SOURCE);

  private TestObject object = new TestObject(UNLIMITED_RELEASE, ReloadMode.NEVER);

  @AfterAll
  static void closeEngine() {
    ENGINE.close();
  }

  @ParameterizedTest
  @org.junit.jupiter.params.provider.CsvSource({
    "loop, CPU limit",
    "swallowedLoop, CPU limit",
    "recursion, call stack",
    "finallyRecursion, limit",
    "catchRecursion, limit",
    "recursiveWrites, call stack",
    "promiseLoop, limit",
    "backtracking, CPU limit",
    "pushLoop, limit",
    "concatLoop, limit",
    "hugeFill, limit",
    "hugeString, RangeError",
    "doubledString, RangeError",
    "hugeBuffer, RangeError",
    "hugeResult, (RangeError|limit)",
    "hugeState, larger than",
    "endlessSends, at most 100000"
  })
  void stopsRunawayTurn(String name, String expectedMessage) {
    if (expectedMessage.contains("limit")) {
      object = new TestObject(LIMITED_RELEASE, ReloadMode.NEVER);
    }
    UNINTERRUPTIBLE_OBJECTS.clear();
    String stateBefore = object.getState();
    object.start("wait");

    assertThat(runFault(name)).containsPattern(expectedMessage).contains("scripts/test.js:");
    assertThat(object.getState()).isEqualTo(stateBefore);
    assertThat(object.host.effects).isEmpty();
    assertThat(UNINTERRUPTIBLE_OBJECTS).isEmpty();
    assertThat(TestObject.getResult(object.completeOperation(0))).isEqualTo("'resumed'");
  }

  /**
   * Each of these built-ins would run for hours, and polls neither a safepoint nor the interrupt
   * flag.
   */
  @ParameterizedTest
  @ValueSource(strings = {"sparseSearch", "hugePower"})
  void abandonsTurnThatCannotBeInterrupted(String name) {
    TestObject neighbor = new TestObject(LIMITED_RELEASE, ReloadMode.NEVER);
    neighbor.start("wait");
    object = new TestObject(LIMITED_RELEASE, ReloadMode.NEVER);

    assertThatThrownBy(() -> runFault(name))
        .isInstanceOf(AbandonedStepError.class)
        .hasMessageContainingAll("limit", "cannot be interrupted", "scripts/test.js:");

    assertThat(UNINTERRUPTIBLE_OBJECTS).isEmpty();
    assertThat(Thread.currentThread().isInterrupted()).isFalse();
    assertThat(TestObject.getResult(neighbor.completeOperation(0))).isEqualTo("'resumed'");
    assertThat(neighbor.call("readShared")).isEqualTo("[0,null,0,0,0,'a_b']");
  }

  @Test
  void refusesWritesToSharedData() {
    for (String name :
        List.of(
            "letVariable",
            "varVariable",
            "closure",
            "privateField",
            "declaration",
            "map",
            "mapByPrototype",
            "dateByPrototype",
            "date")) {
      assertThat(runFault(name)).as(name).contains("module-level");
    }
    for (String name :
        List.of(
            "importMeta",
            "pattern",
            "constant",
            "mapValue",
            "staticField",
            "functionProperty",
            "global",
            "builtIn",
            "prototype",
            "override",
            "iterator",
            "context",
            "inventory",
            "api")) {
      assertThat(runFault(name)).as(name).startsWith("TypeError");
    }
    assertThat(object.call("readShared")).isEqualTo("[0,null,0,0,0,'a_b']");
    assertThat(List.of(object.call("testPattern"), object.call("testPattern")))
        .containsOnly("true");
  }

  @Test
  void allowsOverridingPropertiesOfFrozenPrototypes() {
    assertThat(object.call("override")).isEqualTo("['Custom',{'constructor':1}]");
  }

  @Test
  void discardsPromiseJobsOfFailedTurn() {
    object.callExpectingFailure("leaveJob");
    object.call("readShared");
    assertThat(object.getState()).startsWith("{'count':0,");
  }

  @Test
  void offersNoAccessToHostOrUnrecordedInput() {
    assertThat(object.call("listGlobals")).isEqualTo("[]");
    assertThat(object.callExpectingFailure("importModule")).contains("Cannot dynamically import");
    assertThat(object.callExpectingFailure("evaluate")).startsWith("EvalError");
  }

  private String runFault(String name) {
    Failure failure = object.start(HandlerKind.METHOD, "fail", "{'name':'" + name + "'}").failure();
    assertThat(failure).as(name).isNotNull();
    assertThat(failure.code()).isEqualTo(ErrorCode.SCRIPT_ERROR);
    return failure.message();
  }
}
