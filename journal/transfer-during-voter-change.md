# Leadership did not move while a new voter caught up

**Found by** a model reading [the journal](leadership-and-reachability.md).

**How it showed.** With a voter that never counts as caught up, a leader ignored every request to hand over. Calls wait for that long if
workers cannot reach the leader. A drain and a slow disk moved nothing either.

**Cause.** JRaft refuses a transfer during a change of the voters, which includes copying the replica. The node therefore did not try.

**Fix.** When JRaft refuses, the leader itself asks the successor to start an election, after its proposals have committed. It leads again
if its term still lasts after 1 s. A move for balance alone still waits.

**Cost.** The new leader starts the copy again.

**Test.** `LeadershipTransferTest`.
