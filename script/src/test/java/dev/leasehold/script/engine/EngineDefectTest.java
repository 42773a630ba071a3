package dev.leasehold.script.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.script.InvalidReleaseException;
import dev.leasehold.script.ScriptEngine;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where GraalJS would give a wrong result, a script gets the right one or an error. */
class EngineDefectTest {
  /** A function that mentions {@code arguments} is interpreted. */
  private static final String INTERPRETED = "arguments;";

  @ParameterizedTest
  @ValueSource(strings = {"", INTERPRETED})
  void keepsElementsOfArrayThatAnyWriteOfLengthEmptied(String prefix) {
    List<String> statements =
        List.of(
            "list.length = 0",
            "list.length--",
            "list.length &&= 0",
            "[list.length] = [0]",
            "list[key] = 0",
            "list[key] -= 1",
            "return (list[key] = 0) + 1",
            "list[[key]] = 0",
            "new Proxy(list, {}).length = 0",
            "({ clear() { super.length = 0; } }).clear.call(list)",
            "Reflect.set(list, key, 0)",
            "Reflect.set({}, key, 0, list)",
            "Reflect.defineProperty(list, key, { value: 0 })",
            "Object.defineProperty(list, key, { value: 0 })",
            "Object.defineProperties(list, { length: { value: 0 } })",
            "Object.assign(list, { length: 0 })",
            "Object.assign(list, { length: 0 }, [7])");
    String functions =
        statements.stream()
            .map(statement -> "function (list, key) { " + prefix + statement + "; }")
            .collect(Collectors.joining(",\n"));
    String source =
        "const CLEARERS = ["
            + functions
            + "];"
            + """
        function refill(clear) {
          const list = Array.of(1, 2);
          list.shift();
          clear(list, 'length');
          list[0] = 7;
          list.push(8);
          list.pop();
          list[2] = 9;
          return String(list);
        }
        // The second round runs the specialized nodes.
        const run = () => [...CLEARERS, ...CLEARERS].filter((clear) => refill(clear) !== '7,,9').map(String);
        """;

    assertThat(createObject(source).call("run")).isEqualTo("[]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "delete list[key]",
        INTERPRETED + "delete list?.[await key]",
        "Reflect.deleteProperty(list, key)",
        "delete new Proxy(list, {})[key]"
      })
  void throwsOnDeletingArrayKeyAboveHighestIndex(String statement) {
    TestObject object =
        createObject(
            "async function run() { const list = [1], key = 2 ** 32 - 1; list[key] = 2; "
                + statement
                + "; }");

    assertThat(object.callExpectingFailure("run"))
        .startsWith("TypeError: Cannot delete the key 4294967295");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "({ 9007199254740993: 1 })",
        "const { 0x20000000000001: a } = {}",
        "class A { 9007199254740993() {} }"
      })
  void refusesNumericKeyThatNeedsRounding(String statement) {
    assertThatThrownBy(() -> validateStatement(statement))
        .isInstanceOf(InvalidReleaseException.class)
        .hasMessageContaining("The numeric key 9007199254740993");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "let [a, b = b] = []",
        "const { b = b } = {}",
        "const [a = b, b] = []",
        "const { b } = { b }",
        "const [{ b } = b] = []",
        "const read = () => b; const [b] = [read()]",
        "const [b] = [read()]; function read() { return b; }",
        "let [b] = [(b = 1)]"
      })
  void refusesUseBeforeDestructuringInSwitchCase(String statement) {
    assertThatThrownBy(() -> validateStatement("switch (1) { case 1: " + statement + " }"))
        .isInstanceOf(InvalidReleaseException.class)
        .hasMessageContaining("b may be used before");
    assertThat(
            createObject(
                    "function run() { arguments; switch (1) { case 1: { " + statement + " } } }")
                .callExpectingFailure("run"))
        .startsWith("ReferenceError");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", INTERPRETED})
  void evaluatesOperandsOnceAndInOrderAroundAwait(String prefix) {
    String body =
        """
        const scores = { a: 1, b: 2 }, key = 'a';
        let count = 0;
        scores[key] += await 2;
        delete (count++, scores)[await 'b'];
        scores.missing?.(count++, await 1);
        return [scores, count, deleteOptional()];
        """;
    assertThat(
            createObject(
                    "const deleteOptional = (owner) => delete owner?.key; async function run() {"
                        + prefix
                        + body
                        + "}")
                .call("run"))
        .isEqualTo("[{'a':3},1,true]");
  }

  @Test
  void acceptsDestructuringInSwitchCase() {
    String statement =
        """
        const b = {};
        switch (b.kind) {
          case 1:
            const { a, b = a, c: [c, ...others], d: { d } = {} } = { a: input.a, b: (b) => b, c: [] }, e = b;
            return () => [a, b, c, d, e, others, { [9007199254740993]: 1, 9007199254740992: 2 }];
          default:
            let [f] = input;
            function identity(f) { return f; }
            return identity(f);
        }
        """;

    assertThat(validateStatement(statement).types()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", INTERPRETED})
  void spreadsContentsFromBeforeALaterAwait(String prefix) {
    List<String> expressions =
        List.of(
            "({ ...object, next: await change() }).value",
            "({ ...object, ...(await change()) }).value",
            "({ ...(await object), [await change()]: 0 }).value",
            "[...list, await change()][0]",
            "[...(await list), ...[await change()]][0]",
            "Math.max(...list, await change())",
            "((first) => first)(...list, await change())",
            "new Array(...list, await change())[0]");
    for (String expression : expressions) {
      String source =
          """
          async function run() {
            %s
            const object = { value: 1 }, list = [1];
            const change = async () => { await 0; object.value = list[0] = 2; return 0; };
            return %s;
          }
          """
              .formatted(prefix, expression);

      assertThat(createObject(source).call("run")).as(expression).isEqualTo("1");
    }
  }

  private static TestObject createObject(String source) {
    return new TestObject(
        TestObject.compile(source + "export default defineObject({ methods: { run } });"),
        ReloadMode.NEVER);
  }

  private static ReleaseManifest validateStatement(String statement) {
    return ScriptEngine.validate(
        Map.of(
            "scripts/test.js",
            "import { defineObject } from 'leasehold'; export default defineObject({ methods: { run(ctx, input) { "
                + statement
                + " } } });"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", INTERPRETED})
  void keepsIntegerResultsWhereDoubleIsExpected(String prefix) {
    String source =
        "function compute(n, half) {"
            + prefix
            + """
              let local = half;
              local = n % 7;
              const object = { value: half };
              object.value = n - 1;
              const list = [half];
              list[0] = n * 3;
              const typed = new Float64Array(1);
              typed[0] = n % 7;
              const pairs = [[half, n % 7], [half, 2147483647 - n], [half, n * 3], [half, n / 2], [half, -n], [half, n + 1]];
              return [half, ...pairs.map((pair) => pair[1]), local, object.value, list[0], typed[0]];
            }
            const run = () => [...new Set([1, 2, 3].map(() => compute(10, 0.5).join()))];
            """;
    assertThat(createObject(source).call("run"))
        .isEqualTo("['0.5,3,2147483637,30,5,-10,11,3,9,30,3']");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "next()[await 'a']",
        "next()[await 'a']?.b",
        "(next()[await 'a'])?.b?.(1)",
        "next()[await 'a'].b?.(1)",
        "next()?.[await 'a']",
        "next()?.a[await 'b'](1)",
        "next()?.a[await 'b']?.(1)",
        "(next()?.a[await 'b'])(1)",
        "next()?.[await 'a'][await 'b']",
        "delete next()?.[await 'a'].b",
        "next().missing?.[await 'a'].b(1)",
        "next()?.a?.b?.(await 1)",
        "next().a.b?.(await 1)",
        "next().a[await 'b']?.(1)",
        "next()[await 'a']?.b(1)",
        "(await next())?.a.b?.(1)",
        "(await next()).a.b?.(await 1)",
        "next()[await 'missing']?.b?.(1)"
      })
  void evaluatesEachLinkOfSuspendingChainOnce(String expression) {
    String source =
        "async function run() { let count = 0; const next = () => (count++, { a: { b() { return this.b.name; } } });"
            + INTERPRETED
            + "const value = "
            + expression
            + "; return count; }";
    assertThat(createObject(source).call("run")).isEqualTo("1");
  }
}
