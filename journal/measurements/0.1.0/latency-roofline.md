# Why commands miss 25 ms, and the cluster 16 cores

Figures are from scale 1 on 32 vCPUs of an AMD EPYC.

## Latency is commits in sequence

Medians of one 10 s phase, against the commits that each command waits for, counted from the scripts:

| Command | Commits in sequence | p50, ms |
|---|---|---|
| `getStatus`, `search` | 1 (the leader's confirmation) | 19, 22 |
| `walk`, `say`, `look` | 3 | 50 to 51 |
| `attack`, `go`, `drop` | 5 | 78 to 82 |
| `list` | 7 | 106 |
| `buyOut` | 9 | 133 |

That is a line of 14 ms per commit. Commands with 9 or more are 4.6% of the mix, so the p99 of all commands is above their median:
25 ms would need a hop below 2.8 ms. The commit alone takes 3.1 to 4.5 ms here, of which the device's write and flush take about 0.5 ms; the rest
is eight hand-offs between threads. An idle cluster on the same machine [takes 1.5 ms per hop](restate.md).

The remainder of a hop is [batching delay](../../decisions/execution/wake-up-pacing.md), about 6 ms, and waiting for a CPU. Removing the delay costs CPU
that the machine lacks, and gained nothing. Schedstat shows shard threads waiting 2.2 s for each 3.8 s that they run, and log
threads 1.7 s for 0.7 s, while 8 CPUs are idle.

## CPU

| Threads | Cores |
|---|---|
| Executors | 8.6 |
| Shards: 6 leaders at 0.4 to 0.5, 12 followers at 0.1 | 3.8 |
| Gateways, a third of it `send` and `recv` | 2.3 |
| Raft and its log | 1.5 |
| Store sockets | 1.4 |
| Checkpoints and flushes | 1.6 |
| Compaction | 0.1 to 3.8, about 1.2 on average |
| Collectors, readers and the JIT | 1.1 |

No function has more than 6.5% of a shard thread, or 5.2% of an executor (`send`). The cost is [cache misses](cache-misses.md).

## Designs not built

Gains are estimates.

| Design | Gain | Why not |
|---|---|---|
| Deliver messages before their sender's commit, and hold only replies | Every command waits for about one commit, but keeps the other 10 ms of each hop | A failed leader would have to roll back objects on other shards, so a store election would reload objects |
| Unlogged queries between objects | 6% of the turns | A query still waits for the leader's confirmation, which takes as long as a commit |
| No record for a resumed turn that changes nothing | Up to 0.9 cores of the stores | Its message would stay in the outbox until the next tick, on three heaps |
| Resolve an exchange before its participants have settled | 2 commits of each trade | A player could be told of a purchase and then not find the item |
| Twice the checkpoint interval | 1.3 cores | 2.5 GiB more memory, and twice the log to replay after a restart |
| One sync for all of a node's shards | Part of the log threads' 0.7 cores | The sync is a sixth of a commit |
| Rhino | [None](../../reviews/script-review.md) | Scripts are compiled to JVM bytecode already |
