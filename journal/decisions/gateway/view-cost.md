# The cost of a view's round

Version: 0.5.0.

**Problem.** With one watcher, a change of one of 10,000 members reached the client after 50 to 110 ms, and a computed view of 500 after up to 200 ms. A round was followed by a pause of 19 times its cost, so every cost counted 20 times.

## Changes

`ViewCostBenchmark`, median CPU time in µs to run the view + to build its patch, for 10,000 members on shared cores. Runs of one build differ by up to a factor of two.

| Build | An object of the state | An array | A `SortedMap` | Computed from every member |
|---|---|---|---|---|
| Before | 3 + 913 | 2 + 473 | 7 + 1,975 | 10,875 + 3,642 |
| Reads are bit masks, and a node has the index of its copy | 1 + 468 | 1 + 286 | 2 + 971 | 5,467 + 4,861 |
| A wide copy is patched, and small containers are not hashed | 1 + 44 | 1 + 31 | 1 + 35 | 5,302 + 3,508 |

- Views had used the recorder of handler replays, which keeps every value that was read, in a tree per node. `StateReads` keeps only slots. Listing a large object's keys no longer counts as reading its values.
- The index and a flag make each node 8 bytes larger.
- **A wrong guess:** that hash lookups were most of a wide copy. Without them, visiting an entry still took 30 to 90 ns, so the copy now notes which children have changed.
- A change of the wide container itself, such as a new member, still visits each of its entries.

## The pause

We printed each round's wall and CPU time on a cluster. A computed view of 10 members took 2 ms of CPU time, of 500 took 4 to 5 ms, and of 10,000 took 40 ms: 4 to 160 times the warm figures. CPU time was usually
over 80% of the wall time. So the cause is code that is not compiled yet, and that the pauses keep rare. Charging CPU time would not have helped.

| Option | Result |
|---|---|
| Views use any idle time | Not built. Callers in a closed loop leave the executor mostly idle, yet each round delays all of them |
| The executor's time counts once per turn since the previous round, from 2 to 20 times | **Chosen.** A busy executor behaves as before |
| The same for a round that leaves watches unserved | `ViewsTest` failed: one player's 50 costly watches ran 37 times, where it allows 19. Such rounds keep the factor 20 |
| Charge the time of all gateway threads, not only the busiest | The guild kept 92 to 109% of its calls, against 75 to 95%, but patches took 280 ms instead of 60 to 150. Four pairs per view. Rejected |

| One watcher, call to patch, p50 in ms | 10 members | 500 | 10,000 |
|---|---|---|---|
| Computed, with the cheaper rounds | 33 | 115 | 336 |
| And with the new pause | 8 | 10 | 52 |

**Its cost:** a call's record leaves after the round that follows it. Calls to the guild of 10,000 with a computed view took 52 ms at the median, where they had taken 8 with a p99 of 144.

## The watched guild

`bench views --repetitions 7` on 8 cores of a loaded machine, whose host withheld 0.9 of its 32. Unwatched, the guild served 11,500 to 12,000 calls a second. No value was wrong.

| View of 500 members, 500 watchers | Pairs, watched / unwatched in % | Their sum | Oldest change in a patch, p50 |
|---|---|---|---|
| `shared` | 41, 86, 81, 81, 103, 90, 83 | 82% | 56 ms |
| `private` | 109, 92, 91, 88, 87, 90, 113 | 95% | 92 ms |
| `computed` | 106, 101, 92, 94, 103, 95, 86 | 96% | 100 ms |

The benchmark's watchers now read with Netty. With the JDK's WebSocket client, on cores that builds also used, nine pairs each averaged 68, 79 and 80%. That client runs on the cluster's cores, but the two effects were not separated.
