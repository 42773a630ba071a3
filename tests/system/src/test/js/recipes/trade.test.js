import { assert, testWorld } from "./setup.js";

const createSide = (from, to) => ({ from, to, items: [], gold: 0, hasAccepted: false });
const objects = [
  { id: "hero/ann" },
  { id: "hero/bob", balances: { gold: 50 } },
  { id: "stack/1", state: { kind: "arrow", count: 100 }, holder: "hero/ann" },
  {
    id: "trade/1",
    state: { revision: 0, sides: [createSide("hero/ann", "hero/bob"), createSide("hero/bob", "hero/ann")] },
  },
];
testWorld("a buyer gets the stack that was shown", objects, async (world) => {
  const callTrade = async (player, method, args) => (await world.call("trade/1", method, args, { player })).result;
  const offerArrows = async () => {
    const description = (await world.call("stack/1", "describe")).result;
    // A seller could reach a future version after a split, so the window must ignore it.
    const items = [{ item: "stack/1", version: description.version + 15 }];
    const revision = await callTrade("hero/ann", "offer", { items, gold: 0 });
    assert.deepEqual((await callTrade("hero/bob", "describe")).sides[0].items, [{ ...description, item: "stack/1" }]);
    await callTrade("hero/ann", "accept", { revision });
    return { revision };
  };
  await callTrade("hero/bob", "offer", { items: [], gold: 20 });
  const shownOffer = await offerArrows();
  await world.call("stack/1", "split", { count: 99 }, { player: "hero/ann" });
  await assert.rejects(callTrade("hero/bob", "accept", shownOffer), { reason: "version_changed" });

  assert.equal(await callTrade("hero/bob", "accept", await offerArrows()), "traded");
  const { inventory, balances } = await world.inspect("hero/bob");
  assert.deepEqual([inventory, balances], [["stack/1"], { gold: 30 }]);
});
