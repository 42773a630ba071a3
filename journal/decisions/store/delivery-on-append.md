# Delivering messages when they are appended

Version: 0.2.0.

## The problem

In 0.1.0 a message left its shard after its turn had committed. With six shards, a command waited for up to nine commits in sequence:
p50 52 ms, p99 176 ms, and 13.8 ms for a chain of five calls on an idle cluster.

## The decision

One shard holds the world, and its leader delivers a turn's messages as soon as it has given the turn a position in the log. The
receiver's turn is later in the same log, so it cannot commit without its cause. Replies to clients, events and messages to other shards
still wait for the commit.

| How the leader knows that a record will be accepted | For | Against |
|---|---|---|
| Apply before the commit, and undo after a lost election | One pass | Needs an undo log or a reload of the shard; reads and checkpoints see uncommitted state |
| A table of uncommitted epochs, versions and consumed inputs | Never stops | Each fencing rule exists twice, and each record costs a second set of cache misses |
| **Predict from the committed lease, and stop at any command that could change it** | The applier stays the only judge | Early delivery pauses for one commit after an expiry, a revocation or a resent batch |

The third is built (`EarlyDelivery`). A wrong prediction is safe: a message's ID is its source registration, batch and index, and a
record that consumes an ID which never committed is rejected like any other stale write. Its object is reloaded.

Early delivery also stops when the oldest uncommitted command is 20 ms old. That bounds how many objects a deposed leader can cause to
be reloaded. The price is that a slow commit returns the shard to one commit per hop, exactly when latency is already high. On
[200 workers](../../measurements/0.2.0/commit-path-on-many-machines.md) at full load, commits took 150 ms, so early delivery cannot have helped there. Other values
were not measured.

After an election, a worker can resend a turn before another worker has resent its cause. `BatchSequencer` holds such a registration's
batches for up to 200 ms. Holding per object would block less, but needs records to be split out of their batches.

## Messages between shards

The receiving shard now logs a message before it delivers it. That costs log bytes, and gives local and remote messages one path, one
window and one spill mechanism.

## Result

An idle chain of five took 3.3 to 4.7 ms over the runs in [the sequencer's journal](sequencer-cost.md). The plan was to land and measure
each step alone. That was not done: the single shard, early delivery and the [message table](message-backlog.md) share their data
structures and landed together, so their gains cannot be separated. Simulator traces were not compared across the split of the shard
into `state` and `leader`.

Not built: one connection per worker process instead of one per executor and gateway, and local delivery with affinity.
