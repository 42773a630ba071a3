# A dead survivor of `node recover` made every election a restore

**Found by** a model reading the code, and then shown on three store nodes in one JVM.

**How it showed.** The survivor stopped while it still reported its data loss. Its peers kept that report until they restarted, so each later
election gave subscribers a gap and feed groups a restore.

**Cause.** Only a later status of the same node cleared the report.

**Fix.** A node forgets the report of a stopped peer once every group has had the same current leader for 3 s, and so has logged the loss. The
survivor waits for the same condition before it deletes its own mark, which it could otherwise do before that commit.

**Cost.** Elections count as restores for 3 s longer after a recovery.

**Test.** `RecoveringPeerTest.peerForgetsTheLossOfADeadSurvivorOnceEveryGroupHasContinued`.
