# A load generator in partitions

Version: 0.5.0.

## The problem

One process held the models of all players, and passed every command and reply through relays that held only the sockets. Its link was near its
limit at scale 2, and the target is scale 10. The relays also added two network traversals to every latency.

The obstacle was the check. In the mesh, every reply gives an object's number of writes, which must be at least the highest that *any* client had seen before the
command began, and at most the number that all clients had sent when it ended. One process knows both at once. Several do not.

## Options for that check

Only the last was built. The sizes of the others are estimates for scale 10, with 900,000 accesses to shared objects a second.

| Option | Staleness that it misses | Why not |
|---|---|---|
| Each generator checks only its own commands | Any, between partitions | It found 0 of the 782 violations below |
| Generators gossip their highest counts to all | The gossip interval | Each receives everything, so it does not scale. It gives no upper bound |
| Numbered rounds from the coordinator, without clocks | Two rounds, about 40 ms | As long as a command takes |
| Log everything, and check after the run | The clocks' error | About 10 GB for ten minutes |
| **Stream begins and ends to one generator per object, and merge them by time** | The clocks' error | Chosen |

Wall clocks differ by tens of milliseconds between machines, so they are not used. Each generator bounds its offset from the coordinator's monotonic clock by request and
response, and widens the bounds by 0.1% of their age for drift. A begin gets its earliest possible time, and an end its latest. An error therefore makes two accesses
concurrent, and cannot cause a false violation. The bounds were 0.4 to 1.1 ms wide on a heavily loaded loopback. The merged events go through the same `CounterModel` that a single generator uses.

**A planted defect.** The scripts were changed so that a read returns the number of the last write *by the reader's half of the players*. No generator can see that in its own commands. With two generators, 200 players and
10 s of load, the run reported 782 violations, all from the check across generators. `CrossPartitionCheckTest` keeps such defects.

## The auction house

The world's players choose listings from a model of all trades. Giving each generator its own listings would have been simplest, but it splits the most contested
item into one per generator, and scale 1 needs three generators where a process may open 20,000 files. That would have changed the workload. Trades are instead broadcast
every 5 ms through the coordinator, whose order all generators apply, so they agree on the ranks. Players choose from a view that is older by that much.

## Above scale 1

With a plain Zipf distribution, the mesh's busiest entity would get about 60,000 calls a second at scale 10, and the run would measure one executor. Cutting the weights off at 10,000 calls a second needs a table, and
the scripts draw their targets from a formula. So S objects share each rank at scale S, which is one line in both languages and keeps the busiest at 8,000.

A first idea was to stretch the continuous formula. It is wrong: the density at the first rank's left edge is 1.7 times its mean, which would exceed the cap.

With partition keys, players have none. A key of their home district would keep over 90% of their calls local for ever, which no game with travel can do.

## Costs

One generator's share of the mesh at scale 10, with 40,000 players, without a cluster, and once, on an overloaded machine:

| | |
|---|---|
| History sent, through the coordinator | 1.6 MB/s, with each write withdrawn and no read answered; replies make it about 2 |
| Checking it | 0.2 s per second, on one thread |
| Its part of a snapshot; its effects | 93 MB; 36 MB of JSON |
| Its models | 0.4 GB of heap |
| One snapshot in the coordinator | 2 GB |

The imported bytes at scales 0.01 and 1 have the same checksums as with 0.4.0's generator, in both workloads.

## Not shown

No run above scale 1.1 has been made, and that one timed out on a busy machine before its final check. Three auction houses with partition keys passed the whole check at scale 0.01, in a build whose house count was changed.
The import and both snapshots still go through the coordinator alone.
