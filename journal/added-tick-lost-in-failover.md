# Added ticks stopped after a failover

**Found by** a model testing the core.

**Symptom.** A release added a 30 s tick to 40 active objects, and their worker was killed 7 s later. Only the 11 that had already ticked continued.

**Cause.** The object began to tick only in memory. Until its next record, the shard saw no reason to give it a new owner.

**Fix.** The executor plans the first tick and writes a record when a release makes an object tick.

**Cost.** One record for each such object.

**Test.** `ChangedMemberTest.addedTickSurvivesFailoverBeforeItsFirstRun`.
