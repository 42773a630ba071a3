# The full load after cells, the handoff and the rule for failed handlers

All runs are on 32 vCPUs of an AMD EPYC, with 20 workers, their embedded gateways and one shard. No run had a violation.

## Against 0.4.0

`bench --installation DIR --scale 1 --stored-objects 1 --warm-up 45 --duration 15 --faults worker-kill --fault-duration 8 --repair-duration 4`, alternately, on an otherwise idle machine.
The generator and the probes of 068ecb2e measured both. The host withheld 66 s of CPU from the first run of 0.4.0, which was still catching up on ticks, and under 3 s from the others.

| | 0.4.0 (6ff59446) | 068ecb2e |
|---|---|---|
| Load held | No, yes, yes | Yes, yes, yes |
| Commands, p50 | 78, 37, 33 ms | 34, 26, 29 ms |
| Commands, p99 | 279, 148, 156 ms | 257, 135, 156 ms |
| Cores of workers and stores | 23.7, 22.9, 22.5 | 22.4, 22.3, 22.4 |
| Of which executors | 10.8, 10.6, 10.4 | 9.2, 9.7, 9.6 |
| A worker is killed: half of the writes; all; Recovery | 0.92, 0.84, 0.76; 2.31, 1.80, 1.66; **3.15, 2.34, 2.13 s** | 0.60, 0.67, 0.53; 0.71, 1.14, 0.65; **1.21, 1.56, 1.24 s** |
| Unaffected commands meanwhile, p99 | 1,065, 725, 705 ms | 438, 471, 428 ms |

The p99 has not changed. More turns were local (287,000 to 320,000 a second, against 243,000 to 276,000), which may explain a part of the executors' gain.

## The cost of a turn

Three clusters ran at the same time, each with one worker's share (`--scale 0.05 --workers 1 --stores 1`), and async-profiler sampled each executor for 55 s. This is one run.

| | 0.3.0 | 0.4.0 | 09601cec |
|---|---|---|---|
| Samples of the executor, for equal turns | 64,656 | 69,909 (+8.1%) | 66,177 (+2.4%) |

Most of that regression is therefore gone. The refund heuristics had about 3 points of it in an earlier pair of profiles. Two small changes had 0.6 and 0.3 there: a
reference was stored in the object's log at each change, which costs G1's write barrier, and the oldest handler was read in each turn. None was timed alone.
No class has more than 0.7 of the remaining 2.4 points.

## With 2,000,000 objects

One run of 09601cec: `bench --scale 1 --warm-up 60 --duration 20 --faults worker-kill,store-kill --fault-duration 10 --repair-duration 10`. **The load was not held:** ticks
had fallen behind during the cold start, and their p99 of lateness was still up to 5 s. Commands took 61 / 252 ms on 23.1 cores, with 6.1 idle and none stolen.

Threads wait for a processor about as long as they run, and `store-link` four times as long, while cores idle. A command then waits in the executor's queues and for its batch's
acknowledgement, of which the sync is a twentieth. So the next gains are less CPU and fewer thread handoffs. In the worker's failover, the grants arrive at 0.46 s and the logs until
0.74 s: reading them from the followers is now the longest step, which standbys or cheaper reads would shorten. A leader's failover exported no steps yet.

### Where the time goes

| Command, ms | Hops | Limit | p50 | p50 / limit | p99 |
|---|---|---|---|---|---|
| `attack` | 4 | 0.56 | 73.2 | 130 | 255 |
| `walk` | 2 | 0.52 | 54.5 | 106 | 206 |
| Idle chain of 5 | 8 | 0.66 | 4.45 | 6.70 | 8.64 |

On the idle cluster, a round trip (a TCP handshake from the benchmark) took 0.02 ms, and a sync 0.37 ms. The limit counts 8 network traversals and a sync for a write, 2 traversals for a hop within a shard, and 5 and a sync for a hop between shards. It counts no computing.

| Stage, ms | Mean | p50 | p99 | Nodes | Their means: half | 90% | Last | Last node |
|---|---|---|---|---|---|---|---|---|
| `generator` |  | 0.81 | 19.3 |  |  |  |  |  |
| `gateway` | 68.0 | 55.0 | 251 | 20 | 67.9 | 69.0 | 69.0 | worker-19 |
| `frame_period` | 2.00 | 1.98 | 2.98 | 1 | 2.00 | 2.00 | 2.00 | store-1 |
| `round_trip` | 1.72 | 0.87 | 11.0 | 1 | 1.72 | 1.72 | 1.72 | store-1 |
| `command_queue` | 10.6 | 3.01 | 118 | 20 | 7.88 | 14.4 | 22.5 | worker-15 |
| `message_queue` | 4.18 | 1.48 | 47.4 | 20 | 3.65 | 5.24 | 6.60 | worker-14 |
| `batch_acknowledgement` | 14.7 | 13.0 | 49.0 | 20 | 14.7 | 15.1 | 15.4 | worker-16 |
| `sequencer_queue` | 0.72 | 0.24 | 6.18 | 1 | 0.72 | 0.72 | 0.72 | store-1 |
| `commit` | 5.47 | 4.28 | 25.0 | 1 | 5.47 | 5.47 | 5.47 | store-1 |
| `log_sync` | 0.68 | 0.48 | 4.13 | 3 | 0.68 | 0.68 | 0.68 | store-3 |

`gateway` is a whole command. `batch_acknowledgement` contains `sequencer_queue` and `commit`, which contains `log_sync`.

| Machine, cores | Computing | Kernel (sending) | Disk wait | Idle | Steal | Run queue | Sent MB/s | Disk MB/s | Disk busy % |
|---|---|---|---|---|---|---|---|---|---|
| The machine, 32 cores | 21.2 | 4.30 | 0.18 | 6.13 | 0.03 | 35.7 | 200 | 150 | 37.1 |

| Threads, cores | Running | In the run queue | Running per node: half | Last | Last node |
|---|---|---|---|---|---|
| worker: `executor` | 9.40 | 7.85 | 0.44 | 0.61 | worker-15 |
| worker: `gateway` | 3.35 | 5.15 | 0.17 | 0.17 | worker-15 |
| generator: `load` | 2.80 | 4.50 | 0.93 | 0.94 | generator-2 |
| leader: `store-clients` | 1.44 | 2.33 | 1.44 | 1.44 | store-1 |
| worker: `store-link` | 1.33 | 5.04 | 0.07 | 0.07 | worker-3 |
| worker: `C2 CompilerThre` | 0.93 | 1.03 | 0.05 | 0.07 | worker-2 |
| follower: `JRaft-FSMCaller` | 0.77 | 0.31 | 0.39 | 0.39 | store-2 |
| leader: `store-group` | 0.68 | 0.09 | 0.68 | 0.68 | store-1 |
| follower: `store-group` | 0.66 | 0.20 | 0.33 | 0.33 | store-2 |
| leader: `store-blocking` | 0.58 | 0.34 | 0.58 | 0.58 | store-1 |
| follower: `store-reader` | 0.48 | 1.11 | 0.23 | 0.25 | store-2 |
| follower: `store-blocking` | 0.44 | 0.06 | 0.18 | 0.25 | store-3 |
| follower: `rocksdb:low` | 0.37 | 0.33 | 0.07 | 0.30 | store-2 |
| follower: `store-clients` | 0.27 | 0.93 | 0.13 | 0.14 | store-2 |

| Slowest | Node | Stages | Their means, ms | Half of its role | Cause |
|---|---|---|---|---|---|
| follower | store-3 | log_sync | 0.68 | 0.68 | none: it is like its peers |
| leader | store-1 | sequencer_queue + commit | 6.19 | 6.19 | it has no peer; 0.67 ms per sync; 3.43 cores used; 3.96 threads in the run queue |
| worker | worker-15 | command_queue + message_queue + batch_acknowledgement | 42.9 | 26.4 | waiting for other nodes: its own figures are like its peers' |

#### worker-kill

Recovery took 1.50 s for 20156 objects (writes 0.93, reconnected 1.26, stalled 1.50). The limit is 0.25 s: the shortest lease (250 ms), during which logs can be loaded; one commit; and one write.

| Step, s from the signal | Nodes | First object | Last object: half of the nodes | 90% | Last | Last node |
|---|---|---|---|---|---|---|
| leader: suspected | 1 | 0.16 | 0.16 | 0.16 | 0.16 | store-1 |
| leader: successor_chosen | 1 | 0.18 | 0.23 | 0.23 | 0.23 | store-1 |
| leader: expiry_proposed | 1 | 0.24 | 0.24 | 0.24 | 0.24 | store-1 |
| worker: log_requested | 17 | 0.19 | 0.25 | 0.27 | 0.29 | worker-10 |
| leader: expiry_applied | 1 | 0.33 | 0.33 | 0.33 | 0.33 | store-1 |
| leader: grant_sent | 1 | 0.33 | 0.36 | 0.36 | 0.36 | store-1 |
| worker: grant_received | 17 | 0.37 | 0.38 | 0.45 | 0.46 | worker-1 |
| worker: log_received | 17 | 0.20 | 0.66 | 0.73 | 0.74 | worker-1 |
| worker: copy_prepared | 17 | 0.21 | 0.69 | 0.75 | 0.76 | worker-8 |
| worker: loaded | 17 | 0.38 | 0.71 | 0.79 | 0.80 | worker-19 |
| client: write acknowledged, by object |  |  | 0.72 | 0.81 | 0.93 |  |

Last was worker-19: waiting for other nodes: its own figures are like its peers'.

| Machine, cores | Computing | Kernel (sending) | Disk wait | Idle | Steal | Run queue | Sent MB/s | Disk MB/s | Disk busy % |
|---|---|---|---|---|---|---|---|---|---|
| The machine, 32 cores | 23.8 | 4.62 | 0.09 | 3.45 | 0.00 | 60.3 | 238 | 116 | 25.9 |

#### store-kill

Recovery took 2.22 s for 1000 objects (writes 0.99, stalled 2.22). The limit is 0.002 s: an election of two round trips and two syncs, without the time to detect the failure; one commit; and one write.

| Step, s from the signal | Nodes | First object | Last object: half of the nodes | 90% | Last | Last node |
|---|---|---|---|---|---|---|
| client: write acknowledged, by object |  |  | 0.86 | 0.95 | 0.99 |  |

NOT MEASURED: no node exported a step of this failover.

| Machine, cores | Computing | Kernel (sending) | Disk wait | Idle | Steal | Run queue | Sent MB/s | Disk MB/s | Disk busy % |
|---|---|---|---|---|---|---|---|---|---|
| The machine, 32 cores | 17.5 | 4.16 | 0.04 | 10.2 | 0.01 | 18.2 | 111 | 93.4 | 11.9 |
