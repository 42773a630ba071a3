# `node remove` timed out although the node had been removed

**Found by** CI, in which `StoreNodeTest.removalDoesNotWaitForANewVoterWithAFullDisk` failed once. It then failed in 9 of 108 runs on one core each.

**Cause.** After the removal, the leader tried to add the placement's choice, whose disk was full. Each attempt failed after 2 s, and the next began at once.
A leader reports no voters during a change, so the command's polls missed the result. By reading, `node replace` and the deletion of the removed node's replica wait for the same report.
The first guess, an outdated status of the full disk, was wrong.

**Fix.** A leader waits 1 s after a failed change of the voters, whatever the cause.

**Cost.** That second, before each further attempt.

**Test.** The same test now also requires that the voters are reported for 500 ms between two attempts.
