// Checks a record against the promises. Returns one line per violation.
import { isDeepStrictEqual } from "node:util";
import { extendHash, isSavedOutcome } from "./workload.mjs";

const AWAITING_KINDS = new Set(["call", "all", "race", "sleep", "query", "borrow", "pay", "create", "lock", "atomic", "transaction"]);
const TRANSIENT_CODES = ["unavailable", "overloaded", "outcome_unknown"];

/** Lists "objectId token" for each append that `program` saves, directly or through other objects. */
function listEffects(objectId, program) {
  if (program.refuses && !program.hasCleanup && !program.steps.some((step) => AWAITING_KINDS.has(step.kind))) return [];
  return program.steps.flatMap((step) => {
    if (step.kind === "atomic") return step.refuses ? [] : [`${objectId} ${step.token}`, ...listEffects(step.target, step.program)];
    if (step.kind === "transaction") return step.refuses ? [] : [objectId, ...step.targets].map((id) => `${id} ${step.token}`);
    if (step.token) return [`${objectId} ${step.token}`];
    if (step.calls) return step.calls.flatMap((call) => listEffects(call.target, call.program));
    if (step.programs) return step.programs.flatMap((child) => listEffects(step.target, child));
    return step.program ? (step.targets ?? [step.target ?? objectId]).flatMap((target) => listEffects(target, step.program)) : [];
  });
}

const mayHaveExecuted = (attempt) => isSavedOutcome(attempt) || attempt.body.code === "outcome_unknown" || (attempt.status === 0 && attempt.body.code !== "ECONNREFUSED");

function checkWrites(record, report) {
  const counts = new Map();
  for (const [id, object] of Object.entries(record.finalObjects)) for (const token of object.state.log) counts.set(`${id} ${token}`, (counts.get(`${id} ${token}`) ?? 0) + 1);
  for (const [effect, count] of counts) if (count > 1) report(`B2/C14: ${effect} was applied ${count} times`);
  for (const write of record.writes) {
    const name = `program ${write.program.id} on ${write.objectId}`;
    const effects = listEffects(write.objectId, write.program);
    const missing = effects.filter((effect) => !counts.delete(effect));
    const outcomes = write.attempts.filter(isSavedOutcome);
    if (missing.length > 0 && (outcomes.length > 0 || missing.length < effects.length)) report(`B2/C11/C14: ${name} lacks ${missing.slice(0, 5)}`);
    if (missing.length < effects.length && !write.attempts.some(mayHaveExecuted)) report(`C7: ${name} ran, but its attempts got ${write.attempts.map((attempt) => JSON.stringify(attempt.body))}`);
    if (new Set(outcomes.map((outcome) => JSON.stringify(outcome.body))).size > 1) report(`C8: ${name} has several outcomes`);
    if (write.isStuck) report(`C30: ${name} had no outcome after 150 s`);
    for (const { status, body } of write.attempts) {
      const programId = write.program.refuses ? body.details?.programId : body.result?.programId;
      if (programId !== write.program.id && status !== 0 && !TRANSIENT_CODES.includes(body.code)) report(`C8: ${name} got ${JSON.stringify(body)}`);
    }
  }
  for (const effect of counts.keys()) report(`S2/C21: unexpected effect ${effect}`);
  for (const { callId, status, body } of record.conflicts) {
    if (status !== 0 && ![...TRANSIENT_CODES, "call_id_conflict"].includes(body.code)) report(`C6: ${callId} with other arguments got ${JSON.stringify(body)}`);
  }
}

function checkObservations(record, report) {
  const observations = [...record.inspections];
  for (const write of record.writes) {
    const successes = write.attempts.filter((attempt) => attempt.status === 200);
    if (successes.length === 0) continue;
    const { result, version } = successes[0].body;
    observations.push({ ...result, version, startMs: write.attempts.find(mayHaveExecuted).startMs, endMs: Math.min(...successes.map((attempt) => attempt.endMs)) });
  }
  for (const { objectId, children, status, body, startMs, endMs } of record.reads) {
    if (status !== 200 && status !== 0 && !TRANSIENT_CODES.includes(body.code)) report(`C17: a query of ${objectId} got ${JSON.stringify(body)}`);
    if (status !== 200) continue;
    if (body.result.isOvertaking) report(`C15: a nested query of ${objectId} at ${startMs} ms overtook a message, or got another query's response`);
    body.result.observations.forEach((observation, index) => observations.push({ ...observation, version: index === 0 ? body.version : undefined, startMs, endMs }));
  }
  for (const watch of record.volatileWatches) {
    for (const [json, endMs] of Object.entries(watch.observations)) observations.push({ ...JSON.parse(json), startMs: 0, endMs });
  }
  for (const { objectId, startMs, updates } of record.watches) {
    // A value is no older than the writes that were acknowledged before its watch began. Its version may be older if it is unchanged.
    for (const { count, hash, endMs } of updates) observations.push({ id: objectId, count, hash, startMs, endMs });
    for (const { count, hash, tickCount, version, endMs } of updates) if (tickCount !== undefined) observations.push({ id: objectId, count, hash, tickCount, version, startMs: 0, endMs });
  }
  for (const [id, group] of Map.groupBy(observations, (observation) => observation.id)) {
    const hashes = [0];
    for (const token of record.finalObjects[id]?.state.log ?? []) hashes.push(extendHash(hashes.at(-1), token));
    const statesByVersion = new Map();
    const workersByEpoch = new Map();
    for (const observation of group) {
      const { count, hash, version, tickCount, tickNumber, epoch, worker, release, startMs } = observation;
      if (hashes[count] !== hash) report(`B1/C17: ${JSON.stringify(observation)} is no prefix of the final log`);
      if (version !== undefined && (statesByVersion.get(version) ?? `${count}/${tickCount}`) !== `${count}/${tickCount}`) report(`C13: version ${version} of ${id} has two states`);
      statesByVersion.set(version, `${count}/${tickCount}`);
      if (epoch && (workersByEpoch.get(epoch) ?? worker) !== worker) report(`C2: epoch ${epoch} of ${id} has two workers`);
      workersByEpoch.set(epoch, worker);
      if (epoch && tickNumber !== tickCount) report(`B3: ${id} has tickNumber ${tickNumber} after ${tickCount} ticks`);
      // A later stateVersion may make the object wait on its old release.
      const deployment = record.deployments.findLast((candidate) => candidate.endMs < startMs);
      const latest = record.deployments.findLast((candidate) => candidate.startMs < observation.endMs);
      if (deployment && release < deployment.release && record.deployments[release - 1].stateVersion === latest.stateVersion) report(`R1: ${id} ran release ${release} after release ${deployment.release}`);
    }
    const byEnd = group.toSorted((first, second) => first.endMs - second.endMs);
    for (const field of ["count", "version", "tickCount", "epoch"]) {
      let index = 0;
      let maximum = 0;
      for (const observation of group.toSorted((first, second) => first.startMs - second.startMs)) {
        for (; byEnd[index].endMs < observation.startMs; index++) maximum = Math.max(maximum, byEnd[index][field] ?? 0);
        if (observation[field] < maximum) report(`C9: ${JSON.stringify(observation)} began after ${field} ${maximum} was seen`);
      }
    }
  }
}

function checkFinalObjects(record, report) {
  let goldExcess = 0;
  for (const [id, object] of Object.entries(record.finalObjects)) {
    const { state } = object;
    state.violations.forEach((violation) => report(`${violation} (on ${id})`));
    goldExcess += object.balances.gold - 1_000_000;
    if (object.blockedReason) report(`C1: ${id} is blocked: ${object.blockedReason}`);
    if (object.suspendedHandlerCount + object.timers.length > 0) report(`C11/C21: ${id} has ${object.suspendedHandlerCount} handlers and ${object.timers.length} timers`);
    if (Object.keys(state.flags).length > 0) report(`S4: ${id} did not run the finally of ${Object.keys(state.flags)}`);
    if (state.boxes.reduce((sum, box) => sum + box.useCount, 0) !== state.borrowCount) report(`S11: ${id} lost a change to a held container`);
    if (state.migrations.length + 1 !== object.stateVersion || state.migrations.some((version, index) => version !== index + 2)) report(`R3: ${id} ran migrations ${state.migrations}`);
    if (object.stateVersion < record.deployments.findLast((deployment) => deployment.endMs).stateVersion) report(`R3: ${id} was not migrated`);
    if (object.holder && !record.finalObjects[object.holder]?.inventory.includes(id)) report(`B4: ${object.holder} lacks ${id}`);
    for (const item of object.inventory) if (record.finalObjects[item]?.holder !== id) report(`B4: ${id} is not the holder of ${item}`);
    for (const [target, { reliable }] of Object.entries(state.sent)) {
      if ((record.finalObjects[target]?.state.received[id] ?? 0) < reliable) report(`C14: ${target} did not get message ${reliable} of ${id}`);
    }
  }
  if (goldExcess !== 0) report(`X2: the gold supply changed by ${goldExcess}`);
}

function checkSubscriptions(record, report) {
  for (const { objectId, blocks } of record.subscriptions) {
    let position = 0;
    for (const block of blocks) {
      const { id, name, data } = block;
      const isValid = name === undefined ? id === position : name === "gap" ? data.from === position + 1 && data.to === id : id === position + 1 && data.count === id && record.finalObjects[objectId]?.state.log[id - 1] === data.token;
      if (!isValid) report(`K4: ${objectId} sent ${JSON.stringify(block)} at position ${position}`);
      position = id;
    }
  }
}

function checkWatches(record, report) {
  for (const { objectId, view, updates, value, error } of record.watches) {
    const name = `the watch of ${objectId} ${view}`;
    if (error) report(`V: ${name} ended with ${error}`);
    updates.forEach((update, index) => {
      const previous = updates[index - 1];
      if (previous && (update.version < previous.version || update.count < previous.count)) report(`V: ${name} went from ${JSON.stringify(previous)} to ${JSON.stringify(update)}`);
    });
    if (!record.finalObjects[objectId]) {
      report(`B2: ${objectId} is missing`);
      continue;
    }
    const { state, balances } = record.finalObjects[objectId];
    const expected = view === "summary" ? { ...value, count: state.log.length, hash: state.hash, tail: state.log.slice(-3), gold: balances.gold } : { log: state.log, sent: state.sent, boxes: state.boxes, flags: state.flags };
    if (!isDeepStrictEqual(value, expected)) report(`V: ${name} ended with ${JSON.stringify(value)?.slice(-200)} instead of ${JSON.stringify(expected).slice(-200)}`);
    const { release } = record.deployments.findLast((deployment) => deployment.endMs);
    if (value?.release < release) report(`V: ${name} shows release ${value.release} after release ${release}`);
  }
}

function checkVolatileWatches(record, report) {
  // Only these faults leave every worker its leases.
  const keepsState = record.faults.every(({ name }) => name === "latency");
  for (const { objectId, error, violations, incarnations, incarnationsBySignal, sentCount, shownNumber = 0 } of record.volatileWatches) {
    const name = `the volatile state of ${objectId}`;
    if (error) report(`W: the watch of ${name} ended with ${error}`);
    violations.forEach((violation) => report(`W: in ${name}, ${violation}`));
    for (const [signal, shownBy] of Object.entries(incarnationsBySignal)) if (shownBy.length > 1) report(`W: signal ${signal} ran twice on ${objectId}`);
    const names = incarnations.map(({ incarnation }) => incarnation);
    if (new Set(names).size < names.length) report(`W: ${name} returned to an earlier incarnation: ${JSON.stringify(incarnations)}`);
    if (keepsState && new Set(names.map(parseFloat)).size < names.length) report(`W: ${name} was reset without a failure or migration: ${JSON.stringify(incarnations)}`);
    if (shownNumber < sentCount - 40) report(`W: ${name} shows signal ${shownNumber} of ${sentCount} after the faults`);
  }
}

export function checkRecord(record) {
  const violations = [...record.runViolations];
  for (const check of [checkWrites, checkObservations, checkFinalObjects, checkSubscriptions, checkWatches, checkVolatileWatches]) check(record, (violation) => violations.push(violation));
  return violations;
}
