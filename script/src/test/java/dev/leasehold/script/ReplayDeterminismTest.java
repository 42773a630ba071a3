package dev.leasehold.script;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A step's delta must not depend on what its context has run before. */
class ReplayDeterminismTest {
  private static final String SOURCE =
      """
      export default defineObject({
        init: () => ({ count: 0, target: { health: 1 }, records: Array.from({ length: 17000 }, (_, i) => ({ count: 0, ['k' + i]: 0 })) }),
        methods: {
          fillShapeCache: ({ state }) => state.records.filter((record) => record.count > 0),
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
}
