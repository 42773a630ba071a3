import { assert, testWorld } from "./setup.js";

testWorld("a quest pays once, or expires", [{ id: "hero/ann" }], async (world) => {
  for (const quest of ["quest/ann-rats", "quest/ann-wolves"]) await world.call(quest, "start", { hero: "hero/ann" });
  await Promise.all([1, 2, 3, 4].map(() => world.call("quest/ann-rats", "recordKill")));
  await world.advanceTime(86_400_000);
  assert.deepEqual((await world.inspect("hero/ann")).balances, { gold: 25 });
  assert.equal((await world.inspect("quest/ann-rats")).state.status, "completed");
  assert.equal((await world.inspect("quest/ann-wolves")).state.status, "expired");
});

testWorld("a refused reward is paid later", [], async (world) => {
  await world.call("quest/bob-rats", "start", { hero: "hero/bob" });
  await Promise.all([1, 2, 3].map(() => world.call("quest/bob-rats", "recordKill")));
  await world.advanceTime(1000);
  await world.importObjects([{ id: "hero/bob", state: {} }]);
  await world.advanceTime(120_000);
  assert.deepEqual((await world.inspect("hero/bob")).balances, { gold: 25 });
  assert.deepEqual((await world.inspect("quest/bob-rats")).timers, []);
});
