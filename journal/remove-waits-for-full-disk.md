# `node remove` waited for a node with a full disk

**Found by** a model reading the code, and then shown on five store nodes in one JVM.

**How it showed.** The placement's next choice could not write its replica. The removal timed out, although another node had room.

**Cause.** A removal chose new voters among all running nodes.

**Fix.** It prefers nodes that have a current replica or at least a tenth of their disk free. If those are too few, it chooses as before.

**Cost.** The replica moves a second time once the preferred node can take it.

**Test.** `StoreNodeTest.removalDoesNotWaitForANewVoterWithAFullDisk`.
