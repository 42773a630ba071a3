import { test } from "node:test";
import { createTestWorld } from "@leasehold/client/testing";
export { default as assert } from "node:assert/strict";

export function testWorld(name, objects, runTest) {
  test(name, async (context) => {
    const world = await createTestWorld(new URL("..", import.meta.url), { failoverAtEveryAwait: true });
    context.after(() => world.close());
    await world.importObjects(objects.map((object) => ({ state: {}, ...object })));
    await runTest(world);
  });
}
