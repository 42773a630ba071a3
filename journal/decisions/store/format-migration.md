# Earlier formats leave the commit path

Version: 0.5.0.

## Problem

A live range move would have had to support everything that formats 1 to 4 left in a shard: an outbox from the shard to itself, bitmaps of
messages consumed out of order, chunks of one send, and call IDs in the client's spelling. And a message's ID counted only the *local* targets
of its batch, so a batch that is parsed again under another map would name other messages. A review of the code found both.

Three facts make a conversion hard:

- Replicas have snapshots at different indexes, and logs with different uncommitted tails. No replica knows offline what is committed.
- Some conversions need another shard. A gap in a bitmap is a message that is still in the sender's outbox, which may be on other nodes.
- Whether [partition keys](partition-keys.md) can be turned on depends on every shard, and all must agree.

## Options

None but the last was built, so the others have no numbers.

| Option | Why not |
|---|---|
| Each replica applies its whole log offline, and writes a new snapshot | It applies uncommitted entries. A replica with a longer or conflicting tail would have a snapshot that Raft cannot take back, and would need a full copy |
| Rewrite each entry on disk into format 5 | The result must not depend on state. But a format 1 record consumes a position, whose acceptance depends on the bitmap, and no format 5 batch can number its local messages as format 4 did |
| Decide on partition keys by gossip of each node's offline scan | Two majorities can see different stale replicas and decide differently. Waiting for all nodes lets one dead node block the upgrade |
| A frozen copy of the 0.4.0 state machine | About 8,000 lines, to differ in six places |
| **An upgrade phase in the shard's own log** | Chosen |

## Design

`LegacyCheckpoints` converts the metadata in a replica's working copy, which is durable only as a whole snapshot, and marks the shard's map as provisional.
`UpgradingShard` then interprets earlier entries as Raft commits them. Its leader logs the remaining steps, and last `FinishUpgrade` with the final map.
No file is rewritten, and nothing uncommitted is applied, so neither crashes nor differing logs need code of their own.

Clients refuse a provisional map, and a shard drops their messages until it has finished. It then closes their connections, so that they send again.
Buffering those messages would have needed a bound, and calls routed under the provisional map could have created objects on the wrong shard.

What the live code keeps: `StateEditor`, a chunk size that is a field instead of a constant, and one branch for LZ4 in `EntryCompression`. A follower that has prepared
an entry under an earlier map prepares it again, which range moves need too.

Storage keys are not ordered by hash. That would have meant rewriting every row, and listings and exports need the order by ID. `StoredRows` instead tells
which objects a row belongs to, so a move filters one scan of a checkpoint.

## Costs

- The upgrade needs a majority of every shard at once.
- Unchanged commands of earlier entries run through the live applier. A later change to what one of them does must use a new tag.
- If 0.1.0 executed two spellings of one call ID as two calls, a retry of either now gets the same reply.

## Measurements

On a machine with a load average of 40 to 150 on 32 cores, with all nodes on 8 of them. The runs alternated.

| | Before | After |
|---|---|---|
| `cluster up` and one call; 1,000,000 imported objects, 3 shards, 3 store nodes. Before is a restart of 0.4.0 | 20.9, 13.5, 18.5 s | 31.5, 23.4, 22.9 s, of which the conversion took 8.2, 6.5, 5.0 s |
| `bench store`, one shard, batches of 50: sequencer time per record. Before is the preceding commit | 0.766, 0.763, 0.671 µs | 0.667, 0.666, 0.723 µs |
| The same: busiest socket thread, which parses | 0.610, 0.538, 0.473 µs | 0.455, 0.483, 0.514 µs |

The ranges of the last two rows overlap, so they show no change.

`UpgradeTest` has 24 seeds. Three planted defects failed 16, 16 and 22 of them: not fetching the messages in gaps, numbering the messages of format 4 as format 5 does,
and leaving the bitmaps out of checkpoints.

## What went wrong

- A store node without a control replica cannot check the stored releases, so it waits before it converts. It first waited for the control group's leader. But a node
  whose control replica is lost is still a voter, and the others need its report to start. It now waits for any upgraded peer.
- The first manifest with a shard map was read by its format version. A staged copy of an earlier backup keeps that version and has the map, so every such restore failed.
  `StoredFormatClusterTest` found it.
- The single-node archive of format 4 has no message in an outbox, because a clean stop drains them. `0.4.0-replicas` was therefore killed under load.
- The cost of sharing the live applier was real at once. A fix after 0.4.0 had changed `ReserveIds` to keep the unused feed of a restored cluster. Replaying an import that 0.4.0 had
  logged would have dropped the imported feed. No test found it, but a comparison of the appliers with those of 0.4.0. `LegacyCommand.ReserveIds` has the earlier effect.
