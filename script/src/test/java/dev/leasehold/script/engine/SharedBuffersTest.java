package dev.leasehold.script.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.Invocation;
import dev.leasehold.script.LoadedRelease;
import dev.leasehold.script.SuspendedHandler;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * The objects of one release share a ring of handlers and a delta buffer without affecting each
 * other.
 */
class SharedBuffersTest {
  private static final LoadedRelease RELEASE =
      TestObject.compile(
          """
      export default defineObject({
        init: () => ({ total: 0 }),
        methods: {
          async add(ctx, { amount }) {
            const echoed = await ctx.call('echo/1', 'echo', amount);
            return (ctx.state.total += echoed);
          },
          set(ctx, { total }) { ctx.state.total = total; },
              nestJson: (ctx) => ['outer', { toJSON() { ctx.emit('nested', { text: 'inner' }); return 1; } }],
        },
      });
      """);

  @Test
  void keepsHandlersInOrderAfterRingHasWrapped() {
    TestObject waiting = new TestObject(RELEASE, ReloadMode.NEVER);
    waiting.start(HandlerKind.METHOD, "add", "{'amount':1}");
    waiting.start(HandlerKind.METHOD, "add", "{'amount':2}");
    TestObject busy = new TestObject(RELEASE, ReloadMode.NEVER);
    for (int count = 0; count <= HandlerTable.Ring.CAPACITY; count++) {
      busy.run(HandlerKind.METHOD, "add", "{'amount':1}");
    }

    assertThat(waiting.instance.listHandlers())
        .extracting(SuspendedHandler::id)
        .containsExactly(1L, 2L);
    assertThat(TestObject.getResult(waiting.completeOperation(0))).isEqualTo("1");
    assertThat(TestObject.getResult(waiting.completeOperation(0))).isEqualTo("3");
    assertThat(waiting.instance.getHandlerCount()).isZero();
  }

  @Test
  void keepsNestedJsonTextsApart() {
    TestObject object = new TestObject(RELEASE, ReloadMode.NEVER);

    assertThat(object.call("nestJson")).isEqualTo("['outer',1]");
    assertThat(object.host.effects).containsExactly("emit nested {\"text\":\"inner\"}");
  }

  @Test
  void keepsUnwrittenDeltasOfSeveralObjectsApart() {
    List<TestObject> objects =
        Stream.generate(() -> new TestObject(RELEASE, ReloadMode.FROM_DELTAS)).limit(3).toList();
    for (int index = 0; index < objects.size(); index++) {
      byte[] arguments = ("{\"total\":" + (index + 1) + "}").getBytes(UTF_8);
      objects
          .get(index)
          .instance
          .start(
              RELEASE,
              new Invocation(HandlerKind.METHOD, "set", arguments, null, null),
              objects.get(index).host);
    }
    objects.reversed().forEach(object -> object.saveStep(null));

    assertThat(objects)
        .extracting(TestObject::getState)
        .containsExactly("{'total':1}", "{'total':2}", "{'total':3}");
  }
}
