# New nodes on two cores were overloaded before a test's first fault

**Found by** CI: three attempts of `StoreMaintenanceClusterTest` ended in `outcome_unknown`, and 206 in `overloaded`. On two pinned cores beside one to three busy loops,
14 of 24 runs failed likewise; 8 without a loop passed.

**Cause.** Nearly all failed calls were sent in the load's first 15 s, before the first maintenance step or during it. In one history a simple call took 1.6 to 3 s then, and 0.1 s
while nodes were added and removed. The nodes were still interpreting most of their code. The [lower compilation thresholds](restart-on-slow-cores.md) applied only to `chaos`.

**Fix.** Every local cluster with two or more nodes per core compiles at a tenth of the usual thresholds. The test is unchanged.

| Busy loops | Before | After |
|---|---|---|
| 2 | 0 of 3 passed; 298 to 563 attempts rejected | 3 of 3; none rejected |
| 3 | 1 of 8 passed | 6 of 6; none rejected; the slowest call took 2.8 to 7.6 s of its 10 s |

**No clear further gain.** A scale of 0.03, the serial collector, and huge pages for the worker.

**Cost.** More methods are compiled: a model testing the fix measured up to 26 MB of code instead of 11 MB, so the code cache may now grow to 240 MiB. The test's duration did not change measurably.
