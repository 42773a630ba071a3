// Runs generated programs in Node.js, on plain data, with the documented rules for turns. Each input line is a
// program in base64. Each output line has the result of each of its methods, and the state after it.
/* global require, process, Buffer, setImmediate, TEMPLATE, PATTERN, show, forEachInvalidEntry */

/** A constant is copied when it is stored. */
// eslint-disable-next-line no-unused-vars
const getTemplate = () => copyTree(TEMPLATE);

/** Unlike `structuredClone`, keeps a null prototype. @param {any} value @returns {any} */
function copyTree(value) {
  if (typeof value !== "object" || value === null) return value;
  if (Array.isArray(value)) return value.map(copyTree);
  const copy = Object.create(Object.getPrototypeOf(value));
  for (const key of Object.keys(value)) copy[key] = copyTree(value[key]);
  return copy;
}

/**
 * @typedef {object} Unwinding How a turn that has failed runs again.
 * @property {number[]} catchIds The `catch` blocks that may run.
 * @property {number} exitId The cleanup at whose end unwinding begins, or 0 for the start of the turn.
 * @property {boolean} isCancellation
 * @property {number} [endId] The `finally` that awaited, at whose entry unwinding ends.
 * @property {unknown} [error] What reached that `finally`, and continues after it.
 */

/**
 * Runs `method` from its start. Returns null after it has changed `unwindings`, whose keys are turn numbers.
 * @param {(ctx: object) => Promise<string>} method @param {object} savedState @param {Map<number, Unwinding>} unwindings
 * @param {Map<number, Map<number, unknown>>} skippedTries Likewise, for the errors that `try` blocks throw at their start.
 * @param {Set<number>} recoveredTurns The turns whose waiting error the handler has been found to survive.
 */
async function runAttempt(method, savedState, unwindings, skippedTries, recoveredTurns) {
  const operations = [];
  let turn = 0;
  let cleanupCount = 0;
  let isUnwinding = false;
  let result;
  /** @type {Unwinding | undefined} */
  let planned;
  /** @type {Unwinding} */
  let observed = { catchIds: [], exitId: 0, isCancellation: false };

  /** @type {Unwinding | undefined} For the open `finally` that an error has entered in this turn. */
  let suspended;
  /** Its ID instead, if its `try` has begun in this turn too. */
  let suspendedTryId = 0;
  let suspendedTryError;
  /** The IDs of the `catch` blocks and callbacks that may still handle an error. */
  const openCatchIds = new Set();
  /** @type {Map<number, {setupTurn: number, entryTurn: number}>} The cleanups that are entered and not left, by ID. */
  const runningCleanups = new Map();
  const getUnwindingError = () => planned?.error ?? new Error("unwinding");

  /** @param {boolean} isCatch */
  function createCleanup(isCatch) {
    const id = ++cleanupCount;
    const setupTurn = turn;
    let entryTurn;
    if (isCatch) openCatchIds.add(id);
    return {
      close: () => openCatchIds.delete(id),
      begin() {
        if (skippedTries.get(turn)?.has(id)) throw skippedTries.get(turn).get(id);
      },
      /** @param {unknown} error */
      recordError(error) {
        if (setupTurn === turn && !skippedTries.get(turn)?.has(id) && (!planned || planned.endId) && !suspendedTryId)
          [suspendedTryId, suspendedTryError] = [id, error];
        if (setupTurn !== turn && !planned) suspended = { ...observed, endId: id, error };
      },
      enter() {
        entryTurn = turn;
        runningCleanups.set(id, { setupTurn, entryTurn });
        openCatchIds.delete(id);
        if (planned?.endId === id) isUnwinding = false;
        if (!isCatch || setupTurn === turn) return;
        if (isUnwinding && !planned.catchIds.includes(id)) throw getUnwindingError();
        observed.catchIds.push(id);
      },
      /** @param {boolean} isCompensation Whether this is a `finally`, or a `catch` that rethrows. */
      exit(isCompensation) {
        runningCleanups.delete(id);
        if (suspendedTryId === id) suspendedTryId = 0;
        if (suspended?.endId === id) suspended = undefined;
        if (isCompensation && entryTurn !== turn) observed.exitId = id;
        isUnwinding ||= planned?.exitId === id;
        if (isUnwinding && setupTurn !== turn) throw getUnwindingError();
      },
    };
  }

  /** Continues while the current turn's cleanups wait. Returns whether the handler then fails. */
  async function continueCleanups() {
    const failedTurn = turn;
    const waitingErrors = { suspended, suspendedTryId, suspendedTryError };
    const followsError = ({ setupTurn, entryTurn }) => setupTurn <= failedTurn && entryTurn >= failedTurn;
    while (operations.length > 0 && [...runningCleanups.values()].some(followsError)) {
      turn++;
      operations.shift().resolve();
      await new Promise(setImmediate);
    }
    turn = failedTurn;
    ({ suspended, suspendedTryId, suspendedTryError } = waitingErrors);
    return result === "failed";
  }

  const ctx = {
    state: copyTree(savedState),
    call: () => new Promise((resolve, reject) => operations.push({ resolve, reject })),
    createCatch: () => createCleanup(true),
    createFinally: () => createCleanup(false),
  };
  PATTERN.lastIndex = 0;
  method(ctx).then(
    (value) => (result ??= value),
    () => (result ??= "failed"),
  );
  for (let hasReplied = false; ;) {
    await new Promise(setImmediate);
    for (; planned?.isCancellation && operations.length > 0; await new Promise(setImmediate)) {
      turn++;
      operations.shift().reject(new Error("unwinding"));
    }
    let isInvalid = false;
    forEachInvalidEntry(ctx.state, () => (isInvalid = true));
    const hasThrown = result === "failed" && !hasReplied;
    let isFailure = openCatchIds.size === 0;
    if (!isFailure && (suspended || suspendedTryId) && !recoveredTurns.has(turn)) {
      isFailure = await continueCleanups();
      if (!isFailure) {
        recoveredTurns.add(turn);
        return null;
      }
    }
    if (suspended && isFailure) {
      unwindings.set(turn, suspended);
      return null;
    } else if (suspendedTryId && isFailure) {
      skippedTries.set(turn, new Map(skippedTries.get(turn)).set(suspendedTryId, suspendedTryError));
      return null;
    }
    [suspended, suspendedTryId] = [undefined, 0];
    if (hasThrown || isInvalid) {
      if (turn === 0 || planned?.isCancellation) return { result: "failed", state: savedState };
      unwindings.set(turn, hasThrown ? observed : { catchIds: [], exitId: 0, isCancellation: true });
      return null;
    }
    savedState = copyTree(ctx.state);
    if (operations.length === 0) return { result, state: savedState };

    planned = unwindings.get(++turn);
    observed = { catchIds: [], exitId: 0, isCancellation: false };
    if (planned && !planned.endId) [result, hasReplied] = ["failed", true];
    isUnwinding = planned?.exitId === 0;
    const { resolve, reject } = operations.shift();
    if (isUnwinding) reject(getUnwindingError());
    else resolve();
  }
}

/** @param {(ctx: object) => Promise<string>} method @param {object} savedState */
async function runHandler(method, savedState) {
  const unwindings = new Map();
  const skippedTries = new Map();
  const recoveredTurns = new Set();
  for (;;) {
    const outcome = await runAttempt(method, savedState, unwindings, skippedTries, recoveredTurns);
    if (outcome) return outcome;
  }
}

async function serveRequests() {
  for await (const line of require("node:readline").createInterface({ input: process.stdin })) {
    const outputs = [];
    let state = {};
    const source = String(Buffer.from(line, "base64"))
      .replaceAll(/finally \{ (c\w+)\?\.enter/g, "catch (error) { $1.recordError(error); throw error; } $&")
      .replaceAll(/\/\* close (c\d+) \*\//g, "finally { $1.close(); }");
    for (const method of Object.values(eval(`({ ${source} })`))) {
      const outcome = await runHandler(method, state);
      state = outcome.state;
      outputs.push(outcome.result, show(state));
    }
    console.log(outputs.join(" "));
  }
}

serveRequests();
