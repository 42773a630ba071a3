// Stands in for the module "leasehold" in a workload's types, and adds what the benchmark needs to each of them.
import { defineObject as defineType } from "leasehold";

export { ByteArray, refuse, SortedMap } from "leasehold";

/** The smallest write, by which recovery is measured. @param {import("leasehold").Context<any>} ctx */
function probe({ state }) {
  state.probeCount = (state.probeCount ?? 0) + 1;
  return state.probeCount;
}

/** Returns the checked parts of the object's inspection, without its padding. @param {any} ctx */
function readSnapshot(ctx) {
  /** @type {Record<string, unknown>} */
  const state = {};
  for (const key of Object.keys(ctx.state)) {
    const value = ctx.state[key];
    if (typeof value === "number" || key === "room") state[key] = value;
    else if (key === "occupants") state[key] = value.range();
  }
  return {
    state,
    tickNumber: ctx.tickNumber,
    holder: ctx.holder,
    inventory: ctx.inventory.list({}),
    reserved: ctx.inventory.listReserved(),
    balances: { gold: ctx.balances.get("gold") },
    reservedBalances: { gold: ctx.balances.getReserved("gold") },
  };
}

/** @param {any} definition */
export function defineObject(definition) {
  return defineType({
    ...definition,
    methods: { ...definition.methods, probe },
    queries: { ...definition.queries, readSnapshot },
  });
}
