# Backlogs could fill the followers' disks

**Found by** a model reading [the journal](flat-spill.md). It was not reproduced on real disks.

**How it would show.** With followers that have less free space than the leader, backlogs and feeds grow until a majority's disks are full,
and the shard stops.

**Cause.** The limits on stored messages and on unacknowledged feed entries used only the leader's disk.

**Fix.** Each status message between store nodes has the sender's free space. A leader uses its own, or that of the last running replica
that a majority needs, whichever is less. The least of all replicas was rejected, because one full disk would then refuse calls.

**Cost.** One added field. A minority of replicas can still run full, and stop until they have space.

**Test.** `DiskFaultTest.leaderLimitsItsShardToTheFreeSpaceOfAMajority`, with replaced measurements, and `DiskStatusTest`.
