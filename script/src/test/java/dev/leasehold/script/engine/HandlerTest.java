package dev.leasehold.script.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.LoadedRelease;
import dev.leasehold.script.StepResult;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.EnumSource;

/** Suspended handlers, exchanges, migrations and the members of {@code ctx}. */
@org.junit.jupiter.params.ParameterizedClass
@EnumSource(ReloadMode.class)
class HandlerTest {
  private static final Failure REFUSAL =
      new Failure(ErrorCode.REFUSED, "sold", "sold", "{\"item\":1}".getBytes(UTF_8));
  private static final LoadedRelease RELEASE =
      TestObject.compile(
          """
      const echo = (ctx, value) => ctx.call('echo/1', 'echo', value);
      export default defineObject({
        init: () => ({ count: 0, price: 5, target: { health: 10 } }),
        methods: {
          increment: ({ state }) => ++state.count,
          async observe(ctx) {
            const seen = [ctx.state.count, Date.now(), +new Date(), Math.random(), ctx.inventory.list(), ctx.balances.get('gold')];
            try { ctx.inventory.listPage({ cursor: '000000009' }); } catch (error) { seen.push(error.name); }
            ctx.emit('seen', seen);
            console.log('waiting', { n: 1 });
            await echo(ctx);
            ctx.emit('seen', seen);
            return ctx.state.count;
          },
          async holdTarget(ctx) {
            const { target } = ctx.state;
            await echo(ctx);
            target.health -= 1;
            await echo(ctx);
            const isCurrent = target === ctx.state.target;
            ctx.state.target = target;
            return isCurrent;
          },
          removeTarget({ state }) { state.target.health -= 5; state.target.isDead = true; delete state.target; },
          gather: (ctx) => Promise.all([1, 2, 3].map(async (n) => [await echo(ctx, n), ++ctx.state.count])),
          async throwLater(ctx) { ctx.state.count = 1; await echo(ctx); ctx.state.count = 2; echo(ctx); refuse('no', ctx.state); },
          async catchError(ctx) {
            try { await echo(ctx); } catch (error) { return [error instanceof Error, error.code, error.reason, error.details]; }
          },
          forward: (ctx) => echo(ctx),
          returnEarly(ctx) {
            echo(ctx).then(() => { ctx.state.count += 100; throw new Error('late'); });
            echo(ctx).then(() => ctx.state.count++);
            return 'early';
          },
          waitForever: () => new Promise(() => {}),
          async sell(ctx) {
            const { result, exchangeId } = await ctx.exchange(() => ({
              transfers: [{ currency: 'gold', amount: ctx.state.price + ctx.state.count, from: ctx.caller, to: ctx.id }],
              commit: () => ({ sales: ++ctx.state.count }),
            }));
            return [result, exchangeId];
          },
          async failExchanges(ctx) {
            const plans = [
              () => { ctx.state.count++; return {}; },
              () => ({ moves: [{ item: 'sword', from: ctx.id, to: ctx.caller }] }),
              () => ({ commit() { ctx.state.count++; ctx.emit('sold'); refuse('changed_mind'); } }),
              () => ({ commit() { ctx.state.count = NaN; } }),
              () => ({ async commit() { ctx.state.count++; } }),
              () => ({ move: [] }),
            ];
            const errors = [];
            for (const plan of plans) await ctx.exchange(plan).catch((error) => errors.push(error.reason ?? error.code ?? error.name));
            return errors;
          },
          async useContext(ctx) {
            ctx.balances.mint('gold', 10); ctx.balances.burn('gold', 3);
            ctx.send(['orc/1', 'orc/2'], 'hit', { skipped: undefined, at: new Date(0) });
            ctx.setTimer('t', 1.5, 'increment'); ctx.cancelTimer('t');
            const balance = ctx.balances.get('gold');
            await ctx.create('item/1', {}, { holder: ctx.id });
            await ctx.destroy();
            return [ctx.id, ctx.caller, ctx.callId, ctx.holder, ctx.tickNumber, ctx.elapsedMs, balance];
          },
          overdraw(ctx) { ctx.balances.burn('gold', 1000); },
          sendNaN(ctx) { ctx.send('orc/1', 'hit', { hits: [0 / 0] }); },
          identity: (ctx, args) => args,
        },
        canGive: (ctx, leg) => leg.item !== 'item/cursed',
        onGiven(ctx) { ctx.state.count++; },
      });
      """);
  private static final LoadedRelease NEXT_RELEASE =
      TestObject.compile(
          """
      export default defineObject({
        stateVersion: 3,
        migrations: {
          2(state) { state.steps = [2]; },
          3(state) { state.steps.push(3); if (state.count > 0) return { ...state }; },
        },
      });
      """);

  private final TestObject object;

  HandlerTest(ReloadMode mode) {
    object = new TestObject(RELEASE, mode);
  }

  @AfterEach
  void leavesNoHandler() {
    assertThat(object.instance.listHandlers()).isEmpty();
    object.reload();
    assertThat(object.instance.listHandlers()).isEmpty();
  }

  @Test
  void keepsObservationsAndRepeatsNoEffect() {
    object.start("observe");
    object.call("increment");
    object.host.items.add("item/1");
    object.host.balance = 9;
    StepResult result = object.completeOperation(0);

    assertThat(TestObject.getResult(result)).isEqualTo("1");
    assertThat(result.attachment()).containsExactly(42);
    assertThat(object.host.effects).hasSize(2).containsOnly(object.host.effects.getFirst());
    assertThat(object.host.effects.getFirst())
        .matches("emit seen \\[0,1000000,1000000,0\\.\\d+,\\[],0,\"TypeError\"]");
    assertThat(object.host.logLines).containsExactly("info waiting {\"n\":1}");
  }

  @Test
  void keepsIdentityOfContainerAcrossAwait() {
    assertThat(object.call("holdTarget")).isEqualTo("true");
  }

  @Test
  void keepsRemovedContainerForHandlerThatHoldsIt() {
    object.start("holdTarget");
    object.call("removeTarget");
    object.completeOperation(0);
    assertThat(object.getState()).doesNotContain("target");
    assertThat(TestObject.getResult(object.completeOperation(0))).isEqualTo("false");
    assertThat(object.getState()).contains("'target':{'health':4,'isDead':true}");
  }

  @Test
  void resumesBranchesInArrivalOrder() {
    object.start("gather");
    object.completeOperation(2);
    object.completeOperation(0);
    assertThat(TestObject.getResult(object.completeOperation(0))).isEqualTo("[[1,2],[2,3],[3,1]]");
  }

  @Test
  void keepsChangesAndCallsOfLaterTurnThatThrows() {
    object.start("throwLater");
    StepResult result = object.completeOperation(0);

    assertThat(result.failure().reason()).isEqualTo("no");
    assertThat(new String(result.failure().details(), UTF_8)).startsWith("{\"count\":2");
    assertThat(result.hasKeptChanges()).isTrue();
    assertThat(object.getState()).startsWith("{'count':2");
    assertThat(object.completeOperation(0).finished()).isTrue();
  }

  @Test
  void passesCalleeErrorsToScript() {
    object.start("catchError");
    assertThat(TestObject.getResult(object.rejectOperation(0, REFUSAL)))
        .isEqualTo("[true,'refused','sold',{'item':1}]");
    object.start("forward");
    assertThat(object.rejectOperation(0, REFUSAL).failure())
        .usingRecursiveComparison()
        .isEqualTo(REFUSAL);
    object.start("forward");
    assertThat(
            object
                .rejectOperation(0, new Failure(ErrorCode.NOT_FOUND, "gone", null, null))
                .failure()
                .code())
        .isEqualTo(ErrorCode.SCRIPT_ERROR);
  }

  @Test
  void continuesUnawaitedWorkAfterReply() {
    StepResult first = object.start("returnEarly");
    assertThat(TestObject.getResult(first)).isEqualTo("'early'");
    assertThat(first.finished()).isFalse();
    assertThat(object.completeOperation(0).hasReply()).isFalse();
    assertThat(object.completeOperation(0).finished()).isTrue();
    assertThat(object.getState()).startsWith("{'count':101,");
    assertThat(object.host.logLines).singleElement().asString().contains("script_error", "late");
  }

  @Test
  void failsHandlerThatNothingCanResume() {
    assertThat(object.callExpectingFailure("waitForever")).contains("nothing can settle");
  }

  @Test
  void ignoresResponseToCancelledHandler() {
    long handlerId = object.start("holdTarget").handlerId();
    assertThat(object.saveStep(object.instance.terminateHandler(handlerId, REFUSAL)).failure())
        .isEqualTo(REFUSAL);
    assertThat(object.start("forward").handlerId()).isGreaterThan(handlerId);
    assertThat(object.completeOperation(0)).isNull();
    assertThat(object.completeOperation(0).finished()).isTrue();
  }

  @Test
  void plansExchangeOnCurrentState() {
    object.start("sell");
    object.call("increment");
    assertThat(TestObject.getResult(object.completeOperation(0))).isEqualTo("[{'sales':2},'x']");
    assertThat(object.host.effects)
        .singleElement()
        .asString()
        .contains("amount=6, from=player/1, to=test/1");
  }

  @Test
  void rejectsExchangeWhosePlanOrCommitFails() {
    assertThat(object.call("failExchanges"))
        .isEqualTo(
            "['TypeError','invalid_move','changed_mind','script_error','TypeError','TypeError']");
    assertThat(object.getState()).startsWith("{'count':0,");
    assertThat(object.host.effects).isEmpty();
  }

  @Test
  void passesEffectsToHostInOrder() {
    assertThat(object.call("useContext")).isEqualTo("['test/1','player/1','call-1',null,7,2000,7]");
    assertThat(object.host.effects)
        .containsExactly(
            "send [orc/1, orc/2] hit {\"at\":\"1970-01-01T00:00:00.000Z\"}",
            "setTimer t 2 increment",
            "cancelTimer t",
            "create item/1 in test/1",
            "destroy");
    assertThat(object.start("overdraw").failure().reason()).isEqualTo("insufficient_funds");
    assertThat(object.host.balance).isEqualTo(7);
    assertThat(object.callExpectingFailure("sendNaN")).contains("args.hits[0] is NaN");
  }

  @Test
  void passesJsonThroughUnchanged() {
    String json =
        "{'0':[],'__proto__':{'a':-1.5},'constructor':9007199254740991,'toJSON':1,'\\uD800':'é\\n\\\\\\u0001','e':[true,null,{}]}";
    assertThat(TestObject.getResult(object.run(HandlerKind.METHOD, "identity", json)))
        .isEqualTo(json);
  }

  @Test
  void runsHooksAndRefusesUnknownNames() {
    assertThat(
            TestObject.getResult(object.run(HandlerKind.HOOK, "canGive", "{'item':'item/cursed'}")))
        .isEqualTo("false");
    object.run(HandlerKind.HOOK, "onGiven", "{}");
    assertThat(object.getState()).startsWith("{'count':1,");
    assertThat(object.start("toString").failure().code()).isEqualTo(ErrorCode.NOT_FOUND);
  }

  @Test
  void finishesHandlerOnItsReleaseAndThenMigrates() {
    object.start("observe");
    object.switchRelease(NEXT_RELEASE);
    assertThat(TestObject.getResult(object.completeOperation(0))).isEqualTo("0");
    object.run(HandlerKind.MIGRATION, "migrations", "");
    assertThat(object.getState()).endsWith("'steps':[2,3]}");
    assertThat(object.instance.getStateVersion()).isEqualTo(3);
  }

  @Test
  void undoesAllMigrationsIfOneReturnsNewState() {
    object.call("increment");
    object.switchRelease(NEXT_RELEASE);
    assertThat(object.run(HandlerKind.MIGRATION, "migrations", "").failure().message())
        .contains("in place");
    assertThat(object.getState()).doesNotContain("steps");
    assertThat(object.instance.getStateVersion()).isEqualTo(1);
  }

  @Test
  void failsHandlerWhoseReplayDivergesAndKeepsSavedState() {
    object.start("throwLater");
    object.reload();
    object.host.releases.put(RELEASE.getRelease().number(), NEXT_RELEASE);
    assertThat(object.completeOperation(0).failure().message()).contains("when it was replayed");
    assertThat(object.getState()).startsWith("{'count':1,");
  }
}
