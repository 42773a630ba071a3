# From one shard to four and back, under the full load

## The question

Does the world keep its rates and answers while all its objects change their shard, and how long does that take? Four shards need twelve store nodes, which one machine cannot run beside the full load.

## Setup

`benchmark/fleet` with TLS and `--scale 1 --partition-keys --warm-up 45 --duration 20 --faults shard-add,shard-remove`: 2,000,000 objects, of which 300,000 tick, and 40,000 commands a second.
Twelve store nodes of 8 vCPUs; 20 workers, 5 gateways and 5 generators of 4 vCPUs. The hosts are [noisy](shard-capacity.md#setup).

## Commit 295b1afa, one run

| Phase | Seconds | Longest pause of a slice | Commands p50 / p99 / max, ms | Cores: workers and gateways + stores |
|---|---|---|---|---|
| One shard | | | 34 / 146 / 446 | 19.1 + 8.1 |
| To four | 366 | 548 ms | 61 / 344 / 1,966 | 19.6 + 14.0 |
| Four shards | | | 61 / 255 / 750 | 20.8 + 15.5 |
| To one | 371 | 844 ms | 76 / 502 / 2,900 | 19.5 + 14.6 |
| One shard again | | | 38 / 156 / 479 | 17.0 + 8.7 |

The load was held, no command failed, and the final check found no violation. **Both directions missed the target of 300 s.** No slice paused for 1 s, but the slowest commands took 2 and 3 s.
At this load four shards are slower than one and use twice the stores' cores, since a hop between shards costs a commit.

A first attempt was refused, because all store nodes counted as low on disk space: their file system reserves three quarters of its blocks, and those were counted as capacity.
Without any fault, shards took the objects from a slow worker 26 times in nine minutes, for round trips of 26 to 57 ms against 3 to 9.

## Commit 64f121c6, with pipelined copies, one run

| Phase | Seconds | Longest pause of a slice | Commands p50 / p99 / max, ms | Cores: workers and gateways + stores |
|---|---|---|---|---|
| One shard | | | 32 / 122 / 586 | 15.0 + 7.6 |
| To four | **139** | 211 ms | 65 / 379 / 2,245 | 16.4 + 15.8 |
| Four shards | | | 56 / 247 / 590 | 17.5 + 16.5 |
| To one | **76** | 245 ms | 71 / 428 / 1,114 | 16.8 + 16.1 |
| One shard again | | | 45 / 191 / 553 | 13.5 + 7.3 |

The load was held, no command failed, and the final check found no violation. Both directions meet the target. The shards' figure for a pause leaves out the destination's grant, and the slowest commands
took over 1 s, so it is not shown that no object waited that long. The ticks' p99.9 of lateness was at most 250 ms.
