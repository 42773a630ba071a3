# After the store's clocks were set back, all new call IDs were expired

**Found by** a model reading the documents, which stated it.

**How it showed.** In the simulator, all store clocks were a day ahead for 30 s. Afterwards every UUIDv7 got `call_id_expired`, which would
have lasted a day. Players can use no other IDs.

**Cause.** One watermark, which never fell, separated the forgotten IDs from the new ones.

**Fix.** A shard keeps the periods in which the timestamps of its consumed IDs lie. When the majority's time is below the watermark, the
leader logs a lower one, with the periods that may have been deleted. Those stay expired. The entry lists them because replicas that were
upgraded from different checkpoints know different supersets. At first every import marked all earlier time as used, so a model testing
this fix kept the outage with one plain line, and then with an export. A runtime file now lists the periods that its shards may have deleted, and
every importing shard keeps those expired. An imported ID that is too old to store marks its own time as used.

A model testing that change imported a 0.3.0 world whose clock had been a day ahead, and the healthy target refused every new ID, also for
its own objects. `import` now refuses, before it writes, an export with a period that has not ended. With `--skip-runtime-check` it omits the
unexpired part. Applying periods only to imported objects was rejected: a shard does not know where an absent or destroyed object came from.

**Cost.** A search of the periods per call, which was not timed. Until real time reaches the wrong reading, every new ID costs a read of storage.
An ID that was refused as expired, and never ran, can run after the correction if it is dated later than that.

**Limit.** If the world served calls on the wrong clocks for over 11 minutes, it has deleted IDs of that period. No store can tell a new ID
of that period from a deleted one, so both are refused. An export of 0.3.0 or earlier does not list its periods, so the outage remains if one was imported on the wrong clocks.
Neither does the stored data of those versions, so it also remains after an upgrade, until the world is exported and imported with that option.

**Tests.** `CorrectedClockTest`, `ImportSessionTest` and `CallTableTest.consumesNoIdTwiceWhileTheWatermarkMovesBothWays`.
`CallTableTest.acceptsNewIdAfterAnUpgradeFromClocksThatWereAhead` is expected to fail.
