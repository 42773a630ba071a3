# The timers and thread handoffs of a hop

Version: 0.5.0. Continued in [A leader's packets and wake-ups](leader-packets.md).

## Problem

On 32 cores the full world took 26 to 61 ms at the median, and a batch's acknowledgement 14.7 ms, of which the sync was 0.7. At 5,000 calls/s on an
almost idle machine a call took 5 ms, against a peer's 2. No single stage explained either: a write passed 20 thread handoffs and up to 10 timers.

## The list

Waits are means at full size, from [the time table](../../measurements/0.5.0/first-full-load.md) and [earlier samples](../execution/time-shares.md#the-waits-of-a-hop).
"Half" is half of the timer's interval, which was not measured by itself. A handoff costs a wait in the run queue: the threads' total wait is given, in cores.

| Step | Kind | Wait before | Now |
|---|---|---|---|
| A gateway thread sleeps between polls, on the way in and out | Timer, 2 ms | 1.3 ms each way | Follows the period: 0 without contention |
| The gateway's calls wait for a permit and for the executors' output | Timer | 1.8 ms | The permit only |
| Gateway or executor to `store-link`, and back | 2 handoffs per hop | 1.0 ms to the executor; 5.0 cores | Removed |
| `store-clients` sleeps between polls | Timer, 0.3 ms | Half, twice per hop | Removed |
| `store-clients` to the sequencer | Handoff | 0.7 ms (`sequencer_queue`) | 0.2 to 0.3 ms |
| `store-clients` polls the sequencer's output | Timer, 1 ms | Half | Half of the period; none at 0 |
| The sequencer to `store-clients` | Handoff | 2.3 cores, with the reads | Remains |
| The store's next frame | Timer, 2 ms above 4,000 frames/s | 1.7 ms | 0 without contention |
| The executor's queue | Queue | 4.2 ms for a message, 10.6 for a command | Remains; see below |
| A client's result waits for the end of a slice of ticks | Timer, 1 ms | Part of the next row | Removed |
| The worker's next frame | Permit | 1.7 ms | Sent when the client's inputs have run |
| The next log entry | Timer, 1.5 ms | Half | When the previous entry is synced |
| Sequencer, compressor, JRaft's proposal thread, `store-peers`; the follower's `store-peers`, disk thread and `store-peers`; the leader's `store-peers`, apply thread and sequencer | 9 handoffs | 5.5 ms (`commit`) | Remain; 2.5 to 3.6 ms |
| Between shards: the sequencer, `store-channels`, the receiver's `store-clients` and its sequencer | 3 handoffs, and a commit | Not measured | Remain |

## Each change by itself

A [prototype](../../../experiments/hop-timers/README.md) with a connection per thread switched all intervals within one run, in windows of 5 s. The machine had 32 idle vCPUs, and the
world was at scale 1 with 515,000 objects. The two runs took the rows in opposite orders. Figures are medians of four seconds. Checkpoints moved the stores' CPU between 5.9 and 8.6 cores,
and that moved latency more than most switches did.

| Each row adds to the previous one | p50 / p99 ms, two runs | Idle cores | Acknowledgement, ms |
|---|---|---|---|
| A connection per thread, with the old timers | 40 / 345 (still warming up), 21 / 87 | 5.8, 6.3 | 10.3, 7.8 |
| A slice ends with the clients' inputs | 28 / 176, 16 / 56 | 6.4, 7.2 | 9.7, 6.6 |
| Slices of 0.25 ms (not kept) | 32 / 509, 18 / 66 | 5.9, 6.5 | 10.1, 7.0 |
| `store-clients` never sleeps | 27 / 144, 18 / 69 | 6.2, 6.4 | 9.1, 7.3 |
| No polling of the sequencer's output | 24 / 147, 21 / 90 | 6.4, 6.0 | 8.9, 8.0 |
| Gateways poll each 1 ms | 35 / 227, 22 / 137 | 5.9, 6.1 | 10.2, 8.5 |
| A period of 1 ms | 30 / 246, 22 / 152 | 5.8, 5.8 | 8.9, 7.8 |
| Past JRaft's proposal thread (not kept) | 34 / 267, 24 / 138 | 5.9, 5.6 | 9.1, 7.9 |

| Each row changes the last one above | p50 / p99 ms | Idle cores | Acknowledgement, ms |
|---|---|---|---|
| An entry per sync | 42 / 223, 22 / 131 | 5.2, 5.6 | 13.3, 8.3 |
| One entry in flight; two | 33 / 166, 24 / 82; 31 / 160, 24 / 107 | 5.3 to 5.7 | 16.2, 13.6; 13.9, 11.1 |
| The sequencer compresses | 37 / 228, 24 / 149 | 5.9, 5.5 | 9.9, 8.2 |
| Intervals of 4 ms, and 3 between entries | 25 / 85, 22 / 69 | 7.2, 7.4 | 9.7, 8.4 |
| The period follows the delay alone (0.2 ms) | 20 / 161, 33 / 337 | 5.6, 5.2 | 6.8, 7.4 |
| No period; a frame leaves when the previous one is answered | 21 / 163, 17 / 147 | 5.8, 6.0 | 7.9, 6.5 |
| No timer at all | 25 / 282, 26 / 210 | 5.5, 5.7 | 8.1, 8.1 |

The counter workload on 12 of those cores, which it left mostly idle:

| | p50 at 5,000 calls/s | Cores then | 64 callers of one object, calls/s |
|---|---|---|---|
| Before, twice | 4.8, 5.4 ms | 3.6, 3.3 | 19,600, 18,200 |
| A connection per thread, with the old timers | 7.0 | 3.0 | 18,200 |
| A period and gateway interval of 1 ms, twice | 4.2, 3.9 | 2.9, 3.0 | 18,700, 20,100 |
| That, with an entry per sync | 3.2 | 3.8 | 19,600 |
| That, with no period instead | 2.4 | 3.1 | 23,600 |
| No timer at all, twice | 1.7, 1.8 | 3.8, 4.6 | 36,000, 30,900 |
| A frame when the previous one is answered | 2.2 | 4.8 | 29,900 |

## Decision

**The two loads want opposite things.** With idle cores every timer is pure delay. At full size this kernel never uses its last five cores, so the machine is full: fewer timers cost CPU, the
busiest executors fall behind, and the p99 doubles or triples. It followed the idle cores and the mean of `command_queue` in every row.

So one measured signal switches all batching. If more than one round trip in 16 waits 0.5 ms, threads are competing for processors, and the period grows to 2 ms. Otherwise it is 0. A gateway thread's sleep
and the polling of the sequencer's output follow the period. The log needs no timer: an entry that left before the previous one is synced would wait at the disks.

The client reports how long its own thread was busy before it read a frame, and the store subtracts that. Long turns would otherwise look like a congested leader.

**Cost.** A worker has a connection per thread instead of one, and a lightly loaded cluster spends up to half as much CPU again on wake-ups.

## Wrong guesses

- **That batching can follow from load alone,** as the design said. Both variants without a period were built. They take whatever CPU is idle, and on a shared machine that is the executors' reserve.
- **That a concurrent collector would now remove the tail.** With generational Shenandoah on the workers, ticks fell to 100,000 a second and commands took seconds. G1 pauses a worker for 13 ms (at most 71) about every 2.5 s.
- **That JRaft's proposal thread matters.** Bypassing it changed no commit time measurably, and needs reflection.
- **That the limit of 4,000 frames a second could fall.** The mesh at scale 0.03, with 3 shards and 7 JVMs on 8 cores, is contended but stays just below it. It took 31 / 154 ms on 5.2 cores before these changes, and 33 / 180 ms on 5.5
  after them (one run each, with other changes between). With a limit of 1,000 the period rose to 2 ms, but frames fell only from 0.47 to 0.38 per turn, and commands took 54 / 291 ms; with paced entries too, 63 / 344 on 4.9 cores.
  The host withheld 4 cores in those two runs, so only the frame count is firm: a connection with so few messages collects nothing by waiting.

## Why counter calls used only 5 of 12 cores

Each of the three workers had one gateway thread. At 76,000 calls a second, each was running 72% of the time, and each executor 7%. A worker now has as many gateway threads as executors.

## Results

Each set ran on 32 otherwise idle vCPUs, but not alternately, and the later commits also have the planner and the cheaper failover. No run had a violation.

| The world at scale 1 | Held | p50 / p99, ms | Cores | Acknowledgement; commit, mean ms |
|---|---|---|---|---|
| 2,000,000 objects, 09601cec | 0 of 1 | 61 / 252 | 23.1 | 14.7; 5.5 |
| 2,000,000 objects, 07bc7c77 | 3 of 3 | 23 / 99, 22 / 90, 26 / 114 | 22.0, 21.8, 22.3 | 9.3, 9.6, 10.8; 2.9, 3.0, 3.3 |
| 515,000 objects and 4 gateways, 69cb86a6 (the host withheld 90 s of CPU from the first) | 3 of 3 | 43 / 227, 17 / 65, 18 / 78 | 21.9, 20.7, 21.2 | 14.2, 7.2, 8.0; 4.0, 2.6, 2.8 |

| Counters on 12 cores | 1c8fbdd1, two windows | 69cb86a6, two runs |
|---|---|---|
| Zipf calls a second, 4,096 callers | 107,000 and 112,000, on 5.4 and 5.7 cores | 165,000 and 178,000, on 8.4 |
| p50 at 5,000 calls/s | 4.8 and 5.4 ms, on 3.6 and 3.3 cores | 1.9 ms, on 5.1 and 4.5 |
| One object, one caller | 715, 671 a second | 805, 807, 826, 622 |
| One object, 64 callers; 1,024 | 19,600, 18,200; not measured | 30,100, 29,100; 127,000, 120,000 |

The first row's gain is that of the gateway threads: no switch of the prototype exceeded 110,000. On 8 cores, which the generator shares, they gained nothing, and 64 callers fell from 42,000 to 23,000 (one run each).

## What stands in the way

- **CPU.** At full size the period is still 2 ms, because the machine is still full. Executors use 10 cores and wait 5; gateways use 3.2, two fifths of it writing to clients' sockets; the leader's socket threads use 1.5. Removing `store-link`
  moved its work to those threads, and saved no core. A p50 of 10 ms needs a period near 0, and that needs idle cores.
- **The commit's nine handoffs.** It takes 2.5 ms at the median under load. A lone caller's 1 ms is all wake-ups and a sync, with no timer left. JRaft's threads cause three of the nine, and it has no interface to avoid them. Applying an entry ahead of its
  apply thread would let a snapshot hold more than its index says.
- **Collections.** A worker's pause of 13 ms each 2.5 s, and a store's of 9 ms, are a third of the target for the p99.
- **Not measured:** many workers on separate machines, where a leader now has twice the connections.
