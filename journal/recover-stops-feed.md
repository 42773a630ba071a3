# After `node recover`, a lost segment stopped its feed

**Found by** a model testing the core.

**How it showed.** The feed's shard had lost nothing, and another shard one of its segments. Every group failed at that offset again and
again, and got no later entry.

**Cause.** `read` passed on the segment's error.

**Fix.** For entries from before the latest restore or recovery, a missing or overwritten segment counts as no longer retained, so the group gets
a gap. Later entries cannot be lost, and keep the error. Services use the same code. It costs nothing.

**Test.** `AcceptedDataLossTest.feedReportsASegmentThatAnotherShardHasLostAsAGap`.
