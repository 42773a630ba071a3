package dev.leasehold.script.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.LoadedRelease;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.EnumSource;

/** Values keep their JavaScript semantics when they are saved, and across {@code await}. */
@org.junit.jupiter.params.ParameterizedClass
@EnumSource(ReloadMode.class)
class PlainDataTest {
  private static final LoadedRelease RELEASE =
      TestObject.compile(
          """
          const WORD = /\\w+/g;
          const compare = (a, b) => [a === b, b == a, a !== b, b != a];
          function compareInterpreted(a) { const b = arguments[1]; return [a === b, b == a, a !== b, b != a]; }
          export default defineObject({
            init: () => ({ pending: [{ id: 0 }], scores: Object.create(null) }),
            methods: {
              async findStoredEntry(ctx) {
                const { pending } = ctx.state;
                const entry = { id: 1, tags: [] };
                pending.push(entry, { id: 1, tags: [] });
                await ctx.call('echo/1', 'echo');
                const found = [
                  compare(entry, pending[1]), compareInterpreted(pending[1].tags, entry.tags), compare(entry, pending[2]),
                  pending.indexOf(entry), pending.indexOf(entry, 2), pending.lastIndexOf(entry), [entry].includes(pending[1])];
                ctx.state.pending = pending.filter((other) => other !== entry);
                return [...found, ctx.state.pending.length];
              },
              async changeStoredValue(ctx) {
                const entry = { id: 1 };
                ctx.state.entry = entry;
                await ctx.call('echo/1', 'echo');
                const copy = ctx.state.entry;
                copy.id = 2;
                return [entry.id, Object.isFrozen(entry), Object.is(entry, copy), new Set([entry, copy]).size];
              },
              countNames({ state: { scores } }) {
                scores.constructor = (scores.constructor ?? 0) + 1;
                return [scores, 'toString' in scores, scores.valueOf === undefined, Object.getPrototypeOf(scores)];
              },
              async echoWords(ctx, { text }) {
                const words = [];
                for (let match; words.length < 9 && (match = WORD.exec(text)); ) words.push(await ctx.call('echo/1', 'echo', match[0]));
                return words;
              },
              async writeAfterFailedCommit(ctx) {
                const entry = { count: 1 };
                const map = new SortedMap([['a', entry], ['b', NaN]]);
                await ctx.exchange(() => ({ commit() { ctx.state.map = map; } })).catch(() => map.delete('b'));
                entry.count = 2;
                ctx.state.map = map;
              },
              invert: (ctx, number) => String(1 / number),
            },
          });
          """);

  private final TestObject object;

  PlainDataTest(ReloadMode mode) {
    object = new TestObject(RELEASE, mode);
  }

  @Test
  void findsStoredValueAfterAwait() {
    assertThat(object.call("findStoredEntry"))
        .isEqualTo(
            "[[true,true,false,false],[true,true,false,false],[false,false,true,true],1,-1,1,true,2]");
  }

  @Test
  void keepsStoredValueLiveAfterAwait() {
    assertThat(object.call("changeStoredValue")).isEqualTo("[2,false,true,1]");
  }

  @Test
  void savesObjectWithoutPrototype() {
    object.call("countNames");
    assertThat(object.call("countNames")).isEqualTo("[{'constructor':2},false,true,null]");
  }

  @Test
  void keepsLastIndexOfSharedPatternForEachHandler() {
    object.start(HandlerKind.METHOD, "echoWords", "{'text':'first second'}");
    assertThat(
            TestObject.getResult(object.run(HandlerKind.METHOD, "echoWords", "{'text':'a b c'}")))
        .isEqualTo("['a','b','c']");
    object.completeOperation(0);
    assertThat(TestObject.getResult(object.completeOperation(0))).isEqualTo("['first','second']");
  }

  @Test
  void savesWriteToValueThatFailedCommitStored() {
    object.call("writeAfterFailedCommit");
    assertThat(object.getState()).contains("[['a',{'count':2}]]");
  }

  @Test
  void parsesNegativeZero() {
    assertThat(TestObject.getResult(object.run(HandlerKind.METHOD, "invert", "-0")))
        .isEqualTo("'-Infinity'");
  }
}
