import { assert, testWorld } from "./setup.js";

const ores = [1, 2, 3].map((key) => ({ id: `ore/${key}`, holder: "hero/ann" }));
testWorld("three ores give one sword", [{ id: "hero/ann" }, ...ores], async (world) => {
  const outcomes = await Promise.allSettled([1, 2].map(() => world.call("hero/ann", "craftSword")));
  const swords = outcomes.flatMap((outcome) => outcome.value?.result ?? []);
  assert.equal(swords.length, 1);
  assert.deepEqual((await world.inspect("hero/ann")).inventory, ["ore/3", ...swords]);
});
