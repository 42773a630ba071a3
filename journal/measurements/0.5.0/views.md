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

## The owner's time for one changed member

`ViewCostBenchmark`: median thread CPU time in µs, to run the view + to build its patch, at a load average of 195.

| The view returns | 10 members | 500 | 10,000 |
|---|---|---|---|
| An object of the state | 2 + 4 | 1 + 27 | 3 + 828 |
| An array of the state | 1 + 3 | 1 + 22 | 2 + 658 |
| A `SortedMap` of the state | 1 + 4 | 1 + 36 | 6 + 2,114 |
| A new array, from every member | 6 + 6 | 274 + 153 | 13,705 + 4,034 |
