package dev.leasehold.script;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Compiled code keeps the language's semantics. */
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

  private static Class<?> getCodeClass(LoadedRelease loaded, String method) {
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
    try (InputStream input = LanguageTest.class.getResourceAsStream(resource);
        var reference =
            org.graalvm.polyglot.Context.newBuilder("js")
                .option("engine.WarnInterpreterOnly", "false")
                .build()) {
      String source = new String(input.readAllBytes(), UTF_8);
      reference.eval(
          "js",
          "'use strict';"
              + source
              + function
              + "().then((trace) => (globalThis.json = JSON.stringify(trace)))");
      String expected = reference.eval("js", "json").asString().replace('"', '\'');
      LoadedRelease release =
          TestObject.compile(
              source + "export default defineObject({ methods: { " + function + " } });");

      assertThat(new TestObject(release, ReloadMode.NEVER).call(function).split("','", -1))
          .containsExactly(expected.split("','", -1));
      return listInterpretationReasons(release);
    }
  }
}
