# After `node recover`, subscribers got old events again

**Found by** a model testing the core.

**How it showed.** A subscriber got a gap, and then the events that it already had, under new numbers.

**Cause.** [Raising the number offset](recover-reuses-event-numbers.md) also renumbered the events that the log's replay had retained.

**Fix.** A shard discards its retained events when it raises its offset or is told of a higher one.

**Cost.** Those events become part of the gap. Until the next change of settings, an election in the control group can discard them again.

**Test.** `CommandApplierTest.replaysNoEventUnderAnotherNumberOffset`.
