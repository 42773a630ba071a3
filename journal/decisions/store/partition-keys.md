# Partition keys

Version: 0.5.0.

## Problem

With S shards, only 1/S of all messages stay in their shard. Each other one costs a commit, so a chain of calls gets slower as a cluster grows.

## Decision

The text in an ID's first braces selects its range, as in Redis Cluster. Only `ShardMap` looks at it: with the key's hash, all objects of a partition would tick in the same
millisecond, and enter a canary together.

| Option | Why not |
|---|---|
| A placement function in the scripts | Gateways and shards would run scripts to route, and a release could move objects |
| A table from object to shard | A lookup for each message, and state that grows with the world |
| A setting that the operator turns on | It would be off in most upgraded clusters, and turning it on with one such ID stored would lose that object |

An existing ID with braces would change its shard. So the map records whether keys are on, and [the upgrade](format-migration.md) turns them on unless it finds such an ID.
It also counts saved call IDs and waiting messages: an ID that has only a saved call would otherwise run that call again on another shard.

## Measurement

One handler makes 8 calls in sequence; 20 groups of 9 objects; 4 shards, 3 store nodes and 2 workers on 8 cores of a machine with a load average above 100.
One client sent 300 commands per round, alternately with and without keys. The first round was a warm-up.

| IDs | p50 | p99 |
|---|---|---|
| `unit/d7-3` | 44.9, 38.7, 34.3 ms | 75.7, 64.9, 58.9 ms |
| `unit/{d7}3` | 17.1, 13.2, 11.5 ms | 29.9, 22.9, 23.1 ms |
