// Every type runs programs of steps that the load generates. Order violations are recorded in state.violations.
import { refuse } from "leasehold";
import { HAS_VOLATILE, RELEASE, STATE_VERSION } from "./release.js";

export function appendToken(ctx, token) {
  const state = ctx.state;
  state.log.push(token);
  let hash = state.hash;
  for (let index = 0; index < token.length; index++) hash = (Math.imul(hash, 31) + token.charCodeAt(index)) | 0;
  state.hash = hash;
  ctx.emit("appended", { count: state.log.length, token });
  if (HAS_VOLATILE) ctx.signal([...new Set([ctx.id, "clock/a"])], "observe", { id: ctx.id, count: state.log.length, hash });
}

export function reportViolation(ctx, text) {
  if (ctx.state.violations.length < 10) ctx.state.violations.push(text);
}

const observeState = (ctx) => ({ id: ctx.id, count: ctx.state.log.length, hash: ctx.state.hash, tickCount: ctx.state.tickCount, release: RELEASE });

/** Numbers a message per receiver. `previous` is the latest number whose first turn at that receiver is never undone. */
export function createEnvelope(ctx, targets, program) {
  const numbers = {};
  for (const target of targets) {
    const sent = (ctx.state.sent[target] ??= { number: 0, reliable: 0 });
    numbers[target] = { number: ++sent.number, previous: sent.reliable };
    if (!program.refuses) sent.reliable = sent.number;
  }
  return { program, numbers };
}

async function callProgram(ctx, { target, program }) {
  let programId;
  try {
    programId = (await ctx.call(target, "run", createEnvelope(ctx, [target], program))).programId;
  } catch (error) {
    programId = error.reason === "planned" ? error.details.programId : `${error.code}: ${error.message}`;
  }
  if (programId !== program.id) reportViolation(ctx, `C14: call ${program.id} to ${target} got the response ${programId}`);
}

async function runProgram(ctx, program) {
  if (ctx.state.migrations.length + 1 !== STATE_VERSION) reportViolation(ctx, `R2: stateVersion ${STATE_VERSION} ran on migrations ${ctx.state.migrations}`);
  for (const step of program.steps) {
    if (step.kind === "append") appendToken(ctx, step.token);
    else if (step.kind === "compute") for (let index = 0; index < step.count; index++) ctx.state.checksum = index;
    else if (step.kind === "pad") ctx.state.padding = Array.from({ length: step.count }, (_, index) => `${program.id}/${index}`.padEnd(1000, "x"));
    else if (step.kind === "send") ctx.send(step.targets.length === 1 ? step.targets[0] : step.targets, "run", createEnvelope(ctx, step.targets, step.program));
    else if (step.kind === "burst") {
      const program = { id: step.id, steps: [], padding: "x".repeat(step.byteCount) };
      for (let index = 0; index < step.count; index++) ctx.send(step.target, "run", createEnvelope(ctx, [step.target], program));
    } else if (step.kind === "call") await callProgram(ctx, step);
    else if (step.kind === "detach") callProgram(ctx, step);
    else if (step.kind === "all") await Promise.all(step.calls.map((call) => callProgram(ctx, call)));
    else if (step.kind === "race") await Promise.race(step.calls.map((call) => callProgram(ctx, call)));
    else if (step.kind === "sleep") {
      const startMs = Date.now();
      await ctx.sleep(step.delayMs);
      if (Date.now() < startMs + step.delayMs) reportViolation(ctx, `C21: the sleep of ${program.id} ended early`);
    } else if (step.kind === "timer") {
      const forbidden = { program: { id: "replaced", steps: [{ kind: "append", token: `replaced-${step.program.id}` }] }, dueMs: 0 };
      ctx.setTimer(step.program.id, 0, "fire", forbidden);
      ctx.setTimer(step.program.id, step.delayMs, "fire", { program: step.program, dueMs: Date.now() + step.delayMs });
      ctx.setTimer("cancelled", 0, "fire", forbidden);
      ctx.cancelTimer("cancelled");
    } else if (step.kind === "query") {
      const minimum = ctx.state.sent[step.target]?.reliable ?? 0;
      const answer = await ctx.call(step.target, "read", { minimum, children: [] });
      if (answer.isOvertaking) reportViolation(ctx, `C15: the query of ${program.id} overtook a message to ${step.target}`);
    } else if (step.kind === "borrow") {
      const box = ctx.state.boxes.pop() ?? { useCount: 0 };
      await callProgram(ctx, step);
      box.useCount++;
      ctx.state.boxes.push(box);
      ctx.state.borrowCount++;
    } else if (step.kind === "pay") {
      await ctx.exchange(() => ({ transfers: [{ currency: "gold", amount: 1, from: ctx.id, to: step.target }], commit() { appendToken(ctx, step.token); } }));
    } else if (step.kind === "atomic") {
      const block = ctx.atomic(() => {
        appendToken(ctx, step.token);
        ctx.send(step.target, "run", createEnvelope(ctx, [step.target], step.program));
        if (!step.refuses) return;
        ctx.balances.mint("gold", 1);
        ctx.state.boxes.pop();
        ctx.setTimer(step.token, 0, "fire", { program: step.program, dueMs: 0 });
        refuse("atomic");
      });
      await block.catch((error) => error.reason === "atomic" || reportViolation(ctx, `A: the block ${step.token} failed with ${error.message}`));
    } else if (step.kind === "transaction") {
      const transaction = ctx.exchange(() => ({
        calls: step.targets.map((object) => ({ object, method: "appendInCall", args: { token: step.token } })),
        commit(ids) {
          appendToken(ctx, step.token);
          if (`${ids}` !== `${step.targets}`) reportViolation(ctx, `T: the calls of ${step.token} returned ${ids}`);
          if (step.refuses) refuse("transaction");
        },
      }));
      await transaction.catch((error) => error.reason === "transaction" || reportViolation(ctx, `T: ${step.token} failed with ${error.message}`));
    } else if (step.kind === "create") {
      const creation = ctx.create(step.target, {}, step.holder ? { holder: step.holder } : {});
      for (const child of step.programs) ctx.send(step.target, "run", createEnvelope(ctx, [step.target], child));
      await creation;
    } else if (step.kind === "lock") {
      const { version, holder } = await ctx.call(step.target, "readVersion", {});
      await ctx.exchange(() => ({ requires: [{ item: step.target, holder, version }] })).then(undefined, () => {});
    }
  }
  if (program.hasCleanup) {
    ctx.state.flags[program.id] = true;
    try {
      await ctx.atomic(() => {
        appendToken(ctx, `undone-${program.id}`);
        refuse("planned", { programId: program.id });
      });
    } finally {
      delete ctx.state.flags[program.id];
    }
  }
  //! keep-changes
  if (program.refuses) refuse("planned", { programId: program.id });
  return { programId: program.id, nonce: Math.random(), ...observeState(ctx) };
}

const migrations = {};
for (let version = 2; version <= STATE_VERSION; version++) migrations[version] = (state) => void state.migrations.push(version);

export const definition = {
  stateVersion: STATE_VERSION,
  migrations,
  init(ctx) {
    ctx.balances.mint("gold", 1_000_000);
    return { log: [], hash: 0, sent: {}, received: {}, violations: [], migrations: Object.keys(migrations).map(Number), flags: {}, boxes: [], borrowCount: 0, tickCount: 0, createdMs: Date.now() };
  },
  methods: {
    run(ctx, { program, numbers }) {
      if (numbers) {
        const { number, previous } = numbers[ctx.id];
        const latest = ctx.state.received[ctx.caller] ?? 0;
        if (number <= latest || previous > latest) reportViolation(ctx, `C15: message ${number} (after ${previous}) of ${ctx.caller} followed ${latest}, program ${program.id}`);
        ctx.state.received[ctx.caller] = Math.max(latest, number);
      }
      return runProgram(ctx, program);
    },
    fire(ctx, { program, dueMs }) {
      if (Date.now() < dueMs) reportViolation(ctx, `C21: timer ${program.id} fired early`);
      return runProgram(ctx, program);
    },
    appendInCall(ctx, { token }) {
      appendToken(ctx, token);
      return ctx.id;
    },
    async createItem(ctx, { item }) {
      await ctx.create(item, {}, { holder: ctx.id });
    },
  },
  views: {
    summary: (ctx) => ({ ...observeState(ctx), tail: ctx.state.log.slice(-3), gold: ctx.balances.get("gold") }),
    containers: (ctx) => ({ log: ctx.state.log, sent: ctx.state.sent, boxes: ctx.state.boxes, flags: ctx.state.flags }),
  },
  queries: {
    readVersion: (ctx) => ({ version: ctx.version, holder: ctx.holder }),
    async read(ctx, { minimum = 0, children }) {
      const isOvertaking = (ctx.state.received[ctx.caller] ?? 0) < minimum;
      const first = observeState(ctx);
      if (children.length === 0) return { isOvertaking, observations: [first] };
      const answers = await Promise.all(children.map((child) => ctx.call(child.target, "read", { minimum: ctx.state.sent[child.target]?.reliable ?? 0, children: child.children })));
      const isMismatched = answers.some((answer, index) => answer.observations[0].id !== children[index].target);
      return { isOvertaking: isOvertaking || isMismatched || answers.some((answer) => answer.isOvertaking), observations: [observeState(ctx), first, ...answers.flatMap((answer) => answer.observations)] };
    },
  },
};

if (HAS_VOLATILE) {
  definition.initVolatile = () => ({ incarnation: `${STATE_VERSION}/${Math.random()}`, recent: [], numbers: {}, seen: {}, violations: [] });
  definition.signals = {
    count({ volatile }, { sender, connectionNumber, number }) {
      const connection = `${sender}/${connectionNumber}`;
      if (number <= (volatile.numbers[connection] ?? 0) && volatile.violations.length < 5) volatile.violations.push(`signal ${number} of ${connection} followed ${volatile.numbers[connection]}`);
      volatile.numbers[connection] = number;
      volatile.recent = [...volatile.recent.slice(-9), `${sender}/${number}`];
    },
    observe({ volatile }, observation) {
      const previous = volatile.seen[observation.id];
      if (observation.count <= previous?.count && volatile.violations.length < 5) volatile.violations.push(`ctx.signal ${observation.count} of ${observation.id} followed ${previous.count}`);
      volatile.seen[observation.id] = observation;
    },
  };
  definition.views.live = (ctx) => ctx.volatile;
}
