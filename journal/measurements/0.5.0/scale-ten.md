# Ten times the full world

## The questions

They need separate machines: the load is ten times what 32 cores hold.

1. Does the world with partition keys and 20,000,000 stored objects hold at scale 10, and what breaks first?
2. Does the mesh still collapse, and which scale do 4, 8 and more shards hold?
3. How long do failovers take on separate machines, with a warm leader?

## Setup

Commit 437a5266 without method profiles, `benchmark/fleet` with TLS. Each shard has three store nodes of 8 vCPUs and eight workers of 4. Gateways and generators have 4 vCPUs, and 8,000 to 10,500 players each.
The network is a tunnel that uses the machines' cores. The median machine lost 0.1 cores to its host, and the worst 2.3 to 2.8. A loop of fixed work took 0.42 to 1.46 CPU seconds on the store machines, although all have
one processor model. Each row is one run.

## The world at scale 10

`--scale 10 --partition-keys`: 20,000,000 stored objects, 3,000,000 ticking, 400,000 players, and 30 s of steady state after a warm-up of 66 or 75 s. The import took 88 to 100 s, from 38 or 40 generators.
**No run held the load, and the target p99 is 200 ms.**

| Shards | Store machines | Turns/s | Commands/s | p50 / p99, ms | The gateways' own p99 | Ticks' p99 late by | Commit, ms: median leader; slowest | Cores: workers + stores | Final check |
|---|---|---|---|---|---|---|---|---|---|
| 12 | As they came | 6,110,000 | 405,000 | 193 / 3,490 | 945 | 60 s | 13; 23 | 127 + 94 | No violation |
| 16 | As they came | 5,940,000 | 396,000 | 198 / 4,096 | 1,108 | 60 s | 10; 40 | 138 + 102 | Not run |
| 14 | Without the 6 worst of 48 | 6,020,000 | 383,000 | 160 / 1,245 | 686 | 0.15 s | 9; 21 | 127 + 92 | Not run |

| Stage, ms, on 14 shards | Mean | p99 | Nodes' means: half | 90% | Last |
|---|---|---|---|---|---|
| `generator` | | 53 | | | |
| `gateway`, a whole command | 165 | 686 | 162 | 179 | 213 |
| `frame_period` | 8.8 | 21 | 8.2 | 11.4 | 11.7 |
| `round_trip` | 9.6 | 43 | 9.3 | 11.2 | 11.8 |
| `command_queue` | 1.4 | 11 | 1.0 | 2.5 | 8.3 |
| `batch_acknowledgement` | 25.7 | 81 | 24.3 | 40.1 | 53.1 |
| `sequencer_queue` | 2.3 | 24 | 1.3 | 4.8 | 7.7 |
| `commit` | 10.4 | 47 | 9.4 | 14.9 | 20.7 |
| `log_sync` | 0.4 | 2.1 | 0.4 | 0.6 | 0.8 |

Half of the 236 machines computed on at most 0.8 cores, sent on 0.9, and left 2.6 idle. The limit was not measured in these runs; at scale 2 it was 22 ms for `walk`.

What stands in the way, in this order:

1. **A saturated leader stays leader.** In the first two runs one shard fell behind: its sequencer used 0.77 to 0.79 cores for 235,000 records a second, while others did 300,000 to 370,000 on 0.5 to 0.7. Its machine
   showed little steal and short round trips, so `LeaderPolicy` saw no symptom, and followers stayed nearly idle. The same machine also failed the mesh on 8 shards. More shards only raise the chance of such a leader.
   The balancer began to move a range 100 s into the first run's load. Nodes need a measure of their processors' speed, which steal time is not.
2. **Some commands waited 30 s in every run.** In the third, all shards kept up, and no gateway's mean was over 213 ms. But 4% of the commands were missing, and four gateways had lost most of their clients.
   Overloaded generators and clients that leave silent gateways are both possible; the cause is not established.
3. **A hop between shards takes about 30 ms:** the tunnel's round trip is 9 ms under a leader's 10,000 to 18,000 frames a second, against 2 ms idle.

Wrong guess: that 16 shards would hold where 12 did not.

## The mesh

`--workload mesh --stored-objects 1 --warm-up 54 --duration 40`. The row of one shard is from [an earlier run](many-workers.md#with-cheaper-idle-traffic-and-the-new-admission).

| Shards | Scale | Turns/s | p50 / p99, ms | Retries | Held | [Before](shard-capacity.md) |
|---|---|---|---|---|---|---|
| 1 | 1 | 612,000 | 116 / 492 | 128 | Yes; no violation | Not held |
| 4 | 2 | 1,223,000 | 69 / 438 | 14,687 | Yes; no violation | Not held: p99 7,373 ms |
| 8 | 3.6 | 2,181,000 | 151 / 3,670 | 1,322,026 | No: 68 commands failed, and one shard's ticks fell behind. No final check | Scale 3 not held |

On four shards, stalls of up to 7 s in the warm-up and 3.7 s in the steady state passed without a collapse. `write` took 35 ms and `chain` 246, or 3.4 and 3.2 times their limits. The run on eight shards had the slow leader above.
**A factor of 1.8 from four shards to eight is still not shown.** Scale 5 and 16 shards were not run.

## Failovers

`--scale 1 --warm-up 51 --duration 12 --fault-duration 5`: 2,000,000 objects on one shard, 20 workers and 5 gateways. The load was held at 40 / 138 ms on 22.8 cores, no command failed, and the final check found no violation.
The kills were 18 s apart, and the workers stayed down. [The previous run](failovers-on-separate-machines.md) had other machines, and 30 / 108 ms.

| Killed | Objects | All writes, s | Recovery, s | Unaffected commands, p99 | Previous run's recovery |
|---|---|---|---|---|---|
| A worker | 18,596 | 0.44 | 0.55 | 161 ms | 2.85 |
| A worker | 10,376 | 0.37 | 0.51 | 108 ms | 0.67 |
| A worker | 10,425 | 0.34 | **0.61** | 150 ms | 0.57 |
| A worker | 22,134 | 0.41 | 0.55 | 163 ms | 0.56 |
| A worker | 23,516 | 0.45 | 0.59 | 137 ms | 0.55 |
| The leader | | 0.58 | **0.89** | | 6.32 |

**The targets of 0.5 and 0.8 s are missed by a tenth of a second.** The unaffected commands stayed within twice the steady state's p99. The tables are of the steady state, the slowest worker kill and the leader.

### Where the time goes

| Command, ms | Hops | Limit | p50 | p50 / limit | p99 |
|---|---|---|---|---|---|
| `attack` | 4 | 12.5 | 38.1 | 3.05 | 94.2 |
| `walk` | 2 | 9.48 | 36.6 | 3.86 | 74.8 |
| Idle chain of 5 | 8 | 18.6 | 12.1 | 0.65 | 15.6 |

On the idle cluster, a round trip (a TCP handshake from the benchmark) took 1.52 ms, and a sync 0.38 ms. The limit counts 8 network traversals and a sync for a write, 2 traversals for a hop within a shard, and 5 and a sync for a hop between shards. It counts no computing.

| Stage, ms | Mean | p50 | p99 | Nodes | Their means: half | 90% | Last | Last node |
|---|---|---|---|---|---|---|---|---|
| `generator` |  | 0.13 | 3.02 |  |  |  |  |  |
| `gateway` | 43.3 | 39.4 | 145 | 5 | 43.2 | 43.9 | 43.9 | gateway-165 |
| `frame_period` | 3.04 | 2.91 | 4.97 | 1 | 3.04 | 3.04 | 3.04 | store-214 |
| `round_trip` | 4.56 | 4.14 | 14.0 | 1 | 4.56 | 4.56 | 4.56 | store-214 |
| `command_queue` | 0.50 | 0.38 | 2.60 | 20 | 0.45 | 0.67 | 0.80 | worker-228-0 |
| `message_queue` | 0.38 | 0.24 | 2.24 | 20 | 0.33 | 0.51 | 0.53 | worker-229-0 |
| `batch_acknowledgement` | 19.9 | 19.8 | 48.9 | 20 | 19.7 | 21.0 | 21.3 | worker-240-0 |
| `sequencer_queue` | 1.03 | 0.50 | 6.90 | 1 | 1.03 | 1.03 | 1.03 | store-214 |
| `commit` | 8.80 | 8.33 | 23.2 | 1 | 8.80 | 8.80 | 8.80 | store-214 |
| `log_sync` | 0.74 | 0.55 | 3.84 | 3 | 0.86 | 0.90 | 0.90 | store-215 |

`gateway` is a whole command. `batch_acknowledgement` contains `sequencer_queue` and `commit`, which contains `log_sync`.

| Machine, cores | Computing | Kernel (sending) | Disk wait | Idle | Steal | Run queue | Sent MB/s | Disk MB/s | Disk busy % |
|---|---|---|---|---|---|---|---|---|---|
| Half of 35 | 0.48 | 0.39 | 0.00 | 2.91 | 0.11 | 0.05 | 5.06 | 0.00 | 0.00 |
| 90% | 0.77 | 1.24 | 0.00 | 3.31 | 0.59 | 0.50 | 17.8 | 0.004 | 0.03 |
| Highest | 2.79 | 2.12 | 0.09 | 7.12 | 1.40 | 2.33 | 172 | 63.1 | 20.7 |

| Threads, cores | Running | In the run queue | Running per node: half | Last | Last node |
|---|---|---|---|---|---|
| worker: `executor` | 10.3 | 0.25 | 0.49 | 0.73 | worker-228-0 |
| generator: `load` | 3.15 | 1.25 | 0.65 | 0.73 | generator-3 |
| gateway: `gateway` | 2.06 | 0.36 | 0.39 | 0.46 | gateway-165 |
| leader: `store-clients` | 1.61 | 1.03 | 1.61 | 1.61 | store-214 |
| worker: `C2 CompilerThre` | 0.94 | 0.03 | 0.05 | 0.08 | worker-244-0 |
| follower: `store-blocking` | 0.83 | 0.02 | 0.38 | 0.45 | store-216 |
| follower: `JRaft-FSMCaller` | 0.81 | 0.04 | 0.39 | 0.42 | store-216 |
| follower: `store-group` | 0.71 | 0.10 | 0.32 | 0.40 | store-216 |
| follower: `store-clients` | 0.65 | 0.38 | 0.31 | 0.35 | store-216 |
| follower: `store-reader` | 0.64 | 0.36 | 0.30 | 0.34 | store-216 |
| leader: `store-group` | 0.54 | 0.14 | 0.54 | 0.54 | store-214 |
| leader: `store-blocking` | 0.36 | 0.16 | 0.36 | 0.36 | store-214 |
| follower: `rocksdb:low` | 0.29 | 0.03 | 0.00 | 0.29 | store-215 |
| follower: `rocksdb:high` | 0.28 | 0.02 | 0.10 | 0.18 | store-215 |

| Slowest | Node | Stages | Their means, ms | Half of its role | Cause |
|---|---|---|---|---|---|
| follower | store-215 | log_sync | 0.90 | 0.86 | none: it is like its peers |
| gateway | gateway-165 | gateway | 43.9 | 43.2 | none: it is like its peers |
| leader | store-214 | sequencer_queue + commit | 9.82 | 9.82 | it has no peer; 0.44 cores stolen; 0.53 ms per sync; 3.42 cores used; 2.33 threads in the run queue |
| worker | worker-240-0 | command_queue + message_queue + batch_acknowledgement | 22.5 | 20.6 | none: it is like its peers |

### external worker-232-0

Recovery took 0.61 s for 10425 objects (writes 0.34, stalled 0.61). The limit is 0.26 s: the shortest lease (250 ms), during which logs can be loaded; one commit; and one write.

| Step, s from the signal | Nodes | First object | Last object: half of the nodes | 90% | Last | Last node |
|---|---|---|---|---|---|---|
| leader: suspected | 1 | 0.08 | 0.08 | 0.08 | 0.08 | store-214 |
| leader: successor_chosen | 1 | 0.08 | 0.10 | 0.10 | 0.10 | store-214 |
| worker: log_requested | 17 | 0.06 | 0.09 | 0.10 | 0.11 | worker-227-0 |
| worker: log_received | 17 | 0.07 | 0.15 | 0.17 | 0.18 | worker-233-0 |
| worker: copy_prepared | 17 | 0.07 | 0.15 | 0.18 | 0.19 | worker-227-0 |
| leader: expiry_proposed | 1 | 0.24 | 0.24 | 0.24 | 0.24 | store-214 |
| leader: expiry_applied | 1 | 0.25 | 0.26 | 0.26 | 0.26 | store-214 |
| leader: grant_sent | 1 | 0.25 | 0.26 | 0.26 | 0.26 | store-214 |
| worker: grant_received | 17 | 0.24 | 0.26 | 0.27 | 0.28 | worker-227-0 |
| worker: loaded | 17 | 0.24 | 0.26 | 0.27 | 0.28 | worker-227-0 |
| client: write acknowledged, by object |  |  | 0.32 | 0.34 | 0.34 |  |

Last was worker-227-0: waiting for other nodes: its own figures are like its peers'.

| Machine, cores | Computing | Kernel (sending) | Disk wait | Idle | Steal | Run queue | Sent MB/s | Disk MB/s | Disk busy % |
|---|---|---|---|---|---|---|---|---|---|
| Half of 32 | 0.52 | 0.63 | 0.00 | 2.75 | 0.08 | 0.06 | 6.34 | 0.00 | 0.00 |
| 90% | 0.93 | 1.23 | 0.00 | 3.36 | 1.10 | 0.55 | 18.0 | 0.62 | 0.31 |
| Highest | 2.38 | 1.93 | 0.10 | 6.80 | 2.27 | 1.60 | 166 | 73.9 | 23.8 |

### external :leader

Recovery took 0.89 s for 1000 objects (writes 0.58, stalled 0.89). The limit is 0.01 s: an election of two round trips and two syncs, without the time to detect the failure; one commit; and one write.

| Step, s from the signal | Nodes | First object | Last object: half of the nodes | 90% | Last | Last node |
|---|---|---|---|---|---|---|
| leader: elected | 1 | 0.11 | 0.11 | 0.11 | 0.11 | store-215 |
| leader: inputs_queued | 1 | 0.16 | 0.16 | 0.16 | 0.16 | store-215 |
| leader: executor_reattached | 1 | 0.23 | 0.32 | 0.32 | 0.32 | store-215 |
| client: write acknowledged, by object |  |  | 0.42 | 0.44 | 0.58 |  |

Last was store-215: it has no peer; 0.45 ms per sync; 3.05 cores used; 1.70 threads in the run queue.

| Machine, cores | Computing | Kernel (sending) | Disk wait | Idle | Steal | Run queue | Sent MB/s | Disk MB/s | Disk busy % |
|---|---|---|---|---|---|---|---|---|---|
| Half of 29 | 0.61 | 0.43 | 0.00 | 2.71 | 0.04 | 0.09 | 7.73 | 0.00 | 0.00 |
| 90% | 0.97 | 1.18 | 0.00 | 4.71 | 0.66 | 0.43 | 17.9 | 0.05 | 0.26 |
| Highest | 2.41 | 1.27 | 0.12 | 7.49 | 0.86 | 1.70 | 53.5 | 71.2 | 20.9 |
