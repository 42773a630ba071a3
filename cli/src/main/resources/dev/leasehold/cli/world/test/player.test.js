// Runs the scripts on the real engine with a virtual clock: npm install && npm test
import assert from "node:assert/strict";
import { test } from "node:test";
import { createTestWorld } from "@leasehold/client/testing";

test("digging earns gold, and the mine regains its ore", async (context) => {
  const world = await createTestWorld(new URL("..", import.meta.url));
  context.after(() => world.close());

  const { result } = await world.call("player/ann", "dig");
  assert.deepEqual(result, { gold: 10 });
  assert.equal((await world.inspect("mine/north")).state.ore, 4);

  await world.advanceTime(2000);
  assert.equal((await world.inspect("mine/north")).state.ore, 5);
});
