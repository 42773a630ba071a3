# Cells and gateways on separate machines

## The questions

On one machine, shards share their cores with workers and generators, and 38 JVMs there gave no result. These questions need separate machines:

1. With 200 workers and several shards, do objects still end [short of ticks](../0.4.0/fleet.md#findings)?
2. Does the mesh's capacity grow from 1 shard to 4 and 8, now that each worker serves one shard?
3. Where does the time go on each machine, and does the partitioned generator offer those loads?

## Setup

Commit 35165901, with the lease of 400 ms, started by `benchmark/fleet` on 38 machines of 8 vCPUs: 9 stores, 4 generators and a coordinator, and 24 for workers and gateways. TLS, three replicas,
`--stored-objects 1`, 40 or 50 s of warm-up and 20 or 25 s of steady state. The network is a tunnel with a round trip of 2 to 4 ms. **The hosts withheld much:** 0.5 to 1.2 cores of the median
machine, and up to 4.9. No machine was chosen or replaced for that, unlike in [the runs of 0.4.0](../0.4.0/fleet.md), which were not repeated here. Each row is one run.

| Workload | Shards | Workers, gateways | Commands p50 / p99, ms | Ticks/s | Cores: workers and gateways + stores | Held | Final check |
|---|---|---|---|---|---|---|---|
| Mesh | 1 | 70, 10 | 330 / 1,425 | 123,000 of 150,000 | 26 + 11 | No | No violation |
| Mesh | 8 | 200, 4 | 194 / 1,278 | 150,000 | 55 + 25 | No | No violation |
| Mesh at scale 2 | 4 | 70, 10 | 713 / 10,420 and rising, in the warm-up | 273,000 of 300,000 | 54 + 27 | No | Not reached in 175 s |
| Mesh at scale 2 | 8 | 70, 10 | 684 / 10,748 | 298,000 of 300,000 | 46 + 33 | No | Not reached in 360 s |
| World with partition keys | 4 | 70, 10 | 93 / 614 | 150,000 | 38 + 16 | No | No violation |

## Answers

1. **No object was short of ticks** with 200 workers and 8 shards. All three such runs of 0.4.0 had some. The cause was [imported objects without a first tick](../../bugs/0.5.0/imports-and-clients.md).
2. **Not answered.** One shard saturated at 537,000 turns/s. Four and eight shards both ran about twice its ticks and calls, but their p99 rose to the clients' limit of 10 s within 30 s, in the same way.
   That suggests one hot object or one slow machine, not the shards. It is unconfirmed, because those runs did not reach their tables. The next comparison needs smaller steps of scale, and tables that are printed before the final check.
3. The generators offered scale 2, and the tables name the slow machines. **The slowest machine sets the tail:** below, one leader lost 4.1 of its 8 cores and committed in 63 ms, against 19.

Also seen:

- No registration with objects expired in a running worker. Six leaderships moved away from slow nodes, but the leader named above had one during its steady state.
- In the last row, five workers were killed too early for the benchmark to measure it, so the steady state may include that kill. A leader's kill then gave writes after 0.64 s and no stalled command after 2.5 s. Recovery was
  15 s all the same, and five commands failed: clients kept reconnecting, from before that kill, while one gateway's machine had lost 4.9 cores.
- `ulimit -n` was 20,000, which limits a gateway or generator to fewer players than that.
- The limit uses the round trip from the benchmark's machine, which varied between runs.

## The mesh on 8 shards and 200 workers

### Where the time goes

| Command, ms | Hops | Limit | p50 | p50 / limit | p99 |
|---|---|---|---|---|---|
| `chain` | 12 | 95.8 | 803 | 8.38 | 1737 |
| `touch` | 2 | 25.7 | 174 | 6.78 | 631 |
| `write` | 0 | 11.6 | 67.1 | 5.77 | 332 |
| Idle chain of 5 | 8 | 67.8 | 142 | 2.10 | 360 |

On the idle cluster, a round trip (a TCP handshake from the benchmark) took 2.66 ms, and a sync 0.99 ms. The limit counts 8 network traversals and a sync for a write, 2 traversals for a hop within a shard, and 5 and a sync for a hop between shards. It counts no computing.

| Stage, ms | Mean | p50 | p99 | Nodes | Their means: half | 90% | Last | Last node |
|---|---|---|---|---|---|---|---|---|
| `generator` |  | 0.13 | 7.42 |  |  |  |  |  |
| `gateway` | 267 | 188 | 1650 | 4 | 265 | 268 | 268 | gateway-node32 |
| `frame_period` | 3.73 | 3.73 | 7.43 | 8 | 4.39 | 4.95 | 4.95 | store-node5 |
| `round_trip` | 11.7 | 7.44 | 68.5 | 8 | 9.82 | 28.4 | 28.4 | store-node6 |
| `command_queue` | 1.82 | 0.60 | 26.9 | 200 | 1.00 | 5.57 | 18.5 | worker-node12-1 |
| `message_queue` | 1.69 | 0.47 | 29.0 | 200 | 0.84 | 4.81 | 14.5 | worker-node12-7 |
| `batch_acknowledgement` | 43.0 | 31.0 | 228 | 200 | 37.6 | 103 | 120 | worker-node12-6 |
| `sequencer_queue` | 0.93 | 0.14 | 14.0 | 8 | 0.56 | 3.64 | 3.64 | store-node6 |
| `commit` | 27.4 | 16.9 | 146 | 8 | 18.8 | 63.2 | 63.2 | store-node6 |
| `log_sync` | 2.08 | 1.08 | 17.8 | 9 | 1.88 | 7.47 | 7.47 | store-node6 |

`gateway` is a whole command. `batch_acknowledgement` contains `sequencer_queue` and `commit`, which contains `log_sync`.

| Machine, cores | Computing | Kernel (sending) | Disk wait | Idle | Steal | Run queue | Sent MB/s | Disk MB/s | Disk busy % |
|---|---|---|---|---|---|---|---|---|---|
| Half of 39 | 1.74 | 1.17 | 0.00 | 3.28 | 1.18 | 1.80 | 17.5 | 0.000 | 0.00 |
| 90% | 2.41 | 2.05 | 0.32 | 5.53 | 3.27 | 6.57 | 132 | 51.2 | 32.6 |
| Highest | 3.13 | 2.31 | 0.38 | 7.08 | 4.36 | 7.93 | 140 | 55.7 | 37.9 |
| node0, 8 cores (store-node0) | 2.21 | 2.05 | 0.32 | 2.10 | 1.20 | 3.26 | 140 | 55.7 | 31.7 |
| node1, 8 cores (store-node1) | 2.41 | 2.08 | 0.29 | 1.91 | 1.19 | 3.64 | 129 | 49.7 | 31.6 |
| node2, 8 cores (store-node2) | 2.80 | 2.31 | 0.34 | 1.85 | 0.59 | 4.73 | 133 | 51.2 | 30.1 |
| node3, 8 cores (store-node3) | 1.86 | 1.66 | 0.24 | 1.13 | 3.07 | 5.50 | 130 | 47.9 | 37.6 |
| node4, 8 cores (store-node4) | 1.50 | 1.81 | 0.38 | 1.51 | 2.69 | 3.25 | 132 | 53.0 | 37.9 |
| node5, 8 cores (store-node5) | 1.82 | 2.04 | 0.35 | 2.15 | 1.52 | 2.59 | 132 | 53.1 | 32.6 |
| node6, 8 cores (store-node6) | 1.25 | 1.33 | 0.21 | 1.04 | 4.13 | 4.30 | 114 | 36.8 | 36.2 |
| node7, 8 cores (store-node7) | 1.48 | 1.46 | 0.20 | 2.35 | 2.44 | 3.53 | 25.4 | 31.7 | 27.6 |
| node8, 8 cores (store-node8) | 1.87 | 2.22 | 0.26 | 3.28 | 0.22 | 1.50 | 128 | 37.4 | 17.3 |

| Threads, cores | Running | In the run queue | Running per node: half | Last | Last node |
|---|---|---|---|---|---|
| worker: `executor` | 25.6 | 19.0 | 0.12 | 0.21 | worker-node9-1 |
| worker: `store-link` | 12.1 | 16.1 | 0.06 | 0.12 | worker-node18-6 |
| leader: `store-clients` | 7.81 | 9.86 | 0.90 | 1.19 | store-node8 |
| worker: `C2 CompilerThre` | 6.40 | 5.27 | 0.03 | 0.06 | worker-node9-1 |
| gateway: `gateway` | 4.11 | 0.45 | 0.99 | 1.38 | gateway-node32 |
| generator: `load` | 4.07 | 0.22 | 0.50 | 0.54 | generator-4 |
| leader: `store-group` | 3.69 | 2.57 | 0.44 | 0.60 | store-node2 |
| leader: `store-blocking` | 2.51 | 2.52 | 0.29 | 0.38 | store-node3 |
| leader: `JRaft-FSMCaller` | 1.92 | 1.83 | 0.26 | 0.34 | store-node2 |
| worker: `lease` | 1.69 | 4.19 | 0.008 | 0.02 | worker-node12-6 |
| leader: `store-peers` | 1.57 | 2.29 | 0.18 | 0.25 | store-node2 |
| worker: `ForkJoinPool.co` | 1.28 | 3.24 | 0.006 | 0.01 | worker-node12-5 |
| leader: `JRaft-LogManage` | 1.08 | 2.53 | 0.13 | 0.18 | store-node2 |
| leader: `store-channels` | 0.99 | 0.99 | 0.13 | 0.15 | store-node1 |

| Slowest | Node | Stages | Their means, ms | Half of its role | Cause |
|---|---|---|---|---|---|
| follower | store-node7 | log_sync | 5.21 | 5.21 | it has no peer; 2.44 cores stolen; 5.21 ms per sync; 2.17 cores used; 3.53 threads in the run queue |
| gateway | gateway-node32 | gateway | 268 | 265 | none: it is like its peers |
| leader | store-node6 | sequencer_queue + commit | 66.8 | 19.4 | a slower machine (4.13 cores stolen; peers 1.20); a slower disk (7.47 ms per sync; peers 1.70); waiting for a processor (4.30 threads in the run queue; peers 3.26) |
| worker | worker-node12-6 | command_queue + message_queue + batch_acknowledgement | 142 | 40.1 | more work (0.31 cores used; peers 0.24); waiting for a processor (0.73 threads in the run queue; peers 0.21) |
