# Moving replicas

Version: 0.5.0.

All runs used 8 cores of a machine that other work kept busy, so times are upper bounds, and each is a single run.

## Learners

**Problem.** JRaft's own catch-up gives up after 1 s of silence, and accepts a voter within 1,000 entries whatever their size. Adding a voter before
removing one left a group with four voters during an outage: 33 of 60 objects stopped when the added node died too.

**Decision.** `ConfigurationPlanner` is a pure function from the configuration and the nodes' states to the next configuration. `RebalancingTest` checks on 200
random histories that no step lowers the number of failures that a group survives. The outage run now has no stalled call.

Two lost voters of five become learners after 20 s. Three voters then survive a restart, and the gate's rule for three applies unchanged. Writes have two
copies instead of three until the nodes return. Copying the lost replicas to spare nodes was rejected: it adds load and fills disks during the outage, and must be undone.

## Copies

A store node with a snapshot of 478 MiB was removed under light load, and its successor was paused for 2.5 s at 120 MiB.

| Version | Copy with the pause | Copy without it | Slowest call meanwhile |
|---|---|---|---|
| 0.4.0 | 22.4 s, restarted from zero | Not timed; the whole removal took under 15 s | 184 ms |
| Learner; a sync and a pause after each 1 MiB | 10.6 s | 14.8 s | 100 ms |
| Learner; a sync after each 4 MiB | 9.0 s | 12.9 s | 88 ms |

The guess that the syncs doubled the copy's time was wrong: the difference is within this machine's noise. Pacing does cost time, since 0.4.0 copied such a snapshot in under 3 s on an idle machine.
The pause equals the time that the chunk took, so it needs no rate that would be wrong for some disk. This machine's disk is fast enough that the slowest call hardly shows the gain of pacing.

A table file is recognized by its size and its last 16 KiB, which hold RocksDB's session ID. A checksum of the content would read the whole state at each snapshot.

## Placement

**Problem.** The placement was a greedy function of the members, so one new node moved replicas between the old ones too.

| Option | Result |
|---|---|
| Replay the members in the order in which they joined | Not built. It needs that order stored, and a new shard would still move the others |
| Start from the groups' configurations, and make the single moves that improve zones or counts | Chosen. In models of 9 to 32 nodes, every shard copy goes to the new node |

Nodes see the configurations up to 100 ms apart, and the model includes that. A first version placed groups whose configuration it did not know. A restarting node, which
has heard from nobody yet, would have taken a replica of each. Such a group now gets none, and stops all balancing.

The control group is placed after the shards. Counted with them, it could get a node to itself while two shards shared one.

## Leaders

A single transfer cannot help when the node with two shards shares none with the node that has none. `LeaderChains` finds the shortest chain, and each node makes only its own step.
The model's bound went from one below and two above the mean to exact balance.

A leader is slow if its round trip to a majority exceeds four times the best voter's plus 20 ms. The figure is the upper quartile of 32 status messages, and the larger of both ends',
because a throttled process measures only while it runs. A mean would react to one collection.

| Fault on the leader, 60 counters | 0.4.0 | Now |
|---|---|---|
| 300 ms each way | No call finishes in 14 s | The leader moves after 3.3 s; median 22 ms |
| Runs 20 ms of each 100 ms | Stays; median 48 ms instead of 6 | It moves after 4.0 s; median 18 ms, against 41 before the fault |

On a machine with a load average above 200, two runs each had one such transfer without a fault, at least one of them during its start. The first 32 samples of a connection are now skipped. A node that hands over for this reason declines the group for 30 s, and twice as long each time. Packet loss was not tried.

## Fault runs

Nine `chaos` runs with new seeds (`random` three times, `store-loss` twice, `store-link-failure`, `double-failure`, `zones` and `rolling-restart`) had no violation. At a load average of 500 on 32 cores,
the last two failed their condition that no attempt fails: a node took 20 s to start, and a handover 1.2 s. Each seed was run once more, at a load average near 110, and passed.

Nine store nodes in three zones, with nine shards of five replicas, lost a zone, restarted a further node 28 s later, got the zone back and gained a tenth node. All 7,000 calls took effect once, and no call took
over 4.2 s during the restart. The machine was too busy for the leaderships to even out within that run.

## Memory

With `-XX:MaxRAM=1024m`, a store node's anonymous memory reached 1,043 to 1,080 MiB under rewrites of 200 KB. With RocksDB's cache at a 16th of the heap and its memtables at an eighth, it reached 785 MiB.
`-XX:ErgoHeapSizeLimit` of 31 and 30 GiB still turned compressed pointers off; 29 GiB keeps them.
