// Modules in scripts/lib/ define no type. Module-level data is constant: keep what changes in ctx.state.
export const MAX_ORE = 5;
export const GOLD_PER_ORE = 10;
