// The example game's rules and text commands, without a browser.
import assert from "node:assert/strict";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { createTestWorld } from "@leasehold/client/testing";
import { runCommand } from "../../../../../examples/bulwark/public/commands.js";
import { Track } from "../../../../../examples/bulwark/public/world/track.js";

test("the highest bidder pays only the difference for a higher bid", async (context) => {
  const world = await createTestWorld(fileURLToPath(new URL("../../../../../examples/bulwark", import.meta.url)));
  context.after(() => world.close());
  await world.call("player/ann", "join", { name: "Ann" });
  for (const amount of [50, 51]) await world.call("player/ann", "bid", { item: "item/amulet-1", amount });
  assert.equal((await world.call("player/ann", "getBudget")).result, 49);
});

test("healers pass on exactly the health that is missing", async (context) => {
  const world = await createTestWorld(fileURLToPath(new URL("../../../../../examples/bulwark", import.meta.url)));
  context.after(() => world.close());
  const players = ["player/ann", "player/bob", "player/cy", "player/di"];
  for (const id of players) {
    await world.call(id, "beginSession");
    await world.call(id, "join", { name: id });
  }
  await world.call("player/di", "takeHit", { damage: 15 });

  const outcomes = await Promise.allSettled(
    players.slice(0, 3).map((id) => world.call(id, "heal", { target: "player/di" })),
  );

  const amounts = outcomes.map((outcome) => outcome.value?.result.amount ?? outcome.reason.reason);
  assert.deepEqual(amounts.toSorted(), [10, 5, "not_wounded"]);
  const healths = await Promise.all(players.map(async (id) => (await world.inspect(id)).state.health));
  assert.deepEqual(healths.toSorted(), [100, 100, 90, 95]);
});

test("a room saves steered positions, and shows a player once while it changes rooms", async (context) => {
  const world = await createTestWorld(fileURLToPath(new URL("../../../../../examples/bulwark", import.meta.url)));
  context.after(() => world.close());
  for (const id of ["player/ann", "player/bob"]) {
    await world.call(id, "beginSession");
    await world.call(id, "join", { name: id });
  }
  await world.advanceTime(200);
  const ann = { player: "player/ann" };
  let lossCount = 0;
  const onChange = (entities) => (lossCount += Number(!entities["player/ann"]));
  const bobSees = await world.watch("room/square", "nearby", {}, { player: "player/bob", onChange });
  const annSees = await world.watch("room/square", "nearby", {}, ann);

  await world.signal("room/square", "steer", { x: 23, z: 12.5, heading: 1 }, ann);
  for (const x of [27, "1", null]) await world.signal("room/square", "steer", { x, z: 1, heading: 0 }, ann);
  await world.signal("room/smithy", "steer", { x: 30, z: 1, heading: 0 }, ann);
  await world.advanceTime(4000);
  assert.deepEqual(bobSees.value["player/ann"].position, { x: 23, y: 0, z: 12.5, heading: 1 });
  const { occupants } = (await world.call("room/square", "describe")).result;
  const saved = occupants.find(({ id }) => id === "player/ann");
  assert.deepEqual([saved.x, saved.y], [11, 5.75]);

  await world.call("player/ann", "take", { item: "item/sword-1" });
  await world.call("player/ann", "go", { direction: "east" });
  await world.advanceTime(1000);
  assert.equal(annSees.objectId, "room/smithy");
  assert.equal(bobSees.value["player/ann"].position.x, 25);
  assert.equal(bobSees.value["player/ann"].weapon, "sword");
  assert.equal(bobSees.value["item/sword-1"], undefined);
  assert.equal(lossCount, 0);
});

test("a track moves evenly between frames, and begins to move one frame before a change", () => {
  const track = new Track();
  for (const [timeMs, x] of [
    [0, 0],
    [1000, 1],
    [1100, 2],
  ])
    track.addSample(timeMs, { x, z: 0, heading: 0 });
  assert.deepEqual(
    [-5, 900, 950, 1025, 2000].map((timeMs) => track.getPosition(timeMs).x),
    [0, 0, 0.5, 1.25, 2],
  );
});

test("a command with a surplus word sends no call", async () => {
  const session = { status: { items: ["item/helmet-1"] }, callPlayer: () => assert.fail("a call was sent") };
  await assert.rejects(runCommand(session, "list helmet 1 000"), /Try: list ITEM GOLD/);
});

test("inventory shows the current health", async () => {
  const session = { status: { health: 7, gold: 0, items: [] }, refreshState: async () => (session.status.health = 22) };
  assert.match(await runCommand(session, "inventory"), /22/);
});
