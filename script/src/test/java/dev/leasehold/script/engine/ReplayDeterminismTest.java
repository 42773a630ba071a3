package dev.leasehold.script.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.script.LoadedRelease;
import org.junit.jupiter.api.Test;

/** A step's delta must not depend on what its context has run before. */
class ReplayDeterminismTest {
  private static final String SOURCE =
      """
      export default defineObject({
        init: () => ({ count: 0, target: { health: 1 }, records: Array.from({ length: 17000 }, (_, i) => ({ count: 0, ['k' + i]: 0 })) }),
        methods: {
          fillShapeCache: ({ state }) => state.records.filter((record) => record.count > 0),
          pushThroughProxy: () => new Proxy([], {}).push(1),
          async changeList(ctx) {
            ctx.state.list = [5, 3, 8, 1, 9, 2];
            await ctx.call('echo/1', 'echo');
            const { list } = ctx.state;
            const calls = [['splice', 1, 1], ['unshift', 4], ['shift'], ['push', 7], ['sort'], ['reverse'], ['pop'], ['copyWithin', 0, 3], ['fill', 0, 4]];
            for (const [name, ...args] of calls) list[name](...args);
            await ctx.call('echo/1', 'echo');
            return list;
          },
          async addKey(ctx) {
            ctx.state.target.armor = 1;
            ctx.state.count++;
            return await ctx.call('echo/1', 'echo', 'resumed');
          },
        },
      });
      """;

  @Test
  void replaysStepFromContextWithFullShapeCacheInNewContext() {
    LoadedRelease release = TestObject.compile(SOURCE);
    TestObject object = new TestObject(release, ReloadMode.NEVER);
    object.call("fillShapeCache");
    object.start("addKey");

    object.reload();
    object.host.releases.put(release.getRelease().number(), TestObject.compile(SOURCE));

    assertThat(TestObject.getResult(object.completeOperation(0))).isEqualTo("'resumed'");
  }

  @Test
  void replaysArrayMethodsFromContextWithoutFastPathsInNewContext() {
    LoadedRelease release = TestObject.compile(SOURCE);
    TestObject object = new TestObject(release, ReloadMode.NEVER);
    object.call("pushThroughProxy");
    assertThat(
            ((GraalRelease) release)
                .realm
                .context
                .getArrayPrototypeNoElementsAssumption()
                .isValid())
        .isFalse();
    object.start("changeList");
    object.completeOperation(0);

    object.reload();
    object.host.releases.put(release.getRelease().number(), TestObject.compile(SOURCE));

    assertThat(TestObject.getResult(object.completeOperation(0))).isEqualTo("[5,2,7,5,0]");
  }

  @Test
  void loadsLoggedContainersAfterReplayHasCreatedOthers() {
    String source =
        "export default defineObject({ methods: { run: (ctx) => ctx.call('echo/1', 'echo', (ctx.state.value = %s)) } });";
    LoadedRelease release = TestObject.compile(source.formatted("{ list: [] }"));
    TestObject object = new TestObject(release, ReloadMode.FROM_DELTAS);
    object.start("run");
    object.host.releases.put(
        release.getRelease().number(), TestObject.compile(source.formatted("[{}]")));
    assertThat(object.completeOperation(0).failure().message()).contains("when it was replayed");
    assertThat(object.getState()).isEqualTo("{'value':{'list':[]}}");
  }
}
