package dev.leasehold.script.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.script.LoadedRelease;
import dev.leasehold.script.ScriptEngine;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A handler replays although it has saved a value that depends on how its code was executed. */
class ErrorTextReplayTest {
  private static final String SOURCE =
      """
      const readDiscount = ({ coupon: { discount } }) => discount;
      export default defineObject({
        methods: {
          async buy(ctx) {
            try {
              readDiscount(ctx.state);
            } catch (error) {
              ctx.state.text = error.message + error.stack;
            }
            const order = (ctx.state.order = {});
            await ctx.call("shop/1", "deliver", { text: ctx.state.text });
            await ctx.call("shop/1", "deliver", [order === ctx.state.order, order == ctx.state.order]);
            return "bought";
          },
        },
      });
      """;

  /** The section that version 0.1.0 wrote for {@link #SOURCE} up to the second call. */
  private static final String LEGACY_SECTION =
      """
      EAAHAQMHAgAAAAEBAgEBAgNidXkCe30AAAEqAwEAAICKtwEAoAECAQh0ZXh0BpQCQ2Fubm90IGRlc3RydWN0dXJl
      IHVuZGVmaW5lZFR5cGVFcnJvcjogQ2Fubm90IGRlc3RydWN0dXJlIHVuZGVmaW5lZAogICAgYXQgcmVhZERpc2Nv
      dW50IChzY3JpcHRzL3Rlc3QuanM6MSkKICAgIGF0IGJ1eSAoc2NyaXB0cy90ZXN0LmpzOjYpAQpvcmRlcgcDAAAA
      AwEBAAJ7fQD83Y1zAAA=
      """;

  @Test
  void finishesAfterUpgradeFromVersion010() {
    LoadedRelease release = TestObject.compile(SOURCE);
    TestObject object = new TestObject(release, ReloadMode.FROM_DELTAS);
    object.host.releases.put(1, release);
    object.sections.clear();
    object.sections.add(Base64.getMimeDecoder().decode(LEGACY_SECTION));
    object.reload();

    assertThat(TestObject.getResult(object.instance.resolve(1, 1, new byte[0], object.host)))
        .isEqualTo("'bought'");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void finishesOnWorkerWithOtherCompilerSetting(boolean wasCompiled) {
    try (ScriptEngine first = new GraalEngine(null, wasCompiled);
        ScriptEngine second = new GraalEngine(null, !wasCompiled)) {
      assertFinishes(TestObject.compile(first, SOURCE), TestObject.compile(second, SOURCE));
    }
  }

  @Test
  void finishesAfterSeeingUrlFunctionOfVersion020() {
    String expression = "error.message + error.stack";
    assertFinishes(
        TestObject.compile(SOURCE.replace(expression, "'function'")),
        TestObject.compile(SOURCE.replace(expression, "typeof URL")));
  }

  @Test
  void continuesInTheModeThatItsStepsDependOn() {
    String source =
        SOURCE
            .replace("try {", "for (let index = 0; index < 2; index++) try {")
            .replace("error.stack;", "error.stack; await ctx.sleep(1);");
    try (ScriptEngine compiling = new GraalEngine(null, true);
        ScriptEngine interpreting = new GraalEngine(null, false)) {
      LoadedRelease original = TestObject.compile(compiling, source);
      TestObject object = new TestObject(original, ReloadMode.FROM_DELTAS);
      object.start("buy");
      object.host.releases.put(
          original.getRelease().number(), TestObject.compile(interpreting, source));
      object.completeOperation(0);

      assertThat(object.completeOperation(0).failure()).isNull();
    }
  }

  private static void assertFinishes(LoadedRelease original, LoadedRelease replaying) {
    TestObject object = new TestObject(original, ReloadMode.FROM_DELTAS);
    object.start("buy");
    object.host.releases.put(original.getRelease().number(), replaying);

    assertThat(object.completeOperation(0).failure()).isNull();
    assertThat(TestObject.getResult(object.completeOperation(0))).isEqualTo("'bought'");
  }
}
