# A store node read all the input that arrived

**Found by** a model reading the code.

**How it showed.** Each executor may have 8 MiB uncommitted per shard, and each channel 16 MiB. A node read all of it, however many
senders there were, and holds several copies until the commit.

**Cause.** Flow control counted frames and the sequencer's delay, not bytes.

**Fix.** `InputBudget` counts a frame from its header, through the inbox and the wait of a resent batch, to its commit or the end of the term.
At the limit a connection stops reading and decompressing. To the protocol that is a slow network, so no order changes; credit for
each sender would have needed new rules for resent batches. Frames that a consistent cut holds do not count, since the request that ends the cut must be read.
The channels' windows bound them, and now follow the heap, as the retained events do.

**Cost.** Six atomic updates per batch, which were not timed. A shard that cannot commit can delay the node's other shards until its leader steps down.

**Open.** The leader's copies for a follower that stops answering are not counted: up to nine requests, for about 10 s.

**Tests.** `NettyNetworkTest.readsFramesOnlyAsTheInputBudgetIsReleased` and `OutputBudgetTest.batchCountsAsInputUntilItCommitsOrTheTermEnds`.
