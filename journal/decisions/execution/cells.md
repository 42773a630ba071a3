# Cells

Version: 0.5.0.

**Problem.** Every worker registered with every shard. On separate machines, nine shards answered 200 workers no sooner than one, and the workers used 67 cores
instead of 40: each leader still had 200 connections, so its frame period stayed at 12 ms. A prototype with one fixed shard per worker cut the period to 4 ms, and a leader's failure
from 2.2 to 0.9 s. It had no assignment, no substitutes and no way to change a cell.

## The assignment

| Option | Assessment |
|---|---|
| Rendezvous hashing of workers over shards | Needs no state, but cell sizes and zones are only even on average. With 8 workers per shard, some cells would have 3 |
| Exactly max(8S, W) memberships, so that workers serve different numbers of shards | One move when W falls below 8S, but some workers then get twice the objects of others |
| The same number for every worker, repaired from the previous assignment | Chosen. Zones are evened first, then sizes; the second step cannot undo the first. In 6,000 random steps, a join or leave moved at most two others per shard of that worker |

The weak spot is W = 8S, where one worker fewer doubles everyone's shards. That is also the size that people will choose. A stopped worker therefore stays a member for
5 minutes. A plain timeout would have counted the old and new names of a rolling replacement twice, so a new name displaces a stopped one at once.

## Substitutes without the control group

| Option | Assessment |
|---|---|
| Each shard's first substitutes watch its leader | Doubles the leader's connections, and fails if those workers are down too |
| Store nodes gossip the counts, and answer pings with them | The simulator does not run that layer |
| Leaders report their counts over the channels, and a worker asks a leader of its own | Chosen. No further connection, and any survivor can step in. A worker whose own shards are silent asks all |

The order of substitutes is derived from the stored assignment. Storing it would take W × S names.

Two rules came from thinking through wrong versions. A count of attached sessions is 0 after each election, which would summon substitutes, so the count is of registrations.
And a substitute that leaves when the count is high enough counts the other substitutes, so all would leave together; it counts only assigned workers that can take objects.
The same rule covers a worker whose assignment has changed, so an outdated assignment cannot empty a shard.

## Connections

A router needs the replicas' addresses before it connects. Learning them only from connected replicas would hide a new replica until it led. Each store node therefore announces
all locations that it knows, and a router unites the announcements. While a group has no leader, it asks one more node every 2 s. Connecting to all nodes at once
would make an outage of the control group a burst of handshakes from every worker.

Pings now name the sender's shards. Otherwise a replica of the control group, which every worker pings, would look better than the other replicas of its shards, and attract all their leaders.

## Results

All on one machine that other work kept saturated.

| Check | Result |
|---|---|
| 24 workers, 9 store nodes, 3 shards with 3 replicas | Each worker registered with one shard, and had 11 to 13 sockets. The gateway, which uses every shard as each worker did, had 28 |
| All 8 workers of a shard killed under load, of 12 | Every object answered within 2.3 and 3.2 s, in two runs |
| `simulate --cells`, 400 seeds | No violation in 399,000 operations and 26,800 faults |
| `chaos` with 12 workers and 2 gateways: `random`, `partial-partition`, `leader-unreachable`, `full-restart` | Passed, with one seed |

The gain in capacity is not measured. A comparison with 32 workers did not finish its import in 6 minutes, because the machine was overloaded. It needs separate machines.
