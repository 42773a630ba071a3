# Event numbers were reused after an accepted data loss

**Found by** a model testing the operator's tools.

**How it showed.** A subscriber had read events 1 to 6, and the survivor of `node recover` had only the first. Resuming from 6 skipped five
new events, with no gap. Feed consumers were not told of reused offsets either.

**Cause.** A restore raises the offset of all event numbers, which is also the restore ID. A recovery did not.

**Fix.** A control leader that runs with an accepted loss commits `RecordDataLoss`, which raises the offset, before it gives any node the
settings. Each shard raises its own restore ID with its first entry. Neither changes the settings version, because a shard may have
[newer settings](recover-drops-new-sends.md). Operators' changes wait until every shard has reported its version.

The first version raised the offset only after those reports. A shard that recovered before the others then still reused numbers.

**Cost.** After a recovery each subscriber gets a gap, and each feed group a restore, even if its shard lost nothing. Deployments and token
key changes wait until all shards have leaders.

**Tests.** `AcceptedDataLossTest.shardRaisesItsRestoreIdWithoutTheControlGroup`, `ControlGroupTest.skipsEventNumbersWhileAShardHasNoLeader` and
`ControlGroupTest.skipsEventNumbersAfterAnAcceptedDataLoss`.
