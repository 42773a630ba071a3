package dev.leasehold.script.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.LoadedRelease;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A handler reports each of its unhandled rejections, however it ends. */
class UnhandledRejectionsTest {
  private static final LoadedRelease RELEASE =
      TestObject.compile(
          """
          function rejectThree(ctx) {
            const response = ctx.call("echo/1", "echo");
            for (const name of ["ann", "bob", "cyd"]) {
              response.then(() => refuse("full_" + name));
            }
          }
          export default defineObject({
            methods: {
              afterReply: rejectThree,
              async beforeReply(ctx) {
                rejectThree(ctx);
                await ctx.sleep(1);
              },
              async handleLater(ctx) {
                const rejected = Promise.reject(new Error("handled"));
                await ctx.sleep(1);
                await rejected.catch(() => ctx.sleep(1));
              },
              async beforeInvalidState(ctx) {
                rejectThree(ctx);
                await ctx.sleep(1);
                ctx.state.value = NaN;
              },
              async beforeUncatchableError(ctx) {
                rejectThree(ctx);
                await ctx.sleep(1);
                return URL;
              },
            },
          });
          """);

  private final TestObject object = new TestObject(RELEASE, ReloadMode.FROM_DELTAS);

  @ParameterizedTest
  @ValueSource(
      strings = {"afterReply", "beforeReply", "beforeInvalidState", "beforeUncatchableError"})
  void reportsAllRejections(String method) {
    object.run(HandlerKind.METHOD, method, "{}");

    assertAllAreReported();
  }

  @Test
  void reportsRejectionsOfTerminatedHandler() {
    object.start("beforeReply");
    object.completeOperation(0);

    object.terminateHandler(1);

    assertAllAreReported();
  }

  @Test
  void reportsNoHandledRejectionOfTerminatedHandler() {
    object.start("handleLater");
    object.completeOperation(0);

    object.terminateHandler(1);

    assertThat(object.unhandledFailures).isEmpty();
  }

  private void assertAllAreReported() {
    assertThat(object.unhandledFailures)
        .singleElement()
        .extracting(Failure::message)
        .asString()
        .contains("full_ann", "full_bob", "full_cyd");
  }
}
