# Every fault on separate machines

## The questions

At the full load, 32 cores are saturated whenever a node compiles, so one machine cannot tell the runtime's recovery from the machine's. Only kills were measured on separate machines so far.

1. How long do pauses, throttled nodes, slow and lossy links, a doubling of the workers, a rolling restart, a restart and a cold start take at the full load?
2. Does an hour on noisy hosts pass without a false failover?
3. Do 40,000 moving players fit beside the durable load?
4. Do five replicas survive a store's restart after the loss of a zone? This one was answered only [at a small size](leaders.md).

## Setup

`benchmark/fleet` with TLS and `--scale 1`: 2,000,000 objects on one shard. Three store nodes have 8 vCPUs; 20 workers, and 4 or 5 gateways and generators, have 4. The network is a tunnel with a round trip of 2 ms.
The runs with a cold start have method profiles and 10 workers, to which 10 are added. Each figure is of one fault.

The hosts differed. Those of the first column were taken as they came. For the final commit, 138 small machines had lost 2 to 80% of their busy time to their hosts in an earlier run:
**the kills ran on the best 28,** the cold start on the next 28, and the zones on the next 40. Steal still came in bursts of over two cores.

## Results

| | 9d1df9cc | 39d31794, the final product | Target |
|---|---|---|---|
| Steady state, p50 / p99 | 31 / 111 ms | 23 / 75 ms | |
| A worker is killed: all writes, s | 0.37, 0.36 | 0.45, 0.29, 0.25, 0.29 | |
| Recovery, s | 0.55, 0.53 | **0.79,** 0.59, 0.46, 0.43 | 0.5 |
| Unaffected commands' p99, ms | 139, 110 | 176, 264, 151, 129 | Twice the steady state's |
| The auction house's worker is killed, s | 0.56 | 0.38 | 0.6 |
| A worker pauses for 10 s | 1.27 | 1.37 | 1.3 |
| The leader is killed, s | | 1.41; all writes after 0.41 | 0.8 |
| The leader pauses for 10 s | 1.31 | | 1.3 |
| A worker; the leader runs a fifth of the time: normal after, s | 3.5; 5.0 | | 5 |
| A worker's; the leader's link gains 600 ms, s | 4; 2, from the timeline | | 5 |
| A worker's link loses 5% | p99 at most 393 ms; its objects left after about 3 s | | 5 s |
| The leader's does | It handed over after 8.3 s | | 5 s |
| Cold start, p99 in 45 or 40 s | 332 ms | 1,401 ms | 1 s |
| Hot swap's p99 against the steady state's, ms | 180; 114 | 133; 121 | Twice |
| Workers are doubled: longest call | 1,204 ms | 301 ms in the first 14 s, and 716 later | 250 ms |
| Everything restarts: writes; normal, s | 15.4; 31 | 11.2; 35 | 15; 30 |
| Commands that failed then | 6,082 | 8,089 | |
| Three times the commands for 12 s | 70,123 failed; normal after 5.5 s | | 3 s |
| Final check | No violation; not run after the restart | No violation in either run | |

The two columns are not a comparison of the commits: their machines differ.

- The fifth kill of the final run hit a worker whose objects the planner had already taken, and is left out (0.29 s).
- The worst kill waited for one successor whose host withheld 2.4 cores; the others had finished at 0.23 s. A failover does not choose another successor for a slow one.
- Seven seconds after the leader's kill, commands stalled for another 2.5 s, with no election and no expiry. The cause is unknown.
- Two workers on bursty hosts had their objects taken 13 times in four minutes. `WorkerHealth` gives them back after 20 s and judges again.
- The first run's rolling restart gave each store 15 s, but a store takes up to 16 s to stop, so two were down at once for 14 s. Hosts now wait for the previous one.
  Outside that, ticks were at most 1 s late. Workers' drains gave calls of up to 1.4 s, and the gateways' of 16 s, [because of the generator](../../bugs/0.5.0/reconnections.md).
- After that run's restart the benchmark counted 271,159 of 300,000 ticking objects. It had listed the nodes while two were draining. All 20 workers' counters gave 150,400 ticks a second.
- A real power loss of one machine with a whole cluster (`chaos --power-loss`, 39d31794) left no violation in 21,995 operations.

## A rolling restart, and a lossy leader again

The final product without method profiles, on the hour's machines, whose stores were stalled for up to 43% of the time. The steady p99 was about 300 ms.

- **Rolling restart:** the three stores took 50 s. Ticks were 5 to 10 s late while the restarted stores led, and commands took up to 3.9 s later on. The measurement ended before the last gateway's turn.
  Its count of failed commands and its final check are unknown: the output was cut, and the machines were returned before anyone noticed.
- **The leader's link lost 5% for 12 s.** It handed over after 9.5 s, and for its stalls. It reported 0.6% of retransmitted segments, so the new detector, which needs 2%, did not act.

## Moving players beside the durable load

40,000 players of `bench zone`, from eight machines, shared ten gateways with the world's 40,000, on 18 workers. **The commands' p99 was 2,785 ms, against 150 to 200 after the moving players had left; the target allows a quarter more.**
All methods were equally slow, and clients found their gateway silent 72,000 times. Executors' queues and commits stayed under 15 ms. The gateways' I/O threads, which carry both kinds of traffic, ran 1.3 cores on machines that also ran the tunnel.
So a saturated gateway does delay durable commands. The zones' own latency is unknown: `bench zone` ignored `--ca-file` in one of its clients, and ended in its warm-up. That is fixed.

## An hour without a fault

Commit 84f41711, which precedes the short lease and the final rule for slow leaders; 12 workers, on hosts as they came. The leader's lost 0.7 cores.
The load was held at 48 / 272 ms for 144,000,000 commands. None failed, **no lease expired,** and the final check found no violation.

**Leaders and objects did move back and forth.** The first rule for slow processors transferred the shard five times in the hour, at least 2.9 minutes apart. One worker's objects were taken ten times, and another's once.

`backup --follow` ran for seven of these minutes on the coordinator's four cores. Its first cut of 1,951 MiB took 298 s, and the next, of 674 MiB, 93 s: **it did not reach a cut a minute there.**
The median second's p99 was 177 and 199 ms during those cuts, and 153 to 191 in six other periods. A cost of a tenth is neither shown nor excluded.

## Where the time goes

Commit 39d31794: the steady state, the slowest and the fastest worker kill, and the leader. The limit uses a round trip of 2.3 ms, which is more than the idle chain saw, so its ratios are too low.

| Command, ms | Hops | Limit | p50 | p50 / limit | p99 |
|---|---|---|---|---|---|
| `attack` | 4 | 18.6 | 22.1 | 1.19 | 60.7 |
| `walk` | 2 | 14.0 | 20.6 | 1.47 | 47.9 |
| Idle chain of 5 | 8 | 27.9 | 11.0 | 0.39 | 30.2 |

On the idle cluster, a round trip (a TCP handshake from the benchmark) took 2.31 ms, and a sync 0.19 ms. The limit counts 8 network traversals and a sync for a write, 2 traversals for a hop within a shard, and 5 and a sync for a hop between shards. It counts no computing.

| Stage, ms | Mean | p50 | p99 | Nodes | Their means: half | 90% | Last | Last node |
|---|---|---|---|---|---|---|---|---|
| `generator` |  | 0.13 | 4.26 |  |  |  |  |  |
| `gateway` | 21.5 | 18.6 | 72.6 | 4 | 20.9 | 22.5 | 22.5 | gateway-192 |
| `frame_period` | 1.99 | 1.94 | 2.98 | 1 | 1.99 | 1.99 | 1.99 | store-31 |
| `round_trip` | 2.54 | 2.32 | 7.65 | 1 | 2.54 | 2.54 | 2.54 | store-31 |
| `command_queue` | 0.31 | 0.20 | 1.96 | 20 | 0.22 | 0.43 | 0.81 | worker-132-0 |
| `message_queue` | 0.27 | 0.15 | 1.99 | 20 | 0.20 | 0.54 | 0.64 | worker-132-0 |
| `batch_acknowledgement` | 8.02 | 7.72 | 18.9 | 20 | 7.71 | 8.95 | 10.2 | worker-132-0 |
| `sequencer_queue` | 0.17 | 0.11 | 1.00 | 1 | 0.17 | 0.17 | 0.17 | store-31 |
| `commit` | 3.03 | 2.86 | 7.01 | 1 | 3.03 | 3.03 | 3.03 | store-31 |
| `log_sync` | 0.27 | 0.23 | 1.16 | 3 | 0.28 | 0.33 | 0.33 | store-37 |

`gateway` is a whole command. `batch_acknowledgement` contains `sequencer_queue` and `commit`, which contains `log_sync`.

| Machine, cores | Computing | Kernel (sending) | Disk wait | Idle | Steal | Run queue | Sent MB/s | Disk MB/s | Disk busy % |
|---|---|---|---|---|---|---|---|---|---|
| Half of 33 | 0.53 | 0.39 | 0.00 | 3.00 | 0.11 | 0.04 | 5.38 | 0.000 | 0.00 |
| 90% | 0.79 | 1.10 | 0.001 | 4.83 | 0.67 | 0.24 | 21.0 | 2.12 | 0.11 |
| Highest | 2.45 | 2.14 | 0.11 | 7.15 | 0.90 | 1.34 | 204 | 63.8 | 22.5 |

| Threads, cores | Running | In the run queue | Running per node: half | Last | Last node |
|---|---|---|---|---|---|
| worker: `executor` | 10.4 | 0.38 | 0.53 | 0.82 | worker-177-0 |
| generator: `load` | 2.85 | 0.82 | 0.67 | 0.83 | generator-0 |
| gateway: `gateway` | 2.17 | 0.51 | 0.52 | 0.60 | gateway-129 |
| leader: `store-clients` | 1.57 | 0.65 | 1.57 | 1.57 | store-31 |
| follower: `store-blocking` | 0.73 | 0.02 | 0.31 | 0.42 | store-37 |
| worker: `C2 CompilerThre` | 0.71 | 0.04 | 0.04 | 0.05 | worker-132-0 |
| follower: `JRaft-FSMCaller` | 0.71 | 0.01 | 0.34 | 0.36 | store-37 |
| follower: `store-group` | 0.54 | 0.04 | 0.26 | 0.27 | store-37 |
| follower: `store-reader` | 0.52 | 0.09 | 0.26 | 0.26 | store-37 |
| leader: `store-group` | 0.44 | 0.11 | 0.44 | 0.44 | store-31 |
| follower: `store-clients` | 0.38 | 0.09 | 0.19 | 0.19 | store-39 |
| follower: `store-peers` | 0.37 | 0.04 | 0.18 | 0.19 | store-39 |
| follower: `JRaft-LogManage` | 0.32 | 0.03 | 0.16 | 0.16 | store-39 |
| leader: `store-blocking` | 0.23 | 0.07 | 0.23 | 0.23 | store-31 |

| Slowest | Node | Stages | Their means, ms | Half of its role | Cause |
|---|---|---|---|---|---|
| follower | store-37 | log_sync | 0.33 | 0.28 | none: it is like its peers |
| gateway | gateway-192 | gateway | 22.5 | 20.9 | none: it is like its peers |
| leader | store-31 | sequencer_queue + commit | 3.20 | 3.20 | it has no peer; 0.23 ms per sync; 3.04 cores used; 1.34 threads in the run queue |
| worker | worker-132-0 | command_queue + message_queue + batch_acknowledgement | 11.6 | 8.39 | a slower machine (0.90 cores stolen; peers 0.06); waiting for a processor (0.18 threads in the run queue; peers 0.02) |

### external worker-176-0

Recovery took 0.79 s for 17829 objects (writes 0.45, stalled 0.79). The limit is 0.17 s: the shortest lease (160 ms), during which logs can be loaded; one commit; and one write.

| Step, s from the signal | Nodes | First object | Last object: half of the nodes | 90% | Last | Last node |
|---|---|---|---|---|---|---|
| leader: suspected | 1 | 0.02 | 0.03 | 0.03 | 0.03 | store-31 |
| leader: successor_chosen | 1 | 0.03 | 0.05 | 0.05 | 0.05 | store-31 |
| worker: log_requested | 19 | 0.01 | 0.05 | 0.13 | 0.13 | worker-90-0 |
| leader: expiry_proposed | 1 | 0.13 | 0.13 | 0.13 | 0.13 | store-31 |
| leader: expiry_applied | 1 | 0.14 | 0.15 | 0.15 | 0.15 | store-31 |
| leader: grant_sent | 1 | 0.14 | 0.16 | 0.16 | 0.16 | store-31 |
| worker: grant_received | 19 | 0.14 | 0.16 | 0.27 | 0.27 | worker-157-0 |
| worker: log_received | 19 | 0.02 | 0.09 | 0.23 | 0.27 | worker-157-0 |
| worker: copy_prepared | 19 | 0.02 | 0.10 | 0.33 | 0.47 | worker-157-0 |
| worker: loaded | 19 | 0.14 | 0.17 | 0.37 | 0.49 | worker-157-0 |
| client: write acknowledged, by object |  |  | 0.19 | 0.23 | 0.45 |  |

Last was worker-157-0: a slower machine (2.44 cores stolen; peers 0.13); more work (1.27 cores used; peers 0.69); waiting for a processor (1.17 threads in the run queue; peers 0.05).

| Machine, cores | Computing | Kernel (sending) | Disk wait | Idle | Steal | Run queue | Sent MB/s | Disk MB/s | Disk busy % |
|---|---|---|---|---|---|---|---|---|---|
| Half of 32 | 0.63 | 0.45 | 0.00 | 2.61 | 0.10 | 0.08 | 6.66 | 0.00 | 0.00 |
| 90% | 0.87 | 1.16 | 0.00 | 4.81 | 0.90 | 0.57 | 22.6 | 0.007 | 0.00 |
| Highest | 2.74 | 2.16 | 0.10 | 6.95 | 2.47 | 1.32 | 201 | 63.1 | 19.6 |

### external worker-113-0

Recovery took 0.43 s for 21902 objects (writes 0.29, stalled 0.43). The limit is 0.17 s: the shortest lease (160 ms), during which logs can be loaded; one commit; and one write.

| Step, s from the signal | Nodes | First object | Last object: half of the nodes | 90% | Last | Last node |
|---|---|---|---|---|---|---|
| leader: suspected | 1 | 0.04 | 0.05 | 0.05 | 0.05 | store-31 |
| leader: successor_chosen | 1 | 0.05 | 0.06 | 0.06 | 0.06 | store-31 |
| worker: log_requested | 15 | 0.03 | 0.07 | 0.12 | 0.13 | worker-146-0 |
| leader: expiry_proposed | 1 | 0.18 | 0.18 | 0.18 | 0.18 | store-31 |
| worker: log_received | 15 | 0.03 | 0.14 | 0.18 | 0.21 | worker-146-0 |
| leader: expiry_applied | 1 | 0.20 | 0.21 | 0.21 | 0.21 | store-31 |
| leader: grant_sent | 1 | 0.20 | 0.22 | 0.22 | 0.22 | store-31 |
| worker: copy_prepared | 15 | 0.03 | 0.15 | 0.22 | 0.22 | worker-146-0 |
| worker: grant_received | 15 | 0.21 | 0.23 | 0.29 | 0.30 | worker-146-0 |
| worker: loaded | 15 | 0.21 | 0.24 | 0.29 | 0.31 | worker-146-0 |
| client: write acknowledged, by object |  |  | 0.27 | 0.29 | 0.29 |  |

Last was worker-146-0: waiting for other nodes: its own figures are like its peers'.

| Machine, cores | Computing | Kernel (sending) | Disk wait | Idle | Steal | Run queue | Sent MB/s | Disk MB/s | Disk busy % |
|---|---|---|---|---|---|---|---|---|---|
| Half of 31 | 0.58 | 0.50 | 0.00 | 3.03 | 0.10 | 0.05 | 7.90 | 0.00 | 0.00 |
| 90% | 0.98 | 1.18 | 0.00 | 3.98 | 0.85 | 0.46 | 22.5 | 0.00 | 0.00 |
| Highest | 2.61 | 2.24 | 0.09 | 7.08 | 1.95 | 1.44 | 195 | 67.4 | 20.9 |

### external :leader

Recovery took 1.41 s for 1000 objects (writes 0.41, stalled 1.41). The limit is 0.02 s: an election of two round trips and two syncs, without the time to detect the failure; one commit; and one write.

| Step, s from the signal | Nodes | First object | Last object: half of the nodes | 90% | Last | Last node |
|---|---|---|---|---|---|---|
| leader: elected | 1 | 0.08 | 0.08 | 0.08 | 0.08 | store-37 |
| leader: inputs_queued | 1 | 0.11 | 0.11 | 0.11 | 0.11 | store-37 |
| leader: executor_reattached | 1 | 0.15 | 0.33 | 0.33 | 0.33 | store-37 |
| client: write acknowledged, by object |  |  | 0.36 | 0.38 | 0.41 |  |

Last was store-37: it has no peer; 0.38 ms per sync; 3.52 cores used; 2.08 threads in the run queue.

| Machine, cores | Computing | Kernel (sending) | Disk wait | Idle | Steal | Run queue | Sent MB/s | Disk MB/s | Disk busy % |
|---|---|---|---|---|---|---|---|---|---|
| Half of 32 | 0.54 | 0.35 | 0.00 | 3.02 | 0.08 | 0.05 | 5.05 | 0.00 | 0.00 |
| 90% | 0.74 | 1.10 | 0.005 | 3.49 | 1.42 | 0.27 | 20.5 | 0.02 | 0.21 |
| Highest | 3.13 | 1.24 | 0.09 | 6.12 | 2.44 | 2.08 | 60.2 | 56.8 | 27.3 |
