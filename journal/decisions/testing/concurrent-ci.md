# Running the checks side by side

Version: 0.5.0. It supersedes the sequence in [the duration of CI](../../measurements/0.2.0/ci-duration.md).

**Problem.** `bin/test` took 40 to 48 minutes on two cores, and failed three times in five. It ran one thing at a time, because one cluster
saturates two cores. CI now has 32.

## The three failures

| Failure | Cause | Change |
|---|---|---|
| `StoreMaintenanceClusterTest` saw `outcome_unknown` | New nodes still interpreted their code, and were overloaded before the first maintenance step | [Local clusters on few cores compile earlier](../../bugs/0.5.0/after-0.4.0.md#new-nodes-on-two-cores-were-overloaded-before-a-tests-first-fault) |
| `cold-start` did not regain its tick schedule in 60 s | Late ticks run at twice the rate at most, so a catch-up lasts as long as the lag. On two slow cores the scenario took 158 s. This is inferred from the log and from [an earlier failure of the same kind](../../bugs/0.4.0/testing.md#fault-tests-failed-on-two-slow-cores) | None. On cores of half the usual speed, two are still too few |
| The short independent check reported clocks "ahead of schedule" | The check was wrong. It takes each clock's schedule from the least delayed tick before the first fault, and began the faults after a fixed 4 s. If all those ticks were late, every punctual tick looked early | The run also waits until each clock has three punctual ticks. The checker is unchanged |

To reproduce the third, a copy of the run paused both workers for 8 s right after the clocks had started. The old run reported 8 clocks that were up to
4.8 s ahead; the new one none, and it still rejected all 59 corrupted records. A late baseline could also have hidden a lost tick, so the new run is stricter.
The one failure that prompted this left no log, so that it had this cause is likely, not proven.

## Design

After one build with lint, four steps run at once: cluster tests, unit tests, the distribution test and the independent check. Surefire runs one class of cluster
tests for every four cores and 12 GiB. Unit tests run under `nice`, because most use virtual time and clusters do not. With fewer than eight cores or 24 GiB, the steps
run in sequence. No test changed.

| Option | Why not |
|---|---|
| Split `GuaranteesClusterTest` | It takes 150 s on these cores, and is not the longest step. One cluster that lives through 14 faults is the stricter test |
| Pin each cluster to its own cores | It needs a wrapper around each forked JVM, works only on Linux, and the first run passed without it |
| Run all modules' unit tests from one queue | Maven tests a module only after those that it depends on, which makes this the longest step. Removing that would save about 2 minutes, for a launcher of our own |

## What concurrency and faster cores exposed

| Failure | Cause | Change |
|---|---|---|
| `NettyNetworkTest` could not bind | Tests picked an ephemeral port and bound it later, and another test's connection took it | All tests use `Ports`, which hands out blocks below the ephemeral range |
| `RetryTest` got no response | Its scripted server copied a map that the test was filling | A concurrent map |
| `crossing-chains` found no interrupted handler | It required an end 500 ms after the kill, and the failover had become faster | It requires that the handler's object ran nothing for half a lease. A model that did not write this judged it as strict |

## Duration

The first run, on 32 cores that eight other builds shared (load average up to 77):

| Step | Seconds |
|---|---|
| Build with lint, beside the JavaScript checks (23 s) | 131 |
| Then at once: unit tests; cluster tests; distribution and independent check | 301; 188; 105 |
| All | 442 |

Commit 1c8fbdd1 took 632 to 753 s on 32 cores, in four runs. On four cores, where the steps run in sequence, it passed in 2,009 s (one run): 143 s for the build,
1,126 for cluster tests and 633 for unit tests. The simulator's tests, which began only after the script engine's and the gateway's, are now a step of their own.
