# Elections that never ended on slow disks

Found by a model testing the store. With syncs of 1.5 s on all three nodes, no leader served for the 75 s after a pause of the
leader.

**Cause.** `ReplayHandover` took a leader that waited for its first commit for one that was still replaying, and handed over after
1 s; so did each successor. `Elections` also abandoned a candidacy after a constant 4 s, while a vote takes up to three syncs.

**Fix.** A leader hands over only if it has committed entries left to apply. A candidacy's timeout starts at four times the
candidate's own sync and doubles after each failure.

**Cost.** On slow disks a split vote takes longer to repeat. A request between store nodes still times out after 10 s, so a voter
must finish its syncs within that.

**Test.** `RecoveredVoterTest.winsAndKeepsLeadershipWithVotersThatSyncSlowly`.
