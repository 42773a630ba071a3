# 200 and 1,000 workers, and the loss of a zone

## The questions

They need separate machines: one machine holds neither that many JVMs nor twice the full load.

1. How do the world and the mesh run on 200 workers, now that a leader has a connection for each executor?
2. What breaks first on 1,000 workers?
3. How long does the loss of one of three zones take at scale 2, and which step is the longest?

## Setup

`benchmark/fleet` with TLS and `--scale 1 --stored-objects 1`. Store nodes have 8 vCPUs, three for each shard. Worker machines have 8 vCPUs and run 10 workers each, or 25 for 1,000 workers.
Gateways and generators have 4 vCPUs: five of each, or ten for 1,000 workers. The network is a tunnel with an idle round trip of 1.5 to 2.3 ms. The median machine lost 0.1 cores to its host, and the worst 4.2 to 4.7.
Each row is one run, with 25 s of steady state after a warm-up of 90 or 120 s.

## Before the work on flow control and the leader

Commit cd68285d. All three runs held the load, and their final checks found no violation.

| Workload | Workers | Shards | Commands p50 / p99, ms | Version 0.4.0 | Frame period; round trip; commit, ms | Cores: workers + stores | Idle chain of 5, ms |
|---|---|---|---|---|---|---|---|
| World | 200 | 1 | 111 / 406 | 66 / 291 | 20; 11; 13 | 39 + 9 | 29 |
| Mesh | 200 | 3 | 112 / 594 | 103 / 573, on 1 shard | 8; 8; 10 | 40 + 17 | 61 |
| World with partition keys | 1,000 | 4 | 206 / 672 | Scale 0.5 not held, with a prototype of cells | 32; 15; 14 | 113 + 22 | 272 |

- **On 200 workers the world was slower than 0.4.0,** which had other machines and no separate gateways. The frame period was 20 ms instead of 11.6, and every connection had the same one, although five gateways carry every command.
- **The machines waited.** Worker machines were three quarters idle, and sequencers 45 to 65% busy. A leader's socket threads spent 140 µs on each pair of frames.
- **1,000 workers held the load,** at twice the target's p99. Even an idle chain took 272 ms there. While the load arrived on cold JVMs, 23 registrations of running workers expired; later 11 more did, ten of them on two machines within 8 s. `WorkerHealth` took a worker's objects 93 times in 8 minutes, mostly on one machine with constant steal.
- **The zone was not measured.** The import took 130 s beside an idle cluster, bound by the coordinator's four cores, and listing the active objects took another minute. The kill, which had a fixed time, came before the load. Generators now import, and faults can count from the steady state.

## Further questions

4. Which frame period is best in the tunnel, on 200 workers and for the mesh on one shard?
5. Does the mesh at scale 2 still collapse on four shards, now that gateways refuse calls only for a measured queue?

## With cheaper idle traffic and the new admission

Commit 4b4624cd. The first two runs switched among six settings of the leader every 10 s, and their figures cover all of them. The import of 1,030,000 objects took 38 s instead of 130, from ten generators.

| Workload | Workers | Shards | Commands p50 / p99, ms | Held | Final check |
|---|---|---|---|---|---|
| World | 200 | 1 | 85 / 340, in the first half | Yes, by its latency | Ended before it |
| Mesh, scale 1 | 12 | 1 | 116 / 492 | Yes; it had not held before | No violation |
| World with partition keys, scale 2 | 36 | 4 | 93 / 360 | Yes | No violation |

Question 5 stayed open: that run met [a bug](../../bugs/0.5.0/recreated-cluster.md) before its load.

In the third run, one of three zones was killed: 4 store nodes, 12 workers with about 255,000 objects, and 4 gateways. **Recovery took 7.3 s, and latency was normal at 6.5 s; the target is 5.**

| Seconds after the signal | Three shards whose leader lived | The shard that lost its leader |
|---|---|---|
| Leader elected | | 0.2, on a machine with 4 cores stolen; it handed over at 1.15 |
| Leases expired | 0.3 | 2.3: the new leader had not seen the workers' connections close, and waited as for silent ones |
| Objects loaded | 0.5 | 4.3, beside a checkpoint |

The last write was acknowledged at 4.7 s, and the last command that had waited ended at 7.3 s.
