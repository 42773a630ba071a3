# Failovers on separate machines

## The question

On one machine, a failover competes with every other process for the cores. How long does it take on separate ones, with 2,000,000 objects, and where does the time go?

## Setup and result

Commit 64f121c6, one run of `benchmark/fleet` with TLS and `--scale 1 --warm-up 50 --duration 15 --fault-duration 6`. One shard on three store nodes of 8 vCPUs; 20 workers, 5 gateways and 5 generators of 4 vCPUs.
Five workers were killed 22 s apart and stayed down, so each had more objects than the one before. Then the leader was killed. An earlier attempt missed its kills, because its import took three times as long.

The load was held at 30 / 108 ms on 21.6 cores. No command failed, and the final check found no violation.

| Killed | Objects | All writes, s | Recovery, s | Unaffected commands, p99 | Clients that found their gateway silent |
|---|---|---|---|---|---|
| A worker | 20,018 | 0.66 | **2.85** | 1,090 ms | 1,222 |
| A worker | 20,961 | 0.51 | 0.67 | 183 ms | 0 |
| A worker | 22,604 | 0.43 | 0.57 | 175 ms | 0 |
| A worker | 23,873 | 0.43 | 0.56 | 142 ms | 0 |
| A worker | 24,692 | 0.39 | 0.55 | 201 ms | 0 |
| The leader | | 0.94 | **6.32**; no command was stalled after 1.82 | | 2,408 |

**The targets of 0.5 and 0.8 s are missed.** In the first kill, the objects were loaded at 0.37 s as in the others, and the rest of the time went with clients that found a gateway silent. The cause of that silence is
not established. The copies are now ready about 0.1 s before the lease ends, so the lease is the longest step.

The tables are of the steady state, the first and third worker, and the leader. The limit in the first table uses a round trip that includes the tunnel.

## Where the time goes

| Command, ms | Hops | Limit | p50 | p50 / limit | p99 |
|---|---|---|---|---|---|
| `attack` | 4 | 15.7 | 27.8 | 1.77 | 87.6 |
| `walk` | 2 | 11.9 | 26.1 | 2.20 | 75.3 |
| Idle chain of 5 | 8 | 23.5 | 23.6 | 1.00 | 54.3 |

On the idle cluster, a round trip (a TCP handshake from the benchmark) took 1.94 ms, and a sync 0.25 ms. The limit counts 8 network traversals and a sync for a write, 2 traversals for a hop within a shard, and 5 and a sync for a hop between shards. It counts no computing.

| Stage, ms | Mean | p50 | p99 | Nodes | Their means: half | 90% | Last | Last node |
|---|---|---|---|---|---|---|---|---|
| `generator` |  | 0.13 | 10.4 |  |  |  |  |  |
| `gateway` | 29.0 | 23.6 | 98.1 | 5 | 28.2 | 32.0 | 32.0 | gateway-144 |
| `frame_period` | 2.27 | 2.39 | 4.27 | 1 | 2.27 | 2.27 | 2.27 | store-131 |
| `round_trip` | 3.55 | 3.04 | 12.8 | 1 | 3.55 | 3.55 | 3.55 | store-131 |
| `command_queue` | 0.48 | 0.32 | 3.16 | 20 | 0.38 | 0.67 | 1.13 | worker-160-0 |
| `message_queue` | 0.33 | 0.19 | 2.34 | 20 | 0.26 | 0.47 | 0.81 | worker-160-0 |
| `batch_acknowledgement` | 12.1 | 11.6 | 33.6 | 20 | 11.7 | 13.6 | 15.3 | worker-160-0 |
| `sequencer_queue` | 0.28 | 0.07 | 2.47 | 1 | 0.28 | 0.28 | 0.28 | store-131 |
| `commit` | 4.65 | 4.30 | 13.3 | 1 | 4.65 | 4.65 | 4.65 | store-131 |
| `log_sync` | 0.38 | 0.28 | 2.17 | 3 | 0.39 | 0.46 | 0.46 | store-130 |

`gateway` is a whole command. `batch_acknowledgement` contains `sequencer_queue` and `commit`, which contains `log_sync`.

| Machine, cores | Computing | Kernel (sending) | Disk wait | Idle | Steal | Run queue | Sent MB/s | Disk MB/s | Disk busy % |
|---|---|---|---|---|---|---|---|---|---|
| Half of 35 | 0.55 | 0.47 | 0.00 | 2.63 | 0.27 | 0.05 | 4.57 | 0.00 | 0.00 |
| 90% | 0.74 | 0.98 | 0.00 | 4.55 | 0.91 | 0.30 | 16.9 | 0.000 | 0.00 |
| Highest | 2.40 | 2.01 | 0.09 | 6.88 | 1.13 | 1.87 | 176 | 63.0 | 17.7 |

| Threads, cores | Running | In the run queue | Running per node: half | Last | Last node |
|---|---|---|---|---|---|
| worker: `executor` | 11.3 | 0.58 | 0.55 | 0.75 | worker-160-0 |
| generator: `load` | 2.95 | 0.98 | 0.60 | 0.64 | generator-3 |
| gateway: `gateway` | 2.28 | 0.47 | 0.40 | 0.56 | gateway-144 |
| leader: `store-clients` | 1.57 | 1.00 | 1.57 | 1.57 | store-131 |
| worker: `C2 CompilerThre` | 0.91 | 0.06 | 0.04 | 0.07 | worker-150-0 |
| follower: `JRaft-FSMCaller` | 0.52 | 0.01 | 0.26 | 0.26 | store-132 |
| follower: `store-group` | 0.50 | 0.04 | 0.25 | 0.25 | store-132 |
| leader: `store-group` | 0.48 | 0.15 | 0.48 | 0.48 | store-131 |
| follower: `store-clients` | 0.42 | 0.11 | 0.20 | 0.21 | store-130 |
| follower: `store-blocking` | 0.38 | 0.006 | 0.14 | 0.24 | store-130 |
| follower: `store-reader` | 0.33 | 0.08 | 0.16 | 0.18 | store-132 |
| leader: `rocksdb:low` | 0.27 | 0.07 | 0.27 | 0.27 | store-131 |
| generator: `ZWorkerYoung` | 0.24 | 0.02 | 0.05 | 0.05 | generator-1 |
| follower: `store-peers` | 0.23 | 0.03 | 0.12 | 0.12 | store-130 |

| Slowest | Node | Stages | Their means, ms | Half of its role | Cause |
|---|---|---|---|---|---|
| follower | store-130 | log_sync | 0.46 | 0.39 | none: it is like its peers |
| gateway | gateway-144 | gateway | 32.0 | 28.2 | none: it is like its peers |
| leader | store-131 | sequencer_queue + commit | 4.93 | 4.93 | it has no peer; 0.31 ms per sync; 3.03 cores used; 1.87 threads in the run queue |
| worker | worker-160-0 | command_queue + message_queue + batch_acknowledgement | 17.3 | 12.3 | a slower machine (1.05 cores stolen; peers 0.20); more work (0.87 cores used; peers 0.64); waiting for a processor (0.15 threads in the run queue; peers 0.03) |

### external worker-150-0

Recovery took 2.85 s for 20018 objects (writes 0.66, stalled 2.46, reconnected 2.85). The limit is 0.26 s: the shortest lease (250 ms), during which logs can be loaded; one commit; and one write.

| Step, s from the signal | Nodes | First object | Last object: half of the nodes | 90% | Last | Last node |
|---|---|---|---|---|---|---|
| leader: suspected | 1 | 0.08 | 0.09 | 0.09 | 0.09 | store-131 |
| leader: successor_chosen | 1 | 0.09 | 0.13 | 0.13 | 0.13 | store-131 |
| worker: log_requested | 19 | 0.07 | 0.12 | 0.16 | 0.16 | worker-158-0 |
| worker: log_received | 19 | 0.09 | 0.15 | 0.19 | 0.19 | worker-162-0 |
| worker: copy_prepared | 19 | 0.09 | 0.15 | 0.19 | 0.20 | worker-158-0 |
| leader: expiry_proposed | 1 | 0.28 | 0.29 | 0.29 | 0.29 | store-131 |
| leader: expiry_applied | 1 | 0.31 | 0.33 | 0.33 | 0.33 | store-131 |
| leader: grant_sent | 1 | 0.31 | 0.33 | 0.33 | 0.33 | store-131 |
| worker: grant_received | 19 | 0.30 | 0.32 | 0.36 | 0.36 | worker-158-0 |
| worker: loaded | 19 | 0.30 | 0.34 | 0.37 | 0.37 | worker-158-0 |
| client: write acknowledged, by object |  |  | 0.39 | 0.61 | 0.66 |  |

Last was worker-158-0: a slower machine (0.35 cores stolen; peers 0.17).

| Machine, cores | Computing | Kernel (sending) | Disk wait | Idle | Steal | Run queue | Sent MB/s | Disk MB/s | Disk busy % |
|---|---|---|---|---|---|---|---|---|---|
| Half of 34 | 0.66 | 0.43 | 0.00 | 2.73 | 0.16 | 0.10 | 5.43 | 0.00 | 0.00 |
| 90% | 1.21 | 1.00 | 0.00 | 4.87 | 1.27 | 0.53 | 24.2 | 0.008 | 0.00 |
| Highest | 2.54 | 1.95 | 0.07 | 6.36 | 3.11 | 1.99 | 176 | 70.5 | 17.6 |

### external worker-156-0

Recovery took 0.57 s for 22604 objects (writes 0.43, stalled 0.57). The limit is 0.26 s: the shortest lease (250 ms), during which logs can be loaded; one commit; and one write.

| Step, s from the signal | Nodes | First object | Last object: half of the nodes | 90% | Last | Last node |
|---|---|---|---|---|---|---|
| leader: suspected | 1 | 0.10 | 0.11 | 0.11 | 0.11 | store-131 |
| leader: successor_chosen | 1 | 0.10 | 0.14 | 0.14 | 0.14 | store-131 |
| worker: log_requested | 17 | 0.07 | 0.14 | 0.17 | 0.17 | worker-158-0 |
| leader: expiry_proposed | 1 | 0.25 | 0.25 | 0.25 | 0.25 | store-131 |
| leader: expiry_applied | 1 | 0.27 | 0.29 | 0.29 | 0.29 | store-131 |
| leader: grant_sent | 1 | 0.27 | 0.30 | 0.30 | 0.30 | store-131 |
| worker: grant_received | 17 | 0.26 | 0.29 | 0.33 | 0.33 | worker-158-0 |
| worker: log_received | 17 | 0.09 | 0.22 | 0.27 | 0.35 | worker-160-0 |
| worker: copy_prepared | 17 | 0.09 | 0.23 | 0.27 | 0.36 | worker-160-0 |
| worker: loaded | 17 | 0.26 | 0.30 | 0.34 | 0.36 | worker-160-0 |
| client: write acknowledged, by object |  |  | 0.37 | 0.40 | 0.43 |  |

Last was worker-160-0: waiting for other nodes: its own figures are like its peers'.

| Machine, cores | Computing | Kernel (sending) | Disk wait | Idle | Steal | Run queue | Sent MB/s | Disk MB/s | Disk busy % |
|---|---|---|---|---|---|---|---|---|---|
| Half of 32 | 0.54 | 0.36 | 0.00 | 2.93 | 0.16 | 0.06 | 9.88 | 0.00 | 0.00 |
| 90% | 1.18 | 1.10 | 0.00 | 3.31 | 1.25 | 0.52 | 19.8 | 0.003 | 0.00 |
| Highest | 2.55 | 1.70 | 0.06 | 5.90 | 1.95 | 2.00 | 171 | 58.2 | 17.5 |

### external :leader

Recovery took 6.32 s for 1000 objects (writes 0.94, stalled 1.82, reconnected 6.32). The limit is 0.01 s: an election of two round trips and two syncs, without the time to detect the failure; one commit; and one write.

| Step, s from the signal | Nodes | First object | Last object: half of the nodes | 90% | Last | Last node |
|---|---|---|---|---|---|---|
| leader: elected | 1 | 0.14 | 0.14 | 0.14 | 0.14 | store-130 |
| leader: inputs_queued | 1 | 0.17 | 0.17 | 0.17 | 0.17 | store-130 |
| leader: executor_reattached | 1 | 0.22 | 0.47 | 0.47 | 0.47 | store-130 |
| client: write acknowledged, by object |  |  | 0.58 | 0.69 | 0.94 |  |

Last was store-130: it has no peer; 0.48 cores stolen; 0.65 ms per sync; 3.66 cores used; 1.88 threads in the run queue.

| Machine, cores | Computing | Kernel (sending) | Disk wait | Idle | Steal | Run queue | Sent MB/s | Disk MB/s | Disk busy % |
|---|---|---|---|---|---|---|---|---|---|
| Half of 29 | 0.52 | 0.51 | 0.00 | 3.06 | 0.08 | 0.10 | 5.31 | 0.00 | 0.00 |
| 90% | 0.73 | 1.08 | 0.005 | 5.38 | 1.52 | 0.42 | 20.7 | 0.54 | 1.24 |
| Highest | 3.15 | 1.11 | 0.05 | 6.38 | 1.96 | 1.88 | 49.1 | 44.5 | 13.3 |
