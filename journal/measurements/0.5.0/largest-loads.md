# The largest loads

## The questions

They need separate machines. [The last runs](scale-ten.md) failed on a slow leader, and on commands that waited 30 s.

1. With both addressed, does the world hold at scale 10, and the mesh at scale 5?
2. Which scale of the mesh do 4, 8 and 16 shards hold?

## Setup

`benchmark/fleet` with TLS and without method profiles: 16 shards on 48 store nodes of 8 vCPUs, and 96 workers of 4. The mesh had 32 gateways and generators, and the world 42. Each row is one run.
The hosts were the noisiest so far: the median machine lost 30% of its busy time, and the worst 82%.

| Load | Commit | Turns/s | p50 / p99, ms | Held | Final check |
|---|---|---|---|---|---|
| World, scale 10, 20,000,000 objects | 729f050b | | | [The import failed](../../decisions/operations/data-at-scale.md#resent-batches) when a leader changed; fixed in 44c31eca | |
| Mesh, scale 5: its first 20 s | 729f050b | 750,000 ticks and 1,000,000 calls | 133 / 741 | | |
| The same, until it was stopped after 591 of its 600 s | | The same | 139 / 3,146 | **No** | Not run |
| World, scale 10, 20,000,000 objects, for 40 s | 729f050b with the later rule of ea0c9d6a, and other commits up to a287ce6f | 6,040,000 | 197 / 10,224 | **No** | Not run |

**Both targets are missed.** The rates of ticks and calls were kept in both, and no reply was wrong.

## What stands in the way

1. **A transfer of leadership under this load stalls commands for 2 to 10 s,** and in the mesh every player waits for every shard. The first rule for slow processors made twelve transfers in those ten minutes, at loads of 0.3 to 0.7, and the worst stalls
   coincided with them. [The final rule](../../decisions/store/leader-headroom.md) moves only a saturated or starved leader. In the world's run it made six transfers in nine minutes, and none in the steady state. The mesh did not run with it.
2. **At scale 10 the tail was probably a generator's.** The gateways' own p99 was 888 ms. No command waited long for its reply, but 1.5% were sent late, behind their player's earlier ones. One of 42 generators had 0.2 idle cores and sent a fifth less than the others.
   That is 2.4% of the players, which would set the p99; latency is not recorded by generator, so this is inferred.
3. **Even without both, the p99 is 740 to 890 ms,** against targets of 400 and 200. A leader's round trip is 11 ms and its commit 12, against 2.5 and 3 on one shard. The median machine spent more on the tunnel and kernel (1.1 cores) than on computing (0.9).

Wrong guess: that replacing slow leaders would let these loads hold. It first made them worse.

Question 2 is open. Four shards held scale 2, eight did not hold 3.6 (with a slow leader), and sixteen kept the rates of 5. No factor of 1.8 is shown.

The benchmark itself took four minutes to create 400,000 tokens, 44 at a time, through the slowest nodes.

## Where the time goes

The world at scale 10. The limit was not measured.

| Stage, ms | Mean | p50 | p99 | Nodes | Their means: half | 90% | Last | Last node |
|---|---|---|---|---|---|---|---|---|
| `generator` |  | 0.20 | 42.2 |  |  |  |  |  |
| `gateway` | 204 | 176 | 888 | 42 | 198 | 232 | 306 | gateway-204 |
| `frame_period` | 10.7 | 9.78 | 24.9 | 16 | 10.3 | 15.7 | 16.5 | store-66 |
| `round_trip` | 11.1 | 8.89 | 49.4 | 16 | 11.2 | 13.7 | 15.2 | store-66 |
| `command_queue` | 1.73 | 0.68 | 21.2 | 95 | 1.11 | 4.36 | 8.15 | worker-92-0 |
| `message_queue` | 1.19 | 0.48 | 14.5 | 96 | 0.84 | 2.83 | 311 | worker-161-0 |
| `batch_acknowledgement` | 29.7 | 25.3 | 98.6 | 96 | 31.4 | 40.2 | 100 | worker-161-0 |
| `sequencer_queue` | 2.39 | 0.79 | 27.4 | 16 | 1.83 | 7.04 | 11.5 | store-69 |
| `commit` | 12.1 | 9.40 | 56.1 | 16 | 13.7 | 20.4 | 25.5 | store-69 |
| `log_sync` | 0.54 | 0.34 | 4.09 | 48 | 0.54 | 1.13 | 13.0 | store-27 |

`gateway` is a whole command. `batch_acknowledgement` contains `sequencer_queue` and `commit`, which contains `log_sync`.

| Machine, cores | Computing | Kernel (sending) | Disk wait | Idle | Steal | Run queue | Sent MB/s | Disk MB/s | Disk busy % |
|---|---|---|---|---|---|---|---|---|---|
| Half of 230 | 0.91 | 1.14 | 0.00 | 2.05 | 0.17 | 0.31 | 19.0 | 0.000 | 0.00 |
| 90% | 1.52 | 1.68 | 0.06 | 4.23 | 1.18 | 0.96 | 39.7 | 50.5 | 15.0 |
| Highest | 3.51 | 2.35 | 0.10 | 6.02 | 5.16 | 11.2 | 237 | 73.1 | 26.5 |

| Threads, cores | Running | In the run queue | Running per node: half | Last | Last node |
|---|---|---|---|---|---|
| worker: `executor` | 86.1 | 4.91 | 0.91 | 1.18 | worker-107-0 |
| generator: `load` | 32.9 | 19.8 | 0.78 | 1.10 | generator-25 |
| gateway: `gateway` | 32.5 | 13.3 | 0.79 | 1.07 | gateway-181 |
| leader: `store-clients` | 22.8 | 13.2 | 1.42 | 1.56 | store-48 |
| follower: `JRaft-FSMCaller` | 10.2 | 0.71 | 0.31 | 0.44 | store-55 |
| leader: `store-group` | 8.71 | 2.54 | 0.52 | 0.68 | store-69 |
| follower: `store-group` | 7.88 | 0.99 | 0.24 | 0.39 | store-27 |
| follower: `store-peers` | 7.83 | 1.15 | 0.24 | 0.34 | store-55 |
| follower: `store-blocking` | 6.92 | 0.47 | 0.22 | 0.32 | store-30 |
| leader: `store-blocking` | 6.67 | 4.24 | 0.41 | 0.50 | store-60 |
| follower: `rocksdb:low` | 5.92 | 0.51 | 0.21 | 0.38 | store-44 |
| follower: `store-reader` | 5.09 | 1.83 | 0.16 | 0.27 | store-43 |
| follower: `store-clients` | 4.83 | 2.90 | 0.15 | 0.26 | store-43 |
| leader: `store-peers` | 4.02 | 4.10 | 0.25 | 0.29 | store-48 |

| Slowest | Node | Stages | Their means, ms | Half of its role | Cause |
|---|---|---|---|---|---|
| follower | store-27 | log_sync | 13.0 | 0.52 | a slower machine (5.16 cores stolen; peers 0.47); a slower disk (13.05 ms per sync; peers 0.52); more work (2.33 cores used; peers 1.85); waiting for a processor (4.60 threads in the run queue; peers 0.21) |
| gateway | gateway-204 | gateway | 306 | 198 | a slower machine (2.35 cores stolen; peers 0.11); waiting for a processor (0.62 threads in the run queue; peers 0.42) |
| leader | store-69 | sequencer_queue + commit | 37.0 | 16.8 | a slower disk (0.84 ms per sync; peers 0.57); waiting for a processor (3.45 threads in the run queue; peers 2.56) |
| worker | worker-161-0 | command_queue + message_queue + batch_acknowledgement | 411 | 33.6 | a slower machine (1.84 cores stolen; peers 0.11); waiting for a processor (0.28 threads in the run queue; peers 0.05) |
