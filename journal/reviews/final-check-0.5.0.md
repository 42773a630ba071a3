# Final independent check of 0.5.0

By a model that wrote none of the product, apart from the `reason` of a listed dead letter, which another model reviewed. It checked [this list of promises](promises-0.5.0.md)
on commit 39d31794, with seeds that were drawn once. Commit 4b2cf0bd then moved one line of the importer. It was read, and only the upgrade from 0.4.0 ran on it, with seed 74023, and passed.

**No run lost an acknowledged write or gave a wrong answer.** Six runs [failed](#failures) for other reasons.

About nine clusters and the simulator ran at once on 28 cores of one machine, at a load of 100 to 200, so no time here is a measurement.

## Runs

| Check | Seeds | Result |
|---|---|---|
| `chaos`: the 30 named scenarios on three shards; all but `cell-loss`, which needs cells, on one; `zone-loss` with five replicas and two gateways | 73300 to 73329; 73100 to 73129; 73050 | 57 of 60 passed. `resize` on both, and `zones` on three shards, had attempts that timed out |
| `chaos`, random faults | 73500 to 73529: the even ones on three shards, the odd ones on one | All 30 passed |
| `simulate` | 1,500 from 7300000; 2,000 from 7305000; 700 with `--moves` from 7302000; 400 with `--cells` from 7303000; 400 with `--volatile` from 7304000 | All 5,000 passed |
| The 74 reproductions of earlier bugs, [ten of them adapted](#adapted-reproductions) | | All passed |
| Their six loads | 73031 to 73036 | Five passed. In that of the store, turns passed the CPU limit |
| `tests/independent-check`, full | 73030 | Passed, and rejected all 77 corrupted records |
| A data directory, backup and export of 0.1.0, 0.2.0, 0.3.0 and 0.4.0 | 73020 to 73023 | All twelve opened whole |
| The release archive, unpacked under a path with a space, with the checkout hidden and an empty environment | | `train-nodes`, `bench --scale 0.02` with five faults, and `chaos` passed |
| `check-indexes`, `check-transactions`, `compare-views` of [`fault-load`](../../experiments/fault-load/README.md) | 73037, 73038, 73040 | Passed |
| Its `check-features`, `check-index-features`, `check-exploit`, `check-resize` | | Passed; two cases of the last only after a correction of the script |

Each earlier release was built from its commit, and ran 1,500 to 2,400 calls on three replicas and three shards. Its backup was taken under load, and its nodes were killed with open work.
The check then required every acknowledged call once, the saved replies, all messages in order, the sum of gold, each item's holder and a clean `audit`. Each imported object equalled the earlier version's.

### Recorded histories

Each run of `fault-load/run.mjs` had 150 s of faults, object moves and deployments.

| Seed | Cluster and load | Writes | Faults | Violations |
|---|---|---|---|---|
| 73001 | Nine workers in cells, a gateway, partition keys, signals | 2,246 | 24 | None |
| 73002 | TLS, a gateway, signals, 15 changes of the shards, a replaced authority | 2,296 | 23 | None |
| 73008 | TLS, cells, two gateways, 19 changes of the shards, two replaced authorities | 2,168 | 17 | None |
| 73003 | Power loss of all, most or one of the store nodes; 100,016 ticks | 3,882 | 12 | None |
| 73004 | Power loss during 19 changes of the shards | 2,893 | 10 | None |
| 73005 | Power loss of a single store node | 4,794 | 10 | None |
| 73012 | Power loss twice in a row; 70 s | 620 | 2 | None |
| 73006 | 41 announced collections | 3,035 | 25 | One worker exited |
| 73007 | Overload, with 363,391 ticks | 3,458 | 18 | None |
| 73009 | 822,664 ticks, large states and bursts, with both compilers | 2,976 | 21 | None |
| 73010 | Five replicas, 15 changes of the shards | 3,063 | 10 | None |

A power loss here shuts down an ext4 file system in a file, without writing its journal or page cache. That tests `fsync`, but neither a disk's own cache nor torn sectors.
As a control, jars of 9d1df9cc without the log's sync had 104 violations of B2 in one run.

## Failures

| Run | What failed | Cause | Fate |
|---|---|---|---|
| `resize`, three shards | 874 attempts timed out, and the scenario allows none. The history had no violation | Transactions on its six traders run in series, so their rate follows the time of a commit. A plain write took 64 to 96 ms, and they fell behind the offered rate | The same seed failed again at a higher priority, with 25 timeouts and writes of 34 to 92 ms. It passed on six cores of its own |
| `zones`, three shards | 124 attempts, likewise | The same, at 54 to 108 ms | The same seed passed at a higher priority |
| `resize`, one shard | Two attempts passed a client timeout of 500 ms | They were sent to new JVMs, and ended before the first change of the shards began | The same seed passed at a higher priority |
| `run.mjs --collections` | A worker with a heap of 512 MiB ran out of memory, and exited | A script filled the heap before the polling watchdog stopped it. `check-heap-filling.mjs` had 2 exits in 80 such turns, and none with 1 or 2 GiB | Not fixed; a [known limit](../../docs/known-issues.md#limits-without-a-known-fix) |
| The store's load | 18 of 526 calls failed on the CPU limit or its budget | They send 28 MB in one turn, and the load turns off the optimizing compiler. A profile has the time in joining, encoding and hashing the strings | Not changed: the limit applies as documented. Its other checks passed |
| `check-resize.mjs` | The script ended at a refused `shard add` | It had just killed a store node itself, so the refusal was right | The script now repeats that request. Its two remaining cases passed |

The repeated runs only test the causes. The three scenarios count as failed.

## Before the final commit

The same driver ran on 9d1df9cc and four later commits, with seeds from 41000 to 45999: all reproductions and their loads, the four upgrades, 1,000 simulator seeds, 35 `chaos` runs and ten of the histories above.

| Finding | State |
|---|---|
| No listing showed the reasons `handler_terminated` and `unhandled_rejection`, by which the manual names dead letters | Fixed; `OperatorClusterTest` |
| The exit of small workers, and the store's load | As above |
| Six `chaos` runs failed on timeouts, on `overloaded` or on a lack of successful crafts, at a load of 85 to 170. No promise was violated | In each, calls of the traders had queued for seconds. Two of those scenarios passed on less busy cores, as fast as 9d1df9cc beside them |
| On such starved cores, leaders handed over for packet loss on loopback, with 7 losses against their peers' 5 and 4 | Reported; not checked again |
| Two runs with power loss had calls without an outcome after 150 s | The new fault had kept the cluster down for most of the run. It now requires all calls to end within 60 s of a restart |
| `check-index-features.mjs` read an archive before its first cut | The script now waits for one |

[Another model reviewed](test-debt-0.5.0.md) the last two changes, that of `check-resize.mjs` and the adaptations below. It found that a second power loss during the retries no longer occurred, which the fault `power-loss-twice` has restored. `DuplicateNodeTest`, which that model changed, is as strict as before: only its fake peer's shard map differs.

## Adapted reproductions

Each follows a changed guarantee in the [changelog](../../CHANGELOG.md#changed-guarantees), and expects one exact result.

| Cases | Adaptation |
|---|---|
| Six about failed turns, which earlier checks skipped | `//! keep-changes`, and the result that Node.js gives |
| Two whose worlds keep a change, but that test something else | `//! keep-changes` only. A failed turn no longer reloads its object, so they no longer reach the reload that caused their bugs |
| One that cancels a handler which awaits a call | `--force` |
| One about event numbers after an import | A gap from the next number, then the event |
| The loads of the core and of scripts | Their models follow the first-turn rule. The latter requires one dead letter per terminated handler |

## Not run

- Each random seed on both shard counts.
- A power loss of a real machine, and the customer's three failures at full size. [Another model ran both](../measurements/0.5.0/faults-on-separate-machines.md).
- Full or slow disks and clock jumps on real processes, beyond the reproductions; the Helm chart; fuzzing.
