package dev.leasehold.script.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.Invocation;
import dev.leasehold.script.LoadedRelease;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Compiled code keeps the language's semantics. */
@Tag("compiler")
class LanguageTest {
  @Test
  void runsAsyncCodeAndDestructuringLikeUnmodifiedEngine() throws IOException {
    assertThat(compareWithUnmodifiedEngine("job-order.js", "traceJobOrder"))
        .containsOnly("a generator", "a class constructor", "for await");
  }

  @Test
  void runsOperatorsStatementsAndCachesLikeUnmodifiedEngine() throws IOException {
    assertThat(compareWithUnmodifiedEngine("semantics.js", "traceSemantics"))
        .containsOnly("a class constructor", "arguments");
  }

  @Test
  void resolvesOuterVariablesLikeUnmodifiedEngine() throws IOException {
    assertThat(compareWithUnmodifiedEngine("outer-scopes.js", "traceOuterScopes"))
        .containsOnly(
            "a generator",
            "a class constructor",
            "an assignment to a module-level variable",
            "the name of an enclosing function expression",
            "a function name that the body redeclares");
  }

  @Test
  void undoesDestructuringAssignmentToSharedFunctionDeclaration() {
    LoadedRelease release =
        TestObject.compile(
            """
        function createMethods() {
          function getPrice() { return 1; }
          return { read: () => getPrice(), replace() { [getPrice] = [() => 2]; } };
        }
        export default defineObject({ methods: createMethods() });
        """);

    assertThat(new TestObject(release, ReloadMode.NEVER).callExpectingFailure("replace"))
        .contains("getPrice is a module-level variable");
    assertThat(new TestObject(release, ReloadMode.NEVER).call("read")).isEqualTo("1");
  }

  @Test
  void replaysMathPowAfterCallsWithOtherArguments() {
    LoadedRelease release =
        TestObject.compile(
            """
        export default defineObject({ methods: {
          async computeCubes(ctx) {
            ctx.state.root = Math.pow(2, 0.5);
            ctx.state.cubes = Array.from({ length: 50 }, (_, index) => Math.pow(-index / 10, 3));
            await ctx.call('echo/1', 'echo');
            return [Math.pow('2', [10]), Math.pow.name, Math.pow.length];
          },
          computePositiveCube: () => Math.pow(1.5, 3),
        } });
        """);
    TestObject object = new TestObject(release, ReloadMode.FROM_DELTAS);
    object.start("computeCubes");

    assertThat(new TestObject(release, ReloadMode.NEVER).call("computePositiveCube"))
        .isEqualTo("3.375");
    assertThat(TestObject.getResult(object.completeOperation(0))).isEqualTo("[1024,'pow',2]");
  }

  @Test
  void listsCompiledAndInterpretedFramesInCallOrder() {
    LoadedRelease release =
        TestObject.compile(
            """
        const inner = (value) => value.missing.key;
        function interpreted() { return [arguments].flatMap(inner); }
        function interpretedOrigin() { throw new Error(arguments.length); }
        export default defineObject({ methods: {
          mixed: () => interpreted(),
          origin: () => interpretedOrigin(),
          async caught() {
            try {
              await null;
              inner({});
            } catch (error) { return error.stack; }
          },
        } });
        """);
    TestObject object = new TestObject(release, ReloadMode.NEVER);

    assertThat(object.callExpectingFailure("mixed"))
        .containsSubsequence(
            "at inner (scripts/test.js:1)",
            "at interpreted (scripts/test.js:2)",
            "at mixed (scripts/test.js:5)");
    assertThat(object.callExpectingFailure("origin"))
        .containsSubsequence(
            "at interpretedOrigin (scripts/test.js:3)", "at origin (scripts/test.js:6)");
    assertThat(object.call("caught"))
        .containsSubsequence(
            "TypeError", "at inner (scripts/test.js:1)", "at caught (scripts/test.js:10)");
  }

  @Test
  void interpretsFunctionsThatCompiledCodeCannotRun() {
    LoadedRelease longFunction =
        TestObject.compile(
            "export default defineObject({ methods: { run() { let sum = 0; "
                + "sum += 2;".repeat(1000)
                + " return sum; } } });");
    LoadedRelease customIterator =
        TestObject.compile(
            """
        export default defineObject({ methods: { run: () => [...[7, 8]] } });
        Array.prototype[Symbol.iterator] = Array.prototype.keys;
        """);

    assertThat(listInterpretationReasons(longFunction)).containsExactly("a very long function");
    assertThat(new TestObject(longFunction, ReloadMode.NEVER).call("run")).isEqualTo("2000");
    assertThat(new TestObject(customIterator, ReloadMode.NEVER).call("run")).isEqualTo("[0,1]");
  }

  @Test
  void keepsClassOfUnchangedFunctionInNewRelease() {
    String source = "%s export default defineObject({ methods: { getPrice: () => BASE + 1 } });";
    LoadedRelease first = TestObject.compile(source.formatted("const BASE = 10;"));
    LoadedRelease second = TestObject.compile(source.formatted("\n\nconst BASE = 20;"));

    assertThat(new TestObject(first, ReloadMode.NEVER).call("getPrice")).isEqualTo("11");
    assertThat(new TestObject(second, ReloadMode.NEVER).call("getPrice")).isEqualTo("21");
    assertThat(getCodeClass(second, "getPrice"))
        .isSameAs(getCodeClass(first, "getPrice"))
        .matches(Class::isHidden);
  }

  @Test
  void keepsOtherValuesWhenPropertyIsDeleted() {
    LoadedRelease release =
        TestObject.compile(
            """
            const pick = (list) => list[Math.floor(Math.random() * list.length)];
            function findDifferences() {
              const differences = [];
              for (let objectCount = 0; objectCount < 10_000; objectCount++) {
                const [object, expected] = [{}, {}];
                for (let count = 0; count < 30; count++) {
                  const key = count < 8 ? `key${count}` : `key${pick('0123456789')}`;
                  expected[key] = Math.random() < 0.02 ? pick([0.5, 'text']) : pick([undefined, count, count, count]);
                  if (expected[key] === undefined) delete object[key];
                  else object[key] = expected[key];
                }
                if (Object.keys(expected).some((key) => object[key] !== expected[key])) differences.push([object, expected]);
              }
              return differences;
            }
            export default defineObject({ methods: { findDifferences } });
            """);

    assertThat(new TestObject(release, ReloadMode.NEVER).call("findDifferences")).isEqualTo("[]");
  }

  @Test
  void keepsPositionOfRedefinedStateKey() {
    TestObject object =
        new TestObject(
            TestObject.compile(
                """
        export default defineObject({
          init: () => ({ a: 1, b: 2, c: 3 }),
          methods: { run({ state }) { Reflect.set(state, 'a', 4); Object.defineProperty(state, 'c', { value: 5 }); delete state.b; state.b = 6; } },
        });
        """),
            ReloadMode.FROM_DELTAS);
    object.call("run");

    assertThat(object.getState()).isEqualTo("{'a':4,'c':5,'b':6}");
  }

  @Test
  void ordersStateKeysLikePlainObjectAfterAnyThreeOperations() {
    LoadedRelease release =
        TestObject.compile(
            """
        const OPERATIONS = ['a', 'b', 'c', 'added'].flatMap((key) => [
          (object, value) => (object[key] = value),
          (object) => delete object[key],
          (object, value) => Reflect.set(object, key, value),
          (object, value) => key in object && Object.defineProperty(object, key, { value }),
          (object, value) => Object.defineProperty(object, key, { value, writable: true, enumerable: true, configurable: true }),
        ]);
        const createObjects = () => Array.from({ length: OPERATIONS.length ** 3 }, () => ({ a: -1, b: -2, c: -3 }));
        function applyOperations(objects) {
          return objects.map((object, index) => {
            for (let position = 0; position < 3; position++) {
              OPERATIONS[Math.floor(index / OPERATIONS.length ** position) % OPERATIONS.length](object, position);
            }
            return object;
          });
        }
        function findDifference(objects) {
          const expected = applyOperations(createObjects());
          const index = objects.findIndex((object, index) => JSON.stringify(object) !== JSON.stringify(expected[index]));
          return index < 0 ? null : [index, objects[index], expected[index]];
        }
        export default defineObject({
          init: () => ({ objects: createObjects() }),
          methods: {
            change: ({ state }) => findDifference(applyOperations(state.objects)),
            compare: ({ state }) => findDifference(state.objects),
          },
        });
        """);
    TestObject object = new TestObject(release, ReloadMode.FROM_DELTAS);

    assertThat(object.call("change")).isEqualTo("null");
    assertThat(object.call("compare")).isEqualTo("null");
  }

  @Test
  void undoesAndReplaysChangesToUnboxedNumbers() {
    LoadedRelease release =
        TestObject.compile(
            """
        export default defineObject({
          init: () => ({ zero: 0, large: 2 ** 31 - 1, half: 1 }),
          methods: {
            async change(ctx) {
              const { state } = ctx;
              [state.zero, state.large, state.half] = [-state.zero, state.large + 1, state.half / 2];
              await ctx.call('echo/1', 'echo');
              state.large++;
            },
            fail({ state }) { state.zero = 0; delete state.large; state.half = 'text'; state.added = 1; refuse('undo'); },
            storeNaN({ state }) { state.zero = 1; state.half = NaN; },
            read: ({ state }) => [Object.is(state.zero, -0), state],
          },
        });
        """);
    for (ReloadMode mode : ReloadMode.values()) {
      TestObject object = new TestObject(release, mode);
      object.call("change");

      assertThat(object.callExpectingFailure("fail")).isEqualTo("undo");
      assertThat(object.callExpectingFailure("storeNaN")).contains("state.half is NaN");
      assertThat(object.call("read")).isEqualTo("[true,{'zero':0,'large':2147483649,'half':0.5}]");
    }
  }

  static Class<?> getCodeClass(LoadedRelease loaded, String method) {
    GraalRelease release = (GraalRelease) loaded;
    var invocation = new Invocation(HandlerKind.METHOD, method, new byte[0], null, null);
    return release
        .realm
        .getCode(release.findType("test").findEntryPoint(invocation).function())
        .getClass();
  }

  private static List<String> listInterpretationReasons(LoadedRelease release) {
    return ((GraalRelease) release)
        .compiler.listInterpretedFunctions().stream()
            .map(entry -> entry.substring(entry.indexOf(": ") + 2))
            .toList();
  }

  /**
   * Checks that {@code function} gives the same JSON in both engines. Returns why functions of the
   * resource were not compiled.
   */
  private static List<String> compareWithUnmodifiedEngine(String resource, String function)
      throws IOException {
    String source;
    try (InputStream input = LanguageTest.class.getResourceAsStream(resource)) {
      source = new String(input.readAllBytes(), UTF_8);
    }
    // The release comes first, because Realm must set a system property before Truffle reads it.
    LoadedRelease release =
        TestObject.compile(
            source + "export default defineObject({ methods: { " + function + " } });");
    try (var reference =
        org.graalvm.polyglot.Context.newBuilder("js")
            .option("engine.WarnInterpreterOnly", "false")
            .build()) {
      reference.eval(
          "js",
          "'use strict';"
              + source
              + function
              + "().then((trace) => (globalThis.json = JSON.stringify(trace)))");
      String expected = reference.eval("js", "json").asString().replace('"', '\'');

      assertThat(new TestObject(release, ReloadMode.NEVER).call(function).split("','", -1))
          .containsExactly(expected.split("','", -1));
      return listInterpretationReasons(release);
    }
  }
}
