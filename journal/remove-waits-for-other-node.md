# `node remove` waited for another node that was down

Found by a model testing changes of membership. With five nodes and three replicas, one holder was down. The removal of another
was accepted and never finished.

**Cause.** The placement included the node that was down, and a voter is removed only when all targets are current.

**Fix.** While a group has a removed voter, its targets are chosen among the running nodes. The ordinary placement applies again
afterwards.

**Cost.** A replica may be copied to a substitute, and back when the other node returns.

**Test.** `StoreNodeTest.removesNodeWhileAnotherVoterIsDown`.
