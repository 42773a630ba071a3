// Runs the programs of ConservationFuzzer as plain JavaScript, which undoes nothing. Each input line is the body of a
// method in base64. Each output line has the gold that the method has created, whether it has succeeded, whether any code
// has refused, and its accounts.
/* global require, process, Buffer, setImmediate, INITIAL_BALANCE, createState, sumGold, listAccounts */

let hasRefused = false;

/** @param {string} reason */
function refuse(reason) {
  hasRefused = true;
  throw new Error(reason);
}

/** @param {string} body */
async function runProgram(body) {
  let balance = INITIAL_BALANCE;
  let bankBalance = 0;
  const operations = [];
  const wait = () => new Promise((resolve) => operations.push(resolve));
  const send = (id, method, { amount = 0 } = {}) => (bankBalance += amount);
  const ctx = {
    state: createState(),
    balances: {
      get: () => balance,
      mint: (currency, amount) => (balance += amount),
      burn: (currency, amount) => (balance -= amount),
    },
    send,
    sleep: wait,
    call(id, method, args) {
      send(id, method, args);
      return wait().then(() => (method === "refuse" ? refuse("callee") : (args ?? {})));
    },
  };
  let hasSucceeded = false;
  hasRefused = false;
  eval(`async (ctx) => { ${body} }`)(ctx).then(() => (hasSucceeded = true));
  for (await new Promise(setImmediate); operations.length > 0; await new Promise(setImmediate)) operations.shift()();
  return [sumGold(ctx) + bankBalance, hasSucceeded, hasRefused, JSON.stringify(listAccounts(ctx))].join(" ");
}

async function serveRequests() {
  for await (const line of require("node:readline").createInterface({ input: process.stdin })) {
    console.log(String(await runProgram(String(Buffer.from(line, "base64")))));
  }
}

process.on("unhandledRejection", () => {});
serveRequests();
