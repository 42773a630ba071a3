import { assert, testWorld } from "./setup.js";

testWorld("the index follows the property", [], async (world) => {
  for (const [npc, faction] of [
    ["npc/1", "red"],
    ["npc/2", "red"],
    ["npc/1", "blue"],
  ]) {
    await world.call(npc, "joinFaction", { faction });
  }
  assert.deepEqual((await world.call("npc/2", "listAllies")).result, ["npc/2"]);
  await world.call("npc/1", "disbandFactions");
  await world.waitUntilIdle();
  assert.deepEqual((await world.find("npc", "byFaction")).objects, []);
});
