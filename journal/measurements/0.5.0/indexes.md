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

A world without indexes runs null checks and one comparison of a record's marker. That cost was not measured.

## Bulk sends

The targets are 200,000 objects in 10 s, without slowing players.

| Send to 200,000 inactive players | Duration, s | CPU of workers and stores, s | p99 of calls to active players, ms |
|---|---|---|---|
| First | 7.2 | 17 and 24 | 109 |
| Second | 6.0 | 13 and 18 | 30 |
| Third | 5.5 | 9 and 19 | 21 |

**Players were slowed.** Calls to active players took about 3 ms at p50 and 6 to 19 ms at p99 before a send, and 6 to 7.6 ms at p50 during it. Flow control holds back a job only at a queueing delay of 20 ms.
On cores shared with other work, sends took 14.6 and 9.0 s. The store's profile was flat: reading headers took 5.6%, and listing IDs 2.9%.

## Faults

| Check | Result |
|---|---|
| `IndexFaultTest`, in the simulator | 120 seeds passed |
| `IndexMutationTest` | The checkers report each of four planted defects |
| `faults:20000:10000`, from two shards, with three shard changes and three kills | 18,585 finds had the preceding write. 20,000 keys equalled the export, and 10,000 players had each of five mails once. A second run, with the buckets, also passed |

## Export and audit

On the 2,200,005 objects above, with heavily shared cores and a profiler on the leader, which spent 48% of its samples on one lookup per log segment. It now reads a page's logs in one scan, and the command
fetches the next page while it handles one. The two exports were identical. **The target of 20 s was missed.**

| Command, s | Before | After |
|---|---|---|
| `export` | 52.4 | 36.9 |
| `audit` | 37.8 | 21.9 |

What remains is one thread of the command that decodes and formats the objects, and about 5 s for the runtime records, which are read afterwards. The benchmark's larger objects were not measured.
