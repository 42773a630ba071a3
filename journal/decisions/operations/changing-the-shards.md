# Changing the shards of a running cluster

Version: 0.5.0.

## Problem

[Range moves](../store/range-moves.md) need a destination. Every node read the set of shards once, from its command line: store nodes to open replicas, gateways and workers
to select links, and the control leader to publish settings and assign cells. Several admin operations also assumed that an object stays on its shard while they read one shard after another.

The options below were compared by their failure cases. Only the chosen ones were built.

## Groups

| Option | Objection |
|---|---|
| Derive the groups from the map | A shard must have a leader and settings before the others send to it, and must outlive its last range |
| The control leader sends "create" and "delete" to nodes | A node that is down, or has an empty disk, misses them |
| **A logged catalog, which nodes repeat in their statuses** | Chosen. Any node learns it from any peer, without a control majority |

Shard IDs end at 63, so they must be reused. A node that was down through a removal and an addition would then offer the old shard's longer log to the new group. Each entry therefore has a
generation. It is part of the directory's name, which makes the order of saving the catalog and deleting files irrelevant after a crash. Two nodes whose catalogs give one ID two generations exchange no request.

One node seeds the group, as at a cluster's creation. Seeding twice could pass an empty shard off as authoritative, so the entry names its seed only until the group has a leader, which is before it has data.
A group without a leader after 15 s is deleted and created again on other nodes.

## The plan

The log holds the goal, as a quota of hashes for each shard, and the one open step. The next action is a function of those, so a new leader needs no recovery code, and `shard remove` during `shard add` is just another goal.
Quotas count hashes, not load. That converges exactly and gives a percentage; the balancer corrects the load afterwards.

If cells followed the final shards at once, going from 1 shard to 4 with 32 workers would leave all objects on 8 of them until the ranges had moved. So workers keep their old cells until the change ends.

## The lock

A cut, listing or search must see each object once. Logging a lock would cost two commits for each page of the console's listing. It is in the leader's memory instead, and safety does not depend on its timing:
every step is logged before it begins, and a holder compares a token at its release and repeats its read if that differs. While the control group has no leader, reads proceed without the lock and compare the map's version.

A new reader yields to a change that is due, so that overlapping listings cannot starve it. **The first rule was wrong:** each reader yielded up to 2 s whenever a change was due. A deployment's checks hold the lock and read objects
on a second thread, whose reads then yielded to a change that the checks themselves held off. The `resize` scenario showed deployments of 14 to 19 s on a busy machine. Now nobody yields while a holder is over 2 s old;
the same seed's slowest deployment then took 3.4 s, on a somewhat less busy machine.

## Balancing

A shard that is 60% busy and has 1.2 times the mean load, in six samples over 30 s, gives the lightest shard a run of hash buckets with at most half of their difference. Each move lowers the sum of squared loads, so a steady load cannot make it
cycle. On 50 generated loads over 2 to 16 shards it stops within two moves per shard.

On a real cluster with one saturated worker, 3,000 ticking objects on three shards went from 2,488, 252 and 260 to 1,086, 1,080 and 834, in three moves 30 s apart. That run also shows a weakness: one worker served
all shards, so the moves evened out the leaders but could not relieve it. The trigger by a busy sequencer has not been seen on a real cluster.

## Measurements

Single runs on one shared machine. [The full load](../../measurements/0.5.0/shard-changes.md) ran on separate machines.

| Run | Result |
|---|---|
| `bench --scale 0.05 --workers 3 --stores 5 --gateways 2 --shards 1`, 8 cores, `shard-add` | 26 s, longest pause 330 ms, slowest command 1.2 s, none failed |
| The same, `shard-remove` | 12 s, longest pause 220 ms, slowest command 1.0 s, none failed |
| The same, `zone-kill` | All objects ran again after 1.8 s, and latency was normal after 2.0 s |
| The same, steady p50 on 1 and on 4 shards | 11 and 105 ms. Without partition keys, and with five replicas of each shard on the same 8 cores, more shards only add work |
| `chaos --scenario resize-faults`, 7 seeds | No violation; every change ended by itself |
| Two shards on six store nodes. All three nodes of one are killed for 60 s, with the control majority. 500 calls/s and 2,000 ticks/s on the other each send to it | No call failed. p99 was 35 to 46 ms before, 11 to 62 ms during the outage, and 240 ms in the 10 s of the restart. All 323,251 messages arrived once |
