# An upgrade refunded a payment that 0.3.0 had undone

Found by a model testing upgrades.

**Symptom.** A callback burned 30 gold and refused, and its async `.catch()` awaited a call, minted 30 and rethrew. Each version conserved gold, but an upgrade during that wait created 30, with no dead letter.
Another handler, which succeeds in both versions, failed with `ambiguous_cleanup` if it was upgraded in a `catch` that then refused again.

**Cause.** A rerun of format 3 does not log what it undid, so no `CompensationFilter` follows it. The new rule that saves the rest of an async callback still applied.
In the second case nothing marked the waiting `catch` as a cleanup of a failed turn, so a later change was withheld as the reversal of one of its changes.

**Fix.** Replay notes which cleanups were open at a rerun of format 3. They keep the rule of 0.3.0, and their changes count as a cleanup's.

**Cost.** In such a handler, a due refund after an `await` in a callback is undone as in 0.3.0.

**Test.** `Format3CleanupTest` continues logs that 0.3.0 wrote, and requires that version's outcomes.
