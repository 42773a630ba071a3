// Each handler changes something in a later turn and then fails. It must be refused, or fail a script test, and never pass silently.
import fs from "node:fs";
import os from "node:os";
import { createTestWorld } from "../../clients/typescript/src/testing/index.js";

const WAIT = "await ctx.sleep(1);";
const WRITE = "ctx.state.level++;";
const HIDDEN_ERROR = "ctx.state.absent.member;";
const REJECTED_CALL = `ctx.call("box/other", "decline")`;
const BODIES = {
  plain: `${WAIT} ${WRITE} refuse("no");`,
  alias: `const { state } = ctx; ${WAIT} state.level++; refuse("no");`,
  heldContainer: `const list = ctx.state.list; ${WAIT} list.push(1); refuse("no");`,
  objectAssign: `${WAIT} Object.assign(ctx.state, { level: 1 }); refuse("no");`,
  forEach: `${WAIT} [1].forEach(() => ${WRITE.slice(0, -1)}); refuse("no");`,
  helperWrites: `${WAIT} raiseLevel(ctx.state); refuse("no");`,
  helperRefuses: `${WAIT} ${WRITE} requireTrue(false);`,
  helperWaits: `await pause(ctx); ${WRITE} refuse("no");`,
  loop: `${WAIT} for (const price of [0, 1]) { requireTrue(price === 0); ${WRITE} }`,
  thenCallback: `await ctx.sleep(1).then(() => { ${WRITE} refuse("no"); });`,
  thenChain: `await ctx.sleep(1).then(() => ${WRITE.slice(0, -1)}).then(() => refuse("no"));`,
  mapAll: `await Promise.all([1].map(async () => { ${WAIT} ${WRITE} refuse("no"); }));`,
  burn: `${WAIT} ${WRITE} ctx.balances.burn("gold", 5);`,
  destructuredBurn: `const { burn } = ctx.balances; ${WAIT} ${WRITE} burn("gold", 5);`,
  mint: `${WAIT} ctx.balances.mint("gold", 1); refuse("no");`,
  rejectedPromise: `${WAIT} ${WRITE} return Promise.reject(new Error("no"));`,
  rethrowAfterCatch: `let failure; try { await ${REJECTED_CALL}; } catch (error) { failure = error; } ${WRITE} throw failure;`,
  typeError: `${WAIT} ${WRITE} ${HIDDEN_ERROR}`,
  typeErrorAfterExchange: `await ctx.exchange(() => ({})); ${WRITE} ${HIDDEN_ERROR}`,
  typeErrorAfterAtomic: `await ctx.atomic(() => {}); ${WRITE} ${HIDDEN_ERROR}`,
  typeErrorAfterFallback: `const price = await ${REJECTED_CALL}.catch(() => null); ${WRITE} price.amount;`,
  typeErrorAfterAllSettled: `const [result] = await Promise.allSettled([${REJECTED_CALL}]); ${WRITE} result.value.amount;`,
  typeErrorAfterTry: `let price; try { price = await ${REJECTED_CALL}; } catch {} ${WRITE} price.amount;`,
  classAfterFallback: `await ${REJECTED_CALL}.catch(() => null); ${WRITE} new Rules().check();`,
  classMethod: `${WAIT} ${WRITE} new Rules().check();`,
  computedCall: `${WAIT} ${WRITE} ({ check: () => requireTrue(false) })[ctx.state.rule]();`,
  invalidResult: `${WAIT} ${WRITE} return NaN;`,
  invalidArgument: `${WAIT} ${WRITE} ctx.send("no id", "decline");`,
  errorInFinally: `try { ${WAIT} ${WRITE} } finally { ${HIDDEN_ERROR} }`,
  rejectionAlreadyReceived: `const early = ${REJECTED_CALL}; early.catch(() => {}); await ctx.sleep(1000); ${WRITE} await early;`,
};

let silentCount = 0;
for (const [name, body] of Object.entries(BODIES)) {
  const directory = fs.mkdtempSync(`${os.tmpdir()}/kept-changes-`);
  fs.mkdirSync(`${directory}/scripts`);
  fs.writeFileSync(`${directory}/scripts/box.js`, `import { defineObject, refuse } from "leasehold";
const raiseLevel = (state) => state.level++;
const requireTrue = (condition) => condition || refuse("no");
const pause = (ctx) => ctx.sleep(1);
class Rules { check() { refuse("no"); } }
export default defineObject({
  init: () => ({ level: 0, list: [], rule: "check" }),
  methods: { decline: () => refuse("callee"), async run(ctx) { ${body} } },
});`);
  const errors = [];
  const outcome = await createTestWorld(directory, { onLog() {}, onError: (error) => errors.push(error) }).then(
    async (world) => {
      await world.call("box/a", "run").catch(() => {});
      await world.waitUntilIdle();
      const { state, balances } = await world.inspect("box/a");
      await world.close();
      const isKept = state.level > 0 || state.list.length > 0 || balances.gold > 0;
      return !isKept ? "undone" : errors.length > 0 ? "reported" : "SILENT";
    },
    (error) => (/keep-changes/.test(error.message) ? "refused" : error.message),
  );
  silentCount += outcome === "SILENT" ? 1 : 0;
  console.log(`${outcome.padEnd(8)} ${name}`);
  fs.rmSync(directory, { recursive: true });
}
process.exit(silentCount > 0 ? 1 : 0);
