package dev.leasehold.script.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.LoadedRelease;
import dev.leasehold.script.StepResult;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.EnumSource;

/** What scripts may do with {@code ctx.state}, and what fails their turn. */
@org.junit.jupiter.params.ParameterizedClass
@EnumSource(ReloadMode.class)
class StateTest {
  private static final LoadedRelease RELEASE =
      TestObject.compile(
          """
      const DEFAULTS = { speed: 1 };
      class Point {}
      const INVALID = {
        nan: () => NaN, func: () => () => 1, map: () => new Map(), instance: () => new Point(), bigint: () => 1n,
        hole: () => new Array(2), accessor: () => ({ get x() { return 1; } }), date: () => new Date(0),
        named: () => Object.assign([], { name: 1 }), cycle() { const a = {}; a.self = a; return a; },
      };
      export default defineObject({
        init: () => ({ count: 0, bag: { items: [{ id: 1 }, { id: 2 }] }, map: new SortedMap([['b', 2], ['a', 1], ['c', 3]]) }),
        methods: {
          mutateAfterAssigning({ state }) {
            (state.list ??= []).push(1);
            const point = { x: 1 };
            state.point = point;
            point.x = 2;
            return state.point === point;
          },
          async writeToStoredValue(ctx) {
            const point = (ctx.state.point = { nested: { x: 1 } });
            await ctx.call('echo/1', 'echo');
            point.nested.x = 2;
          },
          storeInvalid({ state }, { name }) { state.count++; state.bag.items[1].value = INVALID[name](); },
          shareContainer({ state }) { state.first = state.bag.items[0]; },
          shareConstant({ state }) { state.left = state.right = DEFAULTS; state.copy = structuredClone(state.map); },
          addArrayProperty({ state }) { state.bag.items.total = 1; },
          freeze({ state }) { Object.freeze(state.bag); },
          nestDeeper({ state }) { state.head = { next: state.head ?? null }; },
          throwAfterChanges(ctx) {
            ctx.state.count++; delete ctx.state.bag.items; ctx.state.map.clear();
            ctx.send('orc/1', 'hit'); ctx.emit('hit'); ctx.balances.mint('gold', 5); ctx.call('orc/1', 'hit');
            null.x;
          },
          readRanges: ({ state: { map } }) => [
            map.range({ from: 'a', to: 'c' }), map.range({ reverse: true, limit: 1 }), map.range({ from: 'c', to: 'a' }),
            map.range({ to: 'c', reverse: true }), [...map.keys()], map.size, map.get('z') === undefined],
          writeBytes({ state }) {
            (state.bytes ??= new ByteArray(4)).write(state.count++, [7, 8]);
            return state.bytes.read(0, 4);
          },
          writePastEnd({ state }) { state.bytes.write(3, [1, 2]); },
          grow({ state }) {
            state.log = []; state.scores = {}; state.terrain = new ByteArray(100_000);
            for (let i = 0; i < 2000; i++) { state.log.push({ i }); state.scores['p' + i] = i; state.map.set('k' + i, { i }); }
          },
          changeLittle({ state }) {
            state.log.push(state.log.shift()); state.log.unshift(1); state.log.splice(500, 2, 3);
            state.scores.p7++; delete state.scores.p8; state.map.get('k9').i++; state.terrain.write(5000, [1]);
            state.renamed = state.map; delete state.map;
          },
        },
        queries: {
          assign({ state }) { state.bag.items[0].id = 3; },
          addKey({ state }) { state.extra = 1; },
          emit(ctx) { ctx.emit('x'); },
        },
      });
      """);

  private final TestObject object;
  private final String initialState;

  StateTest(ReloadMode mode) {
    object = new TestObject(RELEASE, mode);
    initialState = object.getState();
  }

  @Test
  void savesChangesToValueAfterItsAssignment() {
    assertThat(object.call("mutateAfterAssigning")).isEqualTo("true");
    object.call("mutateAfterAssigning");
    assertThat(object.getState()).endsWith("'list':[1,1],'point':{'x':2}}");
  }

  @Test
  void savesWriteToValueStoredInEarlierTurn() {
    object.call("writeToStoredValue");
    assertThat(object.getState()).endsWith("'point':{'nested':{'x':2}}}");
  }

  @Test
  void failsTurnWithPathOfValueThatCannotBeSaved() {
    for (String name :
        List.of(
            "nan",
            "func",
            "map",
            "instance",
            "bigint",
            "hole",
            "accessor",
            "date",
            "named",
            "cycle")) {
      StepResult result = object.run(HandlerKind.METHOD, "storeInvalid", "{'name':'" + name + "'}");
      assertThat(result.failure().message())
          .as(name)
          .startsWith("state.bag.items[1].value")
          .endsWith("in storeInvalid (scripts/test.js:23)");
    }
    assertThat(object.callExpectingFailure("shareContainer"))
        .startsWith("state.first is the same container as state.bag.items[0]");
    assertThat(object.callExpectingFailure("addArrayProperty"))
        .startsWith("state.bag.items is an array with a property");
    assertThat(object.callExpectingFailure("freeze")).startsWith("state.bag was frozen");
    assertThat(object.getState()).isEqualTo(initialState);
  }

  @Test
  void copiesConstantsAndClones() {
    object.call("shareConstant");
    assertThat(object.getState())
        .endsWith(
            "'right':{'speed':1},'left':{'speed':1},'copy':{'$sortedMap':[['a',1],['b',2],['c',3]]}}");
  }

  @Test
  void limitsDepthThatGrowsByOneLevelPerTurn() {
    for (int depth = 2; depth <= 128; depth++) {
      object.call("nestDeeper");
    }
    assertThat(object.callExpectingFailure("nestDeeper")).contains("more than 128 levels");
    object.reload();
    assertThat(object.getState()).contains("'next':null");
  }

  @Test
  void undoesStateAndEffectsOfTurnThatThrows() {
    assertThat(object.callExpectingFailure("throwAfterChanges"))
        .contains("TypeError", "at throwAfterChanges (scripts/test.js:32)");
    assertThat(object.getState()).isEqualTo(initialState);
    assertThat(object.host.effects).isEmpty();
    assertThat(object.host.balance).isZero();
    assertThat(object.lastDeltaBytes).isZero();
  }

  @Test
  void readsRangesOfSortedMap() {
    assertThat(object.call("readRanges"))
        .isEqualTo("[[['a',1],['b',2]],[['c',3]],[],[['b',2],['a',1]],['a','b','c'],3,true]");
  }

  @Test
  void readsAndWritesByteArray() {
    assertThat(object.call("writeBytes")).isEqualTo("[7,8,0,0]");
    assertThat(object.call("writeBytes")).isEqualTo("[7,7,8,0]");
    assertThat(object.callExpectingFailure("writePastEnd")).startsWith("RangeError");
    assertThat(object.getState()).endsWith("'bytes':{'$bytes':'BwcIAA=='}}");
  }

  @Test
  void writesDeltaInProportionToChange() {
    object.call("grow");
    object.call("changeLittle");
    assertThat(object.lastDeltaBytes).isBetween(1, 100);
  }

  @Test
  void refusesChangesInQuery() {
    for (String query : List.of("assign", "addKey", "emit")) {
      assertThat(object.run(HandlerKind.QUERY, query, "{}").failure().message())
          .contains("in a query", "scripts/test.js");
    }
    assertThat(object.getState()).isEqualTo(initialState);
  }

  @Test
  void refusesMalformedStateJson() {
    for (String json :
        List.of(
            "",
            "{",
            "1 2",
            "1e999",
            "[1,]",
            "01",
            "{'$bytes':'!'}",
            "{'$sortedMap':[['a']]}",
            "{'$sortedMap':[['a',1],['a',2]]}",
            "[".repeat(200) + "]".repeat(200),
            "[".repeat(100_000))) {
      assertThatThrownBy(
              () -> object.instance.setStateJson(json.replace('\'', '"').getBytes(UTF_8), 1))
          .isInstanceOf(IllegalArgumentException.class);
    }
    assertThat(object.getState()).isEqualTo(initialState);
    assertThat(object.instance.hasDelta()).isFalse();
  }
}
