import { assert, testWorld } from "./setup.js";

const guild = { id: "guild/1", state: { budget: 50 }, balances: { gold: 999 } };
const members = [1, 2, 3].map((key) => ({ id: `member/${key}`, state: { guild: guild.id, allowance: 30 } }));
testWorld("racing withdrawals keep the budget", [guild, ...members], async (world) => {
  await Promise.allSettled(members.map(({ id }) => world.call(guild.id, "withdraw", { amount: 20 }, { player: id })));
  const results = await Promise.all(members.map(({ id }) => world.inspect(id)));
  assert.deepEqual(results.map(({ state }) => state.allowance).sort(), [10, 10, 30]);
  assert.equal((await world.inspect(guild.id)).balances.gold, 959);
});
