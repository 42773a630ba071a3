// The example game's rules and text commands, without a browser.
import assert from "node:assert/strict";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { createTestWorld } from "@leasehold/client/testing";
import { runCommand } from "../../../../../examples/bulwark/public/commands.js";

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

test("a command with a surplus word sends no call", async () => {
  const session = { status: { items: ["item/helmet-1"] }, callPlayer: () => assert.fail("a call was sent") };
  await assert.rejects(runCommand(session, "list helmet 1 000"), /Try: list ITEM GOLD/);
});

test("inventory shows the current health", async () => {
  const session = { status: { health: 7, gold: 0, items: [] }, refreshState: async () => (session.status.health = 22) };
  assert.match(await runCommand(session, "inventory"), /22/);
});
