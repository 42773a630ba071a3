# Two concurrent `node remove` commands left too few nodes

**Found by** a model reading the code, and then shown with four nodes on real sockets.

**How it showed.** Two commands that began together removed two of four nodes, although three must remain.

**Cause.** Each asked the first node that answered. A node learns of a removal only with the next status message, so each counted the other's node as remaining.

**Fix.** Every command asks the control group's leader, which handles one request after the other.

**Limit.** Membership is not in that group's log. By reading, both can still pass if the leader changes between them and its successor has had no status message since the first.

**Cost.** If that leader has just failed, the command waits up to 5 s and then asks its successor.

**Test.** `StoreNodeTest.refusesOneOfTwoConcurrentRemovalsThatWouldLeaveTwoNodes`.
