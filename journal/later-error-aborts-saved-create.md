# A later error cancelled a saved `ctx.create`

**Found by** a model testing the core.

**Symptom.** A turn created a sword for another holder and sent it a message, and the handler failed in a later turn. The creation was aborted, and the
message created the object with no holder.

**Cause.** A failed handler aborted all its undecided exchanges, and a creation is one while its holder has not voted.

**Fix.** A creation proceeds, like a call, because it needs nothing more from its handler. An undecided `ctx.destroy()` is still aborted, which loses nothing.

**Cost.** `handlers cancel` no longer stops a creation that has begun.

**Test.** `ExchangeProgressTest.laterErrorDoesNotAbortSavedCreation`.
