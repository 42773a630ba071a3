# Event numbers were reused after an accepted data loss

**Found by** a model testing the operator's tools.

**How it showed.** A subscriber had read events 1 to 6, and the survivor of `node recover` had only the first. Resuming from 6 skipped five
new events, with no gap. Feed consumers were not told of reused offsets either.

**Cause.** A restore raises the offset of all event numbers, which is also the restore ID. A recovery did not.

**Fix.** A control leader that runs with an accepted loss proposes `RecordDataLoss`. It first waits until every shard has its settings, and
so does every other change, because a shard may have [newer ones](recover-drops-new-sends.md) whose version would be reused.

**Cost.** After a recovery each subscriber gets a gap, and each feed group a restore, even if its shard lost nothing. Deployments and token
key changes wait until all shards have leaders.

**Open.** A shard serves before the slowest one has recovered. Until then event numbers can repeat, and entries that a feed takes are
counted as from before the loss.

**Test.** `ControlGroupTest.skipsEventNumbersAfterAnAcceptedDataLoss`.
