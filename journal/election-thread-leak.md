# A thread leaked when an election met a failed write

Found by a model reading SOFAJRaft. A vote that waits for the log behind a write that then fails never returns. The test
reproduced it with a real node and a segment that fails with ENOSPC.

**Cause.** After a failed write, SOFAJRaft's log manager throws before it completes the request for the last log ID.

**Fix.** All such waits are steps of `Elections`. `Replica.close` interrupts the running step once the node has shut down.

**Cost.** None.

**Test.** `RecoveredVoterTest.releasesThreadOfVoteThatWaitsForFailedWrite`. `SegmentFault.failWrites` hung if it ran before the
append had reached its pipe, which failed a neighboring test once under load; it now opens the pipe without blocking.
