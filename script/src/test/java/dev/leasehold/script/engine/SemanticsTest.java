package dev.leasehold.script.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.Invocation;
import dev.leasehold.script.LoadedRelease;
import dev.leasehold.script.ScriptEngine;
import dev.leasehold.script.ScriptInstance;
import dev.leasehold.script.StepResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules that the differential fuzzer's programs do not reach, or take as given. */
class SemanticsTest {
  private static final LoadedRelease RELEASE =
      TestObject.compile(TestObject.readResource("stored-values.js"));

  private final TestObject object = new TestObject(RELEASE, ReloadMode.FROM_DELTAS);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "catchBlock",
        "finallyBlock",
        "invalidResult",
        "catchCallback",
        "finallyCallback",
        "catchOfSameTurn",
        "loopAndCombinator"
      })
  void keepsChangesOfLaterTurnThatFails(String method) {
    object.callExpectingFailure(method);
    assertThat(object.getState()).isEqualTo("{'gold':1}");
    assertThat(object.host.effects).containsExactly("emit refunded null");
  }

  @Test
  void undoesLaterTurnThatLeavesInvalidState() {
    object.callExpectingFailure("invalidState");
    assertThat(object.getState()).isEqualTo("{'gold':0}");
    assertThat(object.host.effects).isEmpty();
  }

  @ParameterizedTest
  @org.junit.jupiter.params.provider.CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      copyConstants     | [['torch',1],['torch',2],['torch',3],6,{'gold':5,'items':['torch']}]
      storePrototype    | [2,3]
      overrideInherited | [{'gold':1},{'gold':6},{'gold':2,'toString':3},4,2,'TypeError']
      usePrototypeKey   | [5,true,[],{'__proto__':1}]
      matchGroups       | [{'noun':'sword'},'TypeError']
      cloneError        | [true,'far',{'code':1},[]]
      useLocales        | ['2027-01-07',1,0,'1.234,5','1970-01-01']
      sortTypedArray    | true
      useHostGlobals    | [true,2,['','YQ==','YWI=','YWJj/w=='],'abcÿ',true,0]
      """)
  void returnsExpectedResult(String method, String expected) {
    assertThat(object.call(method)).isEqualTo(expected);
  }

  @Test
  void limitsNestedCallsByTheirNumber() {
    assertThat(
            CompletableFuture.supplyAsync(
                    () -> object.call("measureDepth"), GraalEngine::startLoaderThread)
                .join())
        .isEqualTo("['RangeError',10238,10000]");
  }

  @Test
  void undoesWriteToModuleLevelTypedArray() {
    assertThat(object.callExpectingFailure("writeTypedArray"))
        .contains("OFFSETS is a module-level variable", "mutableModules");
    assertThat(object.call("readTypedArray")).isEqualTo("[0,-1]");
  }

  @Test
  void sharesNoEntryOfModuleLevelWeakMapBetweenHandlers() {
    for (ReloadMode mode : ReloadMode.values()) {
      TestObject subject = new TestObject(RELEASE, mode);
      assertThat(List.of(subject.call("useSharedWeakMap"), subject.call("useSharedWeakMap")))
          .containsOnly("[1,1,'TypeError','TypeError','TypeError','TypeError']");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void allowsDetectionOfMissingUrlClassAndFailsTurnThatUsesIt(boolean isCompiled) {
    String source =
        """
        export default defineObject({ methods: {
          detectUrl: () => [typeof URL, typeof URL === "function", "URL" in globalThis],
          parseUrl() { try { return new URL("https://example.com").host; } catch { return false; } },
          canParse() { try { return URL.canParse("https://example.com"); } catch { return false; } },
        } });
        """;
    try (ScriptEngine engine = new GraalEngine(null, isCompiled)) {
      TestObject plain = new TestObject(TestObject.compile(engine, source), ReloadMode.FROM_DELTAS);
      assertThat(plain.call("detectUrl")).isEqualTo("['undefined',false,false]");
      assertThat(plain.callExpectingFailure("parseUrl")).startsWith("URL is not implemented");
      assertThat(plain.callExpectingFailure("canParse")).startsWith("URL is not implemented");
      LoadedRelease polyfilled =
          TestObject.compile(engine, "globalThis.URL ??= class { host = 1; };" + source);
      assertThat(new TestObject(polyfilled, ReloadMode.FROM_DELTAS).call("parseUrl"))
          .isEqualTo("1");
    }
  }

  @Test
  void ignoresArgumentOfDestroyThatIsNoObject() {
    assertThat(object.call("destroyWithReason")).isEqualTo("true");
  }

  @Test
  void keepsNullPrototypeThroughStateJson() {
    object.call("matchGroups");
    object.instance.setStateJson(object.instance.getStateJson(), 1);
    assertThat(object.getState()).contains("{'$object':{'verb':'take'},'prototype':null}");
  }

  @Test
  void refusesIntegerThatDoubleCannotHold() {
    String json = "{\"orders\":[1,{\"id\":-9007199254740993}]}";
    assertThat(object.run(HandlerKind.METHOD, "identity", json).failure().message())
        .startsWith("args.orders[1].id is -9007199254740993")
        .contains("string");
    assertThatThrownBy(() -> object.instance.setStateJson(json.getBytes(UTF_8), 1))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageStartingWith("state.orders[1].id");
    object.instance.setStateJson("[81234567890123456,81234567890123460]".getBytes(UTF_8), 1);
    assertThat(object.getState()).isEqualTo("[8.123456789012346E16,8.123456789012346E16]");
  }

  @Test
  void suspendsUnloggedQueryWithoutDelta() {
    ScriptInstance instance = object.instance;
    instance.startUnloggedQuery(
        RELEASE,
        new Invocation(HandlerKind.QUERY, "readLater", new byte[0], null, null),
        -5,
        object.host);
    assertThat(instance.listUnloggedQueries()).hasSize(1);
    assertThat(instance.getHandlerCount()).isZero();
    StepResult reply =
        instance.resolve(
            object.host.operations.getFirst().handlerId(), 0, new byte[0], object.host);
    assertThat(TestObject.getResult(reply)).isEqualTo("0");
    assertThat(reply.attachment()).containsExactly(42);
    assertThat(instance.hasDelta()).isFalse();
    assertThat(instance.listUnloggedQueries()).isEmpty();
  }

  @Test
  void reloadsKeysOfObjectsAfterRemovedContainerGainedKey() {
    String source =
        """
        export default defineObject({ methods: {
          async change(ctx) {
            const bag = ctx.state.bag = { a: 1 };
            delete ctx.state.bag;
            bag.list = [{ x: 1 }, { x: 2 }];
            ctx.state.other = bag;
          },
          async changeLater(ctx) {
            const bag = ctx.state.other;
            delete ctx.state.other;
            await ctx.call("peer/1", "echo", {});
            bag.more = [{ y: 1 }, { y: 2 }];
            await ctx.call("peer/1", "echo", {});
            ctx.state.other = bag;
          },
          getBag: (ctx) => ctx.state.other,
        } });
        """;
    try (ScriptEngine engine = new GraalEngine(null, true)) {
      TestObject object =
          new TestObject(TestObject.compile(engine, source), ReloadMode.FROM_DELTAS);
      object.call("change");
      object.call("changeLater");
      assertThat(object.call("getBag").replace('"', '\''))
          .isEqualTo("{'a':1,'list':[{'x':1},{'x':2}],'more':[{'y':1},{'y':2}]}");
    }
  }
}
