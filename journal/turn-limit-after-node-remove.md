# `node remove` lowered the turn limit until the next election

**Found by** a model testing the operator's commands.

**How it showed.** On store heaps of 512 MiB, a turn of 49 MiB ran before the removal of the shard's leader, and failed afterwards.

**Cause.** Executors learned the limit only when they attached. The new leader had computed it while the group had a fourth replica.
Conversely, a replica with a smaller heap that joined later did not lower it.

**Fix.** The leader computes the limit periodically, and sends each executor a change. A review found that this raised the limit whenever the replica with
the smallest heap was stopped, so [a stopped voter counts too](turn-limit-ignores-stopped-replica.md).

**Cost.** One more message type. The limit is still lower while a group has the extra replica.

**Test.** `OutputBudgetTest.turnLimitFollowsTheReplicasWithoutAnElection`.
