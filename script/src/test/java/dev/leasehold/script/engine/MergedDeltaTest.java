package dev.leasehold.script.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.Invocation;
import dev.leasehold.script.LoadedRelease;
import dev.leasehold.script.MergedDelta;
import org.junit.jupiter.api.Test;

class MergedDeltaTest {
  private static final LoadedRelease RELEASE =
      TestObject.compile(
          """
          export default defineObject({
            init: () => ({ tags: [] }),
            methods: {
              async run(ctx) {
                ctx.state.tags.push("begin");
                await ctx.call("test/2", "echo", {});
                return ctx.state.tags.push("end");
              },
            },
          });
          """);

  private final TestObject object = new TestObject(RELEASE, ReloadMode.NEVER);

  @Test
  void savesChangesOfAFinishedHandlerWithoutItsArguments() {
    runMergedHandler();

    assertThat(new String(object.sections.getLast(), UTF_8)).doesNotContain("unsaved");
    assertThat(object.getState()).isEqualTo("{'tags':['begin','end']}");
    assertThat(object.instance.getHandlerCount()).isZero();
  }

  @Test
  void reusesNoIdOfAFinishedHandler() {
    long handlerId = runMergedHandler();

    assertThat(object.start("run").handlerId()).isGreaterThan(handlerId);
  }

  @Test
  void replaysEarlierHandlerAcrossMergedChanges() {
    object.start("run");
    runMergedHandler();

    assertThat(TestObject.getResult(object.completeOperation(0))).isEqualTo("4");
  }

  /**
   * Saves both steps of a handler in one section, reloads the object, and returns the handler's ID.
   */
  private long runMergedHandler() {
    MergedDelta delta = new MergedDelta();
    byte[] arguments = "\"unsaved\"".getBytes(UTF_8);
    var invocation = new Invocation(HandlerKind.METHOD, "run", arguments, null, null);
    object.instance.start(RELEASE, invocation, object.host);
    delta.addDelta(object.instance);
    TestHost.Operation call = object.host.operations.removeLast();
    object.instance.resolve(call.handlerId(), call.index(), call.arguments(), object.host);
    delta.addDelta(object.instance);
    ByteWriter section = new ByteWriter();
    delta.moveTo(section);
    object.sections.add(section.toByteArray());
    object.reload();
    return call.handlerId();
  }
}
