# Leadership follows reachability

Version: 0.2.0.

## Problem

Raft keeps a leader that reaches a majority. The world also needs it to be reached by workers, and to reach the other
groups' leaders. Cutting all workers off from one store node took its shard down: with resets leadership never moved, and
with packet loss balancing moved it back after 30 s. Cutting one link between store nodes stalled their shards' channels,
and a deployment with them.

## Options

| Option | Assessment |
|---|---|
| Extend the shard's rule "most of my workers are silent" | Only a leader has that evidence. It cannot tell dead workers from a partition, nor which node is better |
| Relay all traffic through a third node | Covers every connected graph, but puts routing and a second hop into the path of a turn |
| Rank store nodes by their number of reachable peers | Moves leaders although only a follower is affected, and equal counts do not imply that two leaders reach each other |
| Every node measures what it would reach as leader | Chosen |

Each worker probes every store node five times a second on a connection of its own, and store nodes acknowledge each
other's status messages. A status carries the resulting counts. `LeaderPolicy` moves a group when its leader is reached by
less than two thirds of the workers of another voter, or reaches fewer groups' leaders. Each move for the second reason
connects more pairs of leaders, so moves end. A reason must last 0.6 to 0.8 s, since statuses differ in age.

There is no preferred leader any more. It made every restart cost a second interruption, onto a cold JVM. A shard moves
for balance only to a node that leads at least two fewer and reaches as much. Nothing has to remember a partition: a node
gets no leadership for as long as its counts are low.

## Results

Three nodes in one JVM, single runs: the worker knew new leaders 1.24 s after its connections were reset, and 1.53 s
after one direction was blocked. A change of settings across a cut link between two leaders took 1.1 s. On real processes,
deployments across each of the three links took 2.1, 1.6 and 1.2 s.

## Bug: one worker without the control group stalled its objects for good

The first run of `partial-partition` failed. One worker of three had lost only the node that led the control group, which
rightly moved nothing. It kept its objects on a shard that it reached, could not fetch the next release, and ran none of
them. I had considered only an even split of the workers, for which shards follow the workers that reach the control leader.

| Fix | Assessment |
|---|---|
| The worker gives up its leases | Reloads its objects, and its gateway keeps old token keys |
| Keep the control leader with a shard's | Works for one shard only |
| After two missed heartbeats, read releases and the configuration through a shard's leader | Chosen. That leader reaches the control leader, by the rule above |

With the same seed, all objects then answered 3.5 s after that deployment, and all five partitions passed.

## Bug: leaders that could not reach each other stayed so

`chaos --seed 606` failed its liveness check, the only one of seeds 600 to 631. A shard's leader did not reach the control group's, so a
worker could not load a new release. The only node that reached both had too few workers, and the policy refused every such successor.

`FailedLinksTest` now runs the policy on a model: three store nodes, three workers, three groups, every set of failed worker links, with
and without a failed store link, from every choice of leaders.

| Order of the criteria | Result |
|---|---|
| Workers, then leaders | The bug |
| Any worker at all, then leaders, then workers | Passed the seed once. Stuck in the model when no worker reaches the only node between two leaders |
| Leaders, then workers; among nodes without workers, more store nodes | Chosen. All 27,594 cases end with connected leaders that workers reach |

A group can now be led for a second or two by a node that no worker reaches, on its way to a better one. The last criterion lets a
leader find a node with workers that it does not reach itself.

## Not covered

- The gateway of a worker in the cut-off third answers `unavailable` for that shard. Its clients need another gateway.
