// Generates programs and requests, and records every attempt and event.
import http from "node:http";
import https from "node:https";
import { LeaseholdClient } from "../../clients/typescript/src/index.js";
import { createUuidV7, sleep } from "./cluster.mjs";

export function createRandom(seed) {
  let state = seed | 0;
  const drawFraction = () => {
    state = (state + 0x6d2b79f5) | 0;
    let value = Math.imul(state ^ (state >>> 15), 1 | state);
    value = (value + Math.imul(value ^ (value >>> 7), 61 | value)) ^ value;
    return ((value ^ (value >>> 14)) >>> 0) / 2 ** 32;
  };
  const drawInteger = (bound) => Math.floor(drawFraction() * bound);
  const drawWeighted = (weights) => {
    let remaining = drawFraction() * Object.values(weights).reduce((sum, weight) => sum + weight);
    return Object.keys(weights).find((key) => (remaining -= weights[key]) < 0);
  };
  return { drawInteger, drawWeighted, drawBoolean: (probability) => drawFraction() < probability, drawElement: (elements) => elements[drawInteger(elements.length)] };
}

export const extendHash = (hash, token) => [...token].reduce((sum, character) => (Math.imul(sum, 31) + character.charCodeAt(0)) | 0, hash);

export const isSavedOutcome = ({ status, body }) => status === 200 || (["refused", "script_error", "call_id_conflict"].includes(body.code) && !body.retrySafe);

export class Workload {
  record = { writes: [], reads: [], inspections: [], conflicts: [], subscriptions: [], deployments: [], faults: [], moves: [], resizes: [], watches: [], objectIds: [], finalObjects: {} };
  clocks = ["clock/a", "clock/b", "clock/c", "clock/d"];
  targets = [];
  items = [];
  pending = new Set();
  lastId = 0;
  isStopped = false;

  constructor(cluster, seed, { bursts: hasBursts, keys: hasPartitionKeys, large: hasLargeStates, overload: hasOverload, volatile: hasVolatile = false, "upgrade-from": earlierLauncher }) {
    Object.assign(this, { cluster, hasBursts, hasPartitionKeys, hasLargeStates, hasOverload, isUpgrade: Boolean(earlierLauncher), random: createRandom(seed) });
    this.record.objectIds.push(...this.clocks);
    Object.assign(this.record, { hasVolatile, volatileWatches: [] });
  }

  /** Replaces the target objects, so that the earlier ones go idle with pending timers. */
  async startGeneration(number) {
    const cells = Array.from({ length: 10 }, (_, index) => `cell/${this.hasPartitionKeys ? `{district${index % 3}}` : ""}${number}-${index}`);
    const items = [0, 1, 2].map((index) => `item/${number}-${index}`);
    this.record.objectIds.push(...cells, ...items);
    await Promise.all(cells.map((id) => this.cluster.callUntilSuccess(id, "run", { program: { id: "create", steps: [] } })));
    await Promise.all(items.map((item, index) => this.cluster.callUntilSuccess(cells[index], "createItem", { item })));
    await Promise.all(this.clocks.map((id, index) => this.cluster.callUntilSuccess(id, "setPeer", { peer: cells[index] })));
    this.targets = [...cells, ...items, ...this.clocks];
    this.items = items;
    for (const id of cells.slice(0, 2)) this.subscribeToObject(id);
    if (!this.isUpgrade) for (const id of [...cells.slice(0, 3), items[0], this.clocks[number % 4]]) for (const view of ["summary", "containers"]) this.watchView(id, view);
    if (this.record.hasVolatile) for (const id of [cells[0], cells[5], this.clocks[number % 4]]) this.sendSignals(id);
  }

  /** Sends numbered signals, and records which incarnation of the volatile state has shown each. */
  async sendSignals(objectId) {
    const urls = this.cluster.listUrls();
    // Order holds within one connection. Signals that wait for a connection belong to the next one.
    let [connectionNumber, wasConnected] = [0, false];
    const onStatus = ({ connected }) => ([connectionNumber, wasConnected] = [connectionNumber + (wasConnected ? 1 : 0), connected]);
    const client = new LeaseholdClient({ urls, token: this.cluster.token, timeoutMs: 120_000, onStatus, onSignalError() {} });
    const sender = this.createId();
    const watch = { objectId, sender, incarnations: [], incarnationsBySignal: {}, observations: {}, violations: [], sentCount: 0 };
    this.record.volatileWatches.push(watch);
    const onChange = ({ incarnation, recent, numbers, seen, violations }) => {
      if (watch.incarnations.at(-1)?.incarnation !== incarnation) watch.incarnations.push({ incarnation, time: new Date().toISOString() });
      for (const signal of recent) watch.incarnationsBySignal[signal] = [...new Set([...(watch.incarnationsBySignal[signal] ?? []), incarnation])];
      for (const observation of Object.values(seen)) watch.observations[JSON.stringify(observation)] ??= performance.now();
      Object.assign(watch, { violations: [...new Set([...watch.violations, ...violations])], shownNumber: numbers[`${sender}/${connectionNumber}`] });
    };
    const onError = (error) => (watch.error = `${error.code}: ${error.message}`);
    client.watch(objectId, "live", {}, { onChange, onError }).catch(onError);
    for (; !this.isStopped; await sleep(50)) client.signal(objectId, "count", { sender, connectionNumber, number: ++watch.sentCount });
  }

  /** Records the version and log of each value, and keeps the latest value whole. */
  watchView(objectId, view) {
    const urls = this.cluster.listUrls();
    const client = new LeaseholdClient({ urls, token: this.cluster.token, timeoutMs: 120_000 });
    const watch = { objectId, view, startMs: performance.now(), updates: [] };
    this.record.watches.push(watch);
    const onChange = (value, patch, version) => {
      const { count = value.log.length, hash = value.log.reduce(extendHash, 0), tickCount } = value;
      watch.updates.push({ version, count, hash, tickCount, isSnapshot: !patch, endMs: performance.now() });
      watch.value = value;
    };
    const onError = (error) => (watch.error = `${error.code}: ${error.message}`);
    client.watch(objectId, view, {}, { onChange, onError }).catch(onError);
  }

  createId() {
    return (++this.lastId).toString(36);
  }

  generateProgram(self, depth, mayRefuse) {
    const { drawInteger, drawBoolean, drawElement, drawWeighted } = this.random;
    const program = { id: this.createId(), steps: [{ kind: "append", token: this.createId() }] };
    // Half of the time, the executors get more work than they can do.
    if (this.hasOverload && Date.now() % 30_000 < 15_000) program.steps.push({ kind: "compute", count: drawElement([0, 100_000, 600_000]) });
    if (mayRefuse && drawBoolean(0.12)) Object.assign(program, { refuses: true, hasCleanup: !this.isUpgrade && drawBoolean(0.15) });
    // The versions differ in what a later turn's refusal undoes.
    if (program.refuses && this.isUpgrade) return program;
    const generateCall = () => {
      const target = drawElement(this.targets);
      return { target, program: this.generateProgram(target, depth - 1, true) };
    };
    // The effects of these steps would be lost if the first turn were undone.
    const unrefusedWeight = program.refuses ? 0 : 1;
    for (let count = depth === 0 ? 0 : 1 + drawInteger(3); count > 0; count--) {
      const kind = drawWeighted({ append: 2, send: 6, multicast: 1, call: 5, detach: unrefusedWeight, all: 1, race: unrefusedWeight, sleep: 0.7, timer: 1, query: 1, borrow: unrefusedWeight, pay: 0.7, create: 0.3, lock: 0.7, atomic: this.isUpgrade ? 0 : 2, transaction: this.isUpgrade ? 0 : 2, pad: this.hasLargeStates ? 0.3 : 0.1, burst: this.hasBursts ? 0.04 : 0 });
      const target = drawElement(this.targets);
      if (kind === "append") program.steps.push({ kind, token: this.createId() });
      else if (kind === "pad") program.steps.push({ kind, count: drawElement(this.hasLargeStates ? [0, 150, 1000, 3000] : [0, 0, 0, 2, 150]) });
      else if (kind === "burst") program.steps.push({ kind, id: this.createId(), target, ...drawElement([{ count: 1500, byteCount: 0 }, { count: 30, byteCount: 100_000 }]) });
      else if (kind === "send") for (let repeat = 1 + drawInteger(2); repeat > 0; repeat--) program.steps.push({ kind, targets: [target], program: this.generateProgram(target, repeat === 1 ? depth - 1 : 0, false) });
      else if (kind === "multicast") program.steps.push({ kind: "send", targets: [...new Set([target, drawElement(this.targets), drawElement(this.targets)])], program: this.generateProgram(null, 0, false) });
      else if (kind === "all" || kind === "race") program.steps.push({ kind, calls: [generateCall(), generateCall()] });
      else if (kind === "sleep") program.steps.push({ kind, delayMs: drawElement([0, 5, 100, 1500]) });
      else if (kind === "timer") program.steps.push({ kind, delayMs: Math.max(0, Math.min(this.endMs - Date.now(), drawElement([0, 20, 1000, 8000, 70_000]))), program: this.generateProgram(self, depth - 1, false) });
      else if (kind === "atomic") program.steps.push({ kind, target, token: this.createId(), refuses: drawBoolean(0.4), program: this.generateProgram(target, 0, false) });
      else if (kind === "transaction") program.steps.push({ kind, targets: [...new Set([target, drawElement(this.targets)])].filter((id) => id !== self), token: this.createId(), refuses: drawBoolean(0.2) });
      else if (kind === "query") program.steps.push({ kind, target });
      else if (kind === "lock") program.steps.push({ kind, target: drawElement(this.items) });
      else if (kind === "pay") target !== self && program.steps.push({ kind, target, token: this.createId() });
      else if (kind === "create") {
        const item = `item/new-${this.createId()}`;
        this.record.objectIds.push(item);
        program.steps.push({ kind, target: item, holder: drawBoolean(0.7) ? target : null, programs: [0, depth - 1].map((childDepth) => this.generateProgram(item, childDepth, false)) });
      } else program.steps.push({ kind, ...generateCall() });
    }
    if (depth > 0) program.steps.push({ kind: "append", token: this.createId() });
    return program;
  }

  async sendAttempt(write, timeoutMs) {
    const worker = this.random.drawElement(this.cluster.endpoints);
    const callId = write.isUuid && this.random.drawBoolean(0.1) ? `"${write.callId.toUpperCase()}"` : write.callId;
    const attempt = { worker: worker.name, startMs: performance.now(), status: 0, body: { code: "pending" } };
    write.attempts.push(attempt);
    return Object.assign(attempt, await this.cluster.callMethod(write.objectId, "run", { program: write.program }, { worker, callId, timeoutMs }), { endMs: performance.now() });
  }

  async runWrite() {
    const { drawInteger, drawBoolean, drawElement } = this.random;
    const objectId = drawElement(this.targets);
    const program = this.generateProgram(objectId, drawElement([0, 0, 1, 1, 2]), true);
    const isUuid = drawBoolean(0.8);
    const write = { objectId, program, isUuid, callId: isUuid ? createUuidV7(Date.now() + drawElement([0, 0, 0, 60_000])) : `order-${program.id}`, attempts: [] };
    this.record.writes.push(write);
    if (drawBoolean(0.3)) return this.sendAttempt(write, drawElement([1, 10, 50, 300, 1500, 10_000]));
    const duplicate = drawBoolean(0.2) ? this.sendAttempt(write, 10_000) : null;
    for (const deadlineMs = Date.now() + 150_000; !isSavedOutcome(await this.sendAttempt(write, drawElement([200, 3000, 10_000]))); await sleep(200 + drawInteger(1500))) {
      if (Date.now() > deadlineMs) return void (write.isStuck = true);
    }
    await duplicate;
  }

  async retryOldWrite() {
    const write = this.random.drawElement(this.record.writes.slice(-3000));
    if (!write?.attempts.some(isSavedOutcome) || performance.now() - write.attempts[0].startMs > 480_000) return;
    if (this.random.drawBoolean(0.7)) return this.sendAttempt(write, 5000);
    const program = { id: "conflict", steps: [{ kind: "append", token: "conflict" }] };
    const response = await this.cluster.callMethod(write.objectId, "run", { program }, { worker: this.random.drawElement(this.cluster.endpoints), callId: write.callId });
    this.record.conflicts.push({ callId: write.callId, ...response });
  }

  async runRead() {
    const { drawInteger, drawElement } = this.random;
    const generateChildren = (depth) => Array.from({ length: depth === 0 ? 0 : drawInteger(3) }, () => ({ target: drawElement(this.targets), children: generateChildren(depth - 1) }));
    const read = { objectId: drawElement(this.targets), children: generateChildren(drawInteger(3)), startMs: performance.now() };
    const response = await this.cluster.callMethod(read.objectId, "read", { children: read.children }, { worker: drawElement(this.cluster.endpoints), timeoutMs: drawElement([20, 10_000, 10_000, 10_000]) });
    this.record.reads.push({ ...read, ...response, endMs: performance.now() });
  }

  async runInspection() {
    const startMs = performance.now();
    const { status, body } = await this.cluster.sendRequest(this.random.drawElement(this.cluster.endpoints), "GET", `/v1/objects/${this.random.drawElement(this.targets)}`);
    if (status !== 200) return;
    const { id, version, epoch, worker, tickNumber, state } = body;
    this.record.inspections.push({ id, version, epoch, worker, tickNumber, count: state.log.length, hash: state.hash, tickCount: state.tickCount, startMs, endMs: performance.now() });
  }

  async subscribeToObject(objectId) {
    const subscription = { objectId, position: 0, blocks: [] };
    this.record.subscriptions.push(subscription);
    for (; !this.isStopped; await sleep(300)) {
      await new Promise((resolve) => {
        const headers = { Authorization: `Bearer ${this.cluster.token}`, "Last-Event-ID": subscription.position };
        const options = { host: "127.0.0.1", port: this.random.drawElement(this.cluster.endpoints).port, path: encodeURI(`/v1/objects/${objectId}/events`), headers, signal: AbortSignal.timeout(2000 + this.random.drawInteger(15_000)) };
        (this.cluster.hasTls ? https : http).get(options, (response) => {
          let rest = "";
          response.setEncoding("utf8").on("error", resolve).on("close", resolve).on("data", (chunk) => {
            const blocks = (rest + chunk).split("\n\n");
            rest = blocks.pop();
            for (const block of response.statusCode === 200 ? blocks : []) {
              const [, id, name, data] = /^id: (\d+)(?:\nevent: (.*)\ndata: (.*))?$/s.exec(block) ?? [];
              if (id === undefined) continue;
              subscription.blocks.push({ id: Number(id), name, data: data && JSON.parse(data) });
              subscription.position = Number(id);
            }
          });
        }).on("error", resolve);
      });
    }
  }

  async runLoad(seconds, rate) {
    this.endMs = Date.now() + seconds * 1000;
    const rotation = (async () => {
      // Consecutive faults can outlast a creation's timeout. The load then keeps its current targets.
      for (let number = 1; Date.now() + 40_000 < this.endMs; number++) await sleep(30_000).then(() => this.startGeneration(number)).catch((error) => console.log(`generation ${number}: ${error.message}`));
    })();
    for (; Date.now() < this.endMs; await sleep(1000 / rate)) {
      if (this.pending.size > 6 * rate) continue;
      const promise = this[this.random.drawWeighted({ runWrite: 10, runRead: 7, retryOldWrite: 2, runInspection: 1 })]().finally(() => this.pending.delete(promise));
      this.pending.add(promise);
    }
    await rotation;
  }
}
