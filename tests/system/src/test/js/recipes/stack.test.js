import { assert, testWorld } from "./setup.js";

const arrows = { id: "stack/1", state: { kind: "arrow", count: 100 }, holder: "hero/ann" };
testWorld("splitting and merging keep the total", [{ id: "hero/ann" }, arrows], async (world) => {
  await assert.rejects(world.call("stack/1", "split", { count: 1 }, { player: "hero/bob" }), { reason: "not_yours" });
  const { result: item } = await world.call("stack/1", "split", { count: 30 }, { player: "hero/ann" });
  assert.equal((await world.inspect("stack/1")).state.count, 70);
  await world.call(item, "merge", { item: "stack/1" }, { player: "hero/ann" });
  assert.equal((await world.inspect(item)).state.count, 100);
  assert.deepEqual((await world.inspect("hero/ann")).inventory, [item]);
});
