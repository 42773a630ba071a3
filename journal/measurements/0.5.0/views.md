# Views

All runs shared a 32-core AMD EPYC VM with builds and tests, at the load average that each names. Ratios between adjacent runs mean more than absolute times.

## The first version

`bench views`, with 3 workers, 3 store nodes and the generator on 8 cores, at a load average of 90 to 100. The unwatched rate rose from 4,800 to 14,900 calls/s
during the run, as the code warmed up and the load changed.

| View of 500 members, 500 watchers | Watched / unwatched calls, three pairs | Call to patch, p50 |
|---|---|---|
| `shared`: returns state | 79%, 89%, 77% | 81 to 94 ms |
| `private`: reads the caller | 79%, 85%, 87% | 110 to 124 ms |
| `computed`: reads every member | 137%, 101%, 87% | 125 to 157 ms |

## With a burst of 1 s and a share of a 20th

The same command, twice. The noise exceeds the effect of either change on the call rate, so neither has a figure of its own.

| View | Three pairs, load average 100 to 120 | Seven pairs, load average 80 to 110 | Sum of the seven |
|---|---|---|---|
| `shared` | 68%, 87%, 124% | 105%, 84%, 86%, 87%, 100%, 76%, 90% | 89% |
| `private` | 121%, 112%, 74% | 95%, 78%, 100%, 75%, 71%, 88%, 78% | 83% |
| `computed` | 124%, 105%, 90% | 121%, 104%, 92%, 76%, 97%, 97%, 89% | 96% |

| One watcher, call to patch, p50 in ms | First version | First run | Second run |
|---|---|---|---|
| `shared` of 10 / 500 / 10,000 | 7 / 5 / 52 | 12 / 7 / 77 | 6 / 9 / 108 |
| `computed` of 10 / 500 / 10,000 | 22 / 93 / 342 | 38 / 54 / 354 | 6 / 206 / 336 |

**Open.** `computed` of 500 was charged 3 to 10 ms per round here, and takes 0.4 ms of CPU time when it is warm (below). Rounds are charged wall time, and are too
rare to be compiled soon; which of the two dominates was not measured. An idle executor could also give views more than a 20th. [Both were followed up](../../decisions/gateway/view-cost.md).

## 10,000 objects with one watch each

One TypeScript client with 128 calls in flight, at a load average of 80 to 100; a single run. All watches started in 0.75 s. One call to each object took 1.2 to 1.5 s
unwatched, and 1.0 to 1.5 s until every watch had its change. Directly after a worker's kill it took 1.4 s. No watch failed.

## Faults

`simulate --seed 770000 --count 100` passed, with 3,518 faults. `chaos --seed 7701 --gateways 2` found no violation in `worker-kill`, `store-leader-kill` and `hot-swap`.
It then failed in `gateway-failure`, before its history was checked, because two registrations of a silent worker expired at a load average of over 400.

## The owner's time for one changed member

`ViewCostBenchmark`: median thread CPU time in µs, to run the view + to build its patch, at a load average of 195.

| The view returns | 10 members | 500 | 10,000 |
|---|---|---|---|
| An object of the state | 2 + 4 | 1 + 27 | 3 + 828 |
| An array of the state | 1 + 3 | 1 + 22 | 2 + 658 |
| A `SortedMap` of the state | 1 + 4 | 1 + 36 | 6 + 2,114 |
| A new array, from every member | 6 + 6 | 274 + 153 | 13,705 + 4,034 |

In the seven pairs, the three views ran 10,000, 10,400 and 9,500 unwatched calls a second. A patch's oldest change was 117, 147 and 170 ms old (p50), and a call cost
each watcher 16, 15 and 11 bytes.
