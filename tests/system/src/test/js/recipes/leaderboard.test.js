import { assert, testWorld } from "./setup.js";

testWorld("a new score replaces the old one", [], async (world) => {
  for (const [hero, score] of [
    ["hero/ann", 9],
    ["hero/bob", 20],
    ["hero/ann", 100],
  ]) {
    await world.call("leaderboard/kills", "setScore", { hero, score });
  }
  const { result } = await world.call("leaderboard/kills", "listTop");
  assert.deepEqual(result, [
    { hero: "hero/ann", score: 100 },
    { hero: "hero/bob", score: 20 },
  ]);
});
