// Players, entities and channels each count and sum the writes that commands make to them.

/** @typedef {{writeCount: number, amountSum: number, amount: number, note: string, age: number}} CounterState */
/** @typedef {{amount: number, note: string}} Write the client derives `note` from `amount` */

/** @param {{state: CounterState}} ctx @param {Write} write @returns {number} the number of this write */
export function applyWrite({ state }, { amount, note }) {
  state.amountSum += amount;
  state.amount = amount;
  state.note = note;
  state.writeCount += 1;
  return state.writeCount;
}

/**
 * Writes to this object and then, in nested calls, to each of `ids`.
 *
 * @param {import("leasehold").Context<CounterState>} ctx
 * @param {Write & {ids: string[]}} args
 * @returns {Promise<number[]>} the numbers of the writes
 */
export async function forwardWrite(ctx, args) {
  const { amount, note, ids } = args;
  const writeNumber = applyWrite(ctx, args);
  if (ids.length === 0) return [writeNumber];
  return [writeNumber, ...(await ctx.call(ids[0], "forwardWrite", { amount, note, ids: ids.slice(1) }))];
}

/** @param {{id: string, state: Readonly<CounterState>}} ctx */
export function read({ id, state }) {
  return { id, writeCount: state.writeCount, amount: state.amount, note: state.note };
}
