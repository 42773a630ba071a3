package dev.leasehold.script.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.script.LoadedRelease;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An error closes the iterators of the {@code for await} loops that it leaves. */
class AsyncIteratorCleanupTest {
  private static final LoadedRelease RELEASE =
      TestObject.compile(
          """
          const wait = (ctx) => ctx.call("echo/1", "echo");
          async function* generate(ctx, shouldAwait) {
            try {
              yield await wait(ctx);
            } finally {
              if (shouldAwait) await wait(ctx);
              ctx.state.closeCount++;
            }
          }
          async function* delegate(ctx) {
            for await (const value of generate(ctx)) yield value;
          }
          const createIterable = (ctx, done) => ({
            [Symbol.asyncIterator]: () => ({
              next: () => ctx.call("echo/1", "echo", { done }),
              return: () => ({ value: ctx.state.closeCount++ }),
            }),
          });
          function overspend(ctx) {
            ctx.state.gold -= 500;
            refuse("too_expensive");
          }
          const iterate = (create) => async (ctx) => {
            try {
              for await (const _ of create(ctx)) overspend(ctx);
              overspend(ctx);
            } finally {
              console.log("ended");
            }
          };
          export default defineObject({
            init: () => ({ gold: 100, closeCount: 0 }),
            methods: {
              generator: iterate(generate),
              awaitingFinally: iterate((ctx) => generate(ctx, true)),
              nestedGenerator: iterate(delegate),
              async caughtRefusal(ctx) {
                try {
                  for await (const _ of generate(ctx)) overspend(ctx);
                } catch {}
                await wait(ctx);
              },
              openIterator: iterate((ctx) => createIterable(ctx, false)),
              exhaustedIterator: iterate((ctx) => createIterable(ctx, true)),
            },
          });
          """);

  @Test
  void keepsChangesBeforeRefusalThatIsCaughtInItsTurn() {
    TestObject object = new TestObject(RELEASE, ReloadMode.FROM_DELTAS);

    object.call("caughtRefusal");

    assertThat(object.getState()).isEqualTo("{'gold':-400,'closeCount':1}");
  }

  @ParameterizedTest
  @CsvSource({
    "generator,1",
    "awaitingFinally,1",
    "nestedGenerator,1",
    "openIterator,1",
    "exhaustedIterator,0"
  })
  void closesOpenIteratorOnce(String method, int closeCount) {
    TestObject object = new TestObject(RELEASE, ReloadMode.FROM_DELTAS);

    assertThat(object.callExpectingFailure(method)).contains("too_expensive");
    assertThat(object.getState()).isEqualTo("{'gold':-400,'closeCount':" + closeCount + "}");
  }
}
