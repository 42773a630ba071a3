# The mesh's capacity on 1, 4 and 8 shards

## The questions

They need separate machines, because on one the shards share their cores. [The first runs](cells-on-separate-machines.md) left them open.

1. Why did the p99 of the mesh at scale 2 rise to 10 s on both 4 and 8 shards?
2. Does the capacity grow with the shards, if each brings its own store nodes and workers?
3. Why do clients leave separate gateways that have not failed?

## Setup

`benchmark/fleet` with TLS, `--workload mesh --stored-objects 1 --warm-up 45 --duration 25`. Each shard has three store nodes of 8 vCPUs. Workers, gateways and generators have 4 vCPUs each, and
one process: 16 workers, 5 gateways and 5 generators per unit of scale. The network is a tunnel that uses the machines' cores, with a round trip of 2 to 5 ms. No machine was chosen or replaced. Each row is one run.

**The hosts are noisy.** They delay the wake-up of an idle vCPU, so a machine that computes on one core can show three or four of steal. Which machines suffer changes every 20 to 60 s.

## Questions 1 and 3: the generator's clients

Two runs on 4 shards at scale 2, with 8 vCPUs on every machine, repeated the p99 of 10 s. In the second, the gateways answered in 134 / 1,799 ms and ran 1,400,000 turns a second. But clients closed 4,000 connections a second
as silent, and a third of them were connecting at any time. The tunnel had dropped up to 3% of the gateways' packets. Two losses in a row keep a TCP connection silent for 0.6 s, and the generator then closed it, while the
libraries keep it until another has answered. Each new TLS connection added packets, and so losses.

| 4 shards, scale 2, in 25 s | Silent gateways | Attempts lost with a connection | Commands, p50 |
|---|---|---|---|
| The generator closes first | 96,569 | 340,804 | 1,081 ms |
| As the libraries, on twice as many smaller machines | 13,571 | 59,628 | 383 ms |

The two changes were not measured apart. On one machine there is no loss; there, `--gateways 4` had given each gateway one thread for 10,000 players, which now has two.

Wrong guesses: a hot object (no executor was over half busy), and too few generators (7 machines instead of 3 changed nothing).

## Question 2, before the work on the hop

Commit 6e429122 without the changes to failovers. Scale 1 is about 600,000 turns a second.

| Shards | Scale | Turns/s | Commands p50 / p99, ms | A leader's cores: sockets; sequencer | Mean commit, ms: median leader; slowest | Held |
|---|---|---|---|---|---|---|
| 1 | 0.5 | 305,000 | 45 / 206 | 1.21; 0.40 | 6 | Yes; no violation |
| 1 | 1 | 552,000 | 348 / 1,794 | 1.67; 0.73 | 87 | No |
| 4 | 2 | 1,250,000 | 383 / 10,879 | 1.40; 0.55 | 10; 148 | No |
| 8 | 4 | 2,475,000 | 946 / 11,862 | 1.39; 0.53 | 16; 78 | No |

The last three runs were ended before their final check; no reply was wrong.

- **A leader's work does not grow with the shard count.** Eight shards ran twice the turns of four, at the same cores per leader. Against one shard, a turn costs the sequencer a third more.
- **The slowest leader sets the latency.** A leader needs 5 of its 8 cores, with the tunnel. When its host withholds 1 to 3, its commit takes 60 to 240 ms, and most chains pass through it. With eight leaders, one nearly always is in that state.
- **Refusals then make it worse.** Gateways took the long chains for overload and refused calls, clients resent them, and 9 of 20 gateways no longer answered for their metrics. There were four retries per command.
- **A transfer of leadership did not help.** One shard changed its leader three times in 50 s. An idle follower always looks faster than a loaded leader, and a new leader ran cold code with commits of 240 ms.

## Question 2, with the shorter hop and the planner

Commit 64f121c6, which also has unlogged queries between shards. Those changes were not measured apart here. Eight shards had 64 workers, and four had 32.

| Shards | Scale | Turns/s | Commands p50 / p99, ms | A leader's cores: sockets; sequencer | Mean commit, ms: median leader; slowest | Steal: median machine; 90% | Held | Final check |
|---|---|---|---|---|---|---|---|---|
| 1 | 1 | 619,000 | 204 / 1,147 | 1.86; 0.78 | 36 | 0.1; 0.9 | No | No violation |
| 4 | 1 | 611,000 | 67 / 492 | 1.30; 0.39 | 5; 10 | 0.2 | Yes | No violation |
| 4 | 1.5 | 917,000 | 101 / 623 | 1.34; 0.43 | 8; 13 | 0.3 | Yes | No violation |
| 4 | 2 | 1,276,000 | 152 / 7,373 | 1.44; 0.50 | 7; 28 | 0.2; 1.2 | No; 3,087 commands failed | No violation |
| 8 | 2 | 1,220,000 | 106 / 700 | 1.24; 0.37 | 9; 18 | 0.2; 1.1 | Yes | No violation |
| 8 | 3 | 1,847,000 | 293 / 8,061 | 1.35; 0.48 | 9; 54 | 0.2; 1.2 | No; 6,612 failed | Not reached |

The hosts were quieter than in the first table, whose median steal was 0.2 to 0.5.

- **The largest scales held are 0.5, 1.5 and 2** on 1, 4 and 8 shards, and the next ones tried (1, 2 and 3) were not. So eight shards hold between 1 and 2 times the load of four, and **the target of 1.8 is not shown**. Neither is a p99 of 400 ms at any scale above 0.5.
- **Both failures on several shards were collapses, not a lack of capacity.** Their warm-ups ran the same load at 107 / 1,130 and 132 / 1,020 ms. Then one leader slowed down: one lost 1.7 cores, and one had just taken over with cold code. Refusals and resends did the rest.
- **A leader's socket threads use 1.2 to 1.4 cores at any of these loads,** since frames become smaller when the load is lower. They wait for a processor about three quarters as long as they run.

What stands in the way, in this order: admission that turns a slow shard into resends; the cold code of a new leader; the leader's socket threads, of which a quarter was compression in one profile; and a chain of 12 hops that takes six times its limit (438 against 75 ms on 8 shards at scale 2).
