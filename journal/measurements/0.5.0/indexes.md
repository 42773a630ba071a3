# Indexes and bulk sends

Single runs of [`experiments/indexes`](../../../experiments/indexes/README.md), with three workers and three store nodes on 8 cores of a shared host. The code was that of commits d89df839 to 1aa55261, except where stated.
[The design](../../decisions/store/indexes.md) has the reasons.

## Finds

One shard held 2,000,000 orcs and 200,000 players. The target for a page of 100 is 10 ms.

| Page of 100, p50 / p99 in ms | Idle | With 5,000 changes of keys a second |
|---|---|---|
| `client.find` | 3.2 / 6.0 | 4.3 / 17.5 |
| `ctx.find` in a query | 4.1 / 6.7 | 5.9 / 16.7 |

The first 1,000 finds took 4.0 / 11.7 ms, and are not in the table. The 6,000 idle finds coincided with 79 activations, whose cause was not examined; `IndexTest` shows that a find activates no result.
With the buckets described below, on shared cores, the four cells were 4.5 / 16, 5.5 / 14, 5.1 / 20 and 8.0 / 24 ms, column by column, and the idle finds coincided with no activation.
The build took 63.5 s, and calls took 11.6 / 89 ms meanwhile, on cold code. With 100,000 orcs on two shards and shared cores, it took 2.6 s, and a page 3.3 ms.

## A turn that changes a key

The tick changes one number, so the key's share is as large as it can be. The target is at most 15% more CPU, for workers and store nodes together. **It was missed, at 18%.**
Each row is `ticks:60000:12:4`, which is 60,000 changes and one find a second. The figures are means of four intervals, in µs per tick.

| The leader's recent rows | Cores | Without an index | With one | Increase | Range of the pairs |
|---|---|---|---|---|---|
| In a red-black tree | Reserved | 32.9 | 42.2 | 28% | 17 to 36% |
| In unsorted buckets (`RowBuckets`), as now | Shared | 34.6 | 40.9 | 18% | 9 to 33% |

At 50,000 changes a second, the tree took 40% of the leader's samples, and the buckets 9%. The totals are noisy, and their ranges overlap. About 1.2 µs of the rest is the worker's. At 30,000 changes a second the tree
cost 9 to 14%, and at 6,000 the difference was below the noise, because fixed costs then dominate. The intervals may contain no checkpoint, which writes two index rows per changed object.

Two later runs had intervals of 20 and 12 s on reserved cores of a saturated host. Before the checkpoint sorted copied prefixes of its rows, the pairs gave 3 and 20%; afterwards, at 042268bc, 14 and 25%.
**The target is still missed,** and the noise hides that change's gain. A profile of the first run attributed about 4 µs of 39 to index code: 1.2 to checkpoints, half of it the sort, 1.6 to the leader's recent rows,
0.7 to cache misses when each replica replaces the keys, and 0.5 to the worker. The rest of the difference was not attributed.

In 20 s of that run, before any indexed object existed, index code had 4 of the store nodes' 7,750 samples and none of the workers' 1,284. A world without indexes therefore pays under 0.1%, as far as a profile can see
inlined null checks.

## Bulk sends

The targets are 200,000 objects in 10 s, without slowing players.

| Send to 200,000 inactive players | Duration, s | CPU of workers and stores, s | p99 of calls to active players, ms |
|---|---|---|---|
| First | 7.2 | 17 and 24 | 109 |
| Second | 6.0 | 13 and 18 | 30 |
| Third | 5.5 | 9 and 19 | 21 |

**Players were slowed.** Calls to active players took about 3 ms at p50 and 6 to 19 ms at p99 before a send, and 6 to 7.6 ms at p50 during it. Flow control holds back a job only at a queueing delay of 20 ms.
On cores shared with other work, sends took 14.6 and 9.0 s. The store's profile was flat: reading headers took 5.6%, and listing IDs 2.9%.

Calls wait behind a whole page in each queue, so its size trades their latency against the duration. These are consecutive sends on one cluster with 8 reserved cores, after two that warmed it up:

| Page size, and pages in transit | Duration, s | p50 of calls to active players before and during it, ms | p99 during it, ms |
|---|---|---|---|
| 500, 2 (as before; two runs) | 4.5, 5.0 | 3.5 to 5.0, 2.4 to 4.5 | 19, 15 |
| 500, 1 | 6.3 | 3.1 to 6.1 | 19 |
| 500, 2, at 21,000 a second | 9.5 | 3.5 to 4.9 | 14 |
| **250, 2 (as now)** | 6.5 | 3.4 to 4.1 | 13 |
| 125, 2 | 10.3 | 3.1 to 3.7 | 9 |
| 125, 4 | 13.3 | 3.2 to 4.8 | 12 |
| 60, 2 | 14.0 | 3.5 to 2.8 | 8 |

**Players are still slowed,** by a fifth in that one run. With the host saturated, so that calls took 5 ms before the send, pages of 200 took 13 to 15 s in four warm runs, and p50 rose by 35 to 63%. Both targets were then missed.
Each receiver is activated, runs and is released, for 150 to 300 µs of CPU over three replicas and a worker, in the same log and threads as players' calls.

## Faults

| Check | Result |
|---|---|
| `IndexFaultTest`, in the simulator | 120 seeds passed |
| `RecoveredIndexTest` | After one shard continues from an older log, with no index, the same or another one, finds have the surviving states' keys |
| `IndexMutationTest` | The checkers report each of four planted defects |
| `faults:20000:10000`, from two shards, with three shard changes and three kills | 18,585 finds had the preceding write. 20,000 keys equalled the export, and 10,000 players had each of five mails once. A second run, with the buckets, also passed |

## Export and audit

On the 2,200,005 objects above, with heavily shared cores and a profiler on the leader, which spent 48% of its samples on one lookup per log segment. It now reads a page's logs in one scan, and the command
fetches the next page while it handles one. The two exports were identical. **The target of 20 s was missed.**

| Command, s | Before | After |
|---|---|---|
| `export` | 52.4 | 36.9 |
| `audit` | 37.8 | 21.9 |

What remains is one thread of the command that decodes and formats the objects, and about 5 s for the runtime records, which are read afterwards. The benchmark's larger objects were not measured. [Later figures](data-commands.md) are lower.
