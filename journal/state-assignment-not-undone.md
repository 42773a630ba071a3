# A throw did not undo `ctx.state = ...`

Found by a model testing scripts.

**Symptom.** `try { await x; ctx.state = { ...ctx.state, gold: -400 }; refuse() } finally { ... }` answered `refused` and saved the new state.

**Cause.** A handler with a cleanup finds its failed changes with a change stamp, which counted only writes through views. The assignment
passes no view, so the turn seemed to have no change outside its cleanups and was saved whole.

**Fix.** The assignment counts in the stamp. That covers all three users of the stamp: unwinding, skipped `try` blocks and rejections after the reply.

**Cost.** Such a turn now takes the rerun that every other failed change takes.

**Test.** `RerunTest.undoesAssignmentOfState`.
