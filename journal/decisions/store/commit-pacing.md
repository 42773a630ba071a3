# From 268 to 64 µs of CPU per turn

Version: 0.1.0. Partly superseded by [One clocked connection per worker](clocked-connection.md).

Each row is one run of `bench` on a 32 vCPU AMD EPYC virtual machine (64 GiB, one 32 MB L3 cache, shared host), with no
violation. Single runs do not resolve differences below about 10%, and several rows change more than one thing.

| Change | Scale, workers, shards | µs/turn | Cores, workers + stores | Commands p50 / p99 ms |
|---|---|---|---|---|
| Baseline | 0.1, 3, 6 | 268 | 7.4 + 8.9 | 14 / 52 |
| At most one entry per 2 ms and shard | 0.5, 10, 3 | 71.6 | 15.3 + 6.4 | 65 / 287 |
| Diagnostic: data in memory; also huge pages, compact headers, 2 executors instead of 3 | 0.5, 10, 3 | 68.8 | 14.0 + 6.8 | 27 / 105 |
| On disk again; generated codecs, two entries in flight, prefetch, faster JSON | 0.5, 10, 3 | 65.5 | 13.1 + 6.7 | 23 / 103 |
| Lost: ZGC, and 3 workers with 6 executors each | 0.5, 3, 3 | 65.7 | 12.1 + 8.3 | 32 / 1,286, load not held |
| Lost: optimizing Graal compiler; smaller heaps (22 instead of 37 GiB, kept) | 0.5, 10, 3 | 63.9 | 11.5 + 7.9 | 18 / 141 |

## Pacing

The design said to batch whatever has accumulated and never to wait. That rule makes a busy shard commit as fast as it
can at any load. In the baseline profile, socket sends, syncs and thread wake-ups were 46% of a store node's samples, and
applying entries was 12%. On this machine a send or wake-up costs 10 to 25 µs, and every entry causes one frame to each
executor and gateway.

A fixed delay would slow a lone chain of calls, so the limit is a token bucket: 16 entries at once, then one per 2 ms.
Only 2 ms was measured. The first two rows differ in load too, so they do not isolate the gain; baseline.md has the
comparison at equal load.

## Wrong guesses

- **The disk limits latency.** A first `dd` gave 242 MB/s, next to 214 MB/s of writes. A second one gave 1.3 GB/s; the
  first had measured allocation. With data in memory a hop still took 7 ms.
- **Disk writes are 325 MB/s.** `/proc/PID/io` counts a whole large folio for each small write.
- **A hash table of consumed messages is slow** (13% of a store). That was the profiler's attribution without
  `DebugNonSafepoints`. The time was cache misses in the lookup of objects, now overlapped by a prefetch loop.
- **Method handles compile to hand-written speed.** Nested handles were not constants, so nothing was inlined: 14% of an
  executor and 17% of a shard thread. Generated classes left 8% in the executor.
- **Fewer, larger workers save CPU.** They saved a core in the workers; ZGC cost 1.6 in the stores.

## What remains

An entry commits in 1.6 ms, but a read that needs one takes 6 ms at the median with 22 of 32 cores busy. The difference
was not traced; queueing at executors and scheduler delay are the candidates. Workers' young collections take 15 to 35
ms about once a second, which alone exceeds a p99 of 25 ms.

Executors spend 55% of their time in script steps, at about three times the cost of the same steps in a hot loop.
The optimizing compiler lowered workers to 10.2 cores at the end of its run, but after a hot swap it took 20 cores and
p99 rose to 4 s, so it is not the default.

Not built: unlogged queries between objects, calls within one batch, and the Rhino engine.

## Full scale

| Run, 20 workers | Result |
|---|---|
| 3 shards, 900 MB worker heaps, G1 with a 25 ms pause goal | Collapsed: 135,000 of 211,000 calls/s and almost no commands. An entry took 112 ms. Collector threads used 8.1 cores and executors 8.2 |
| 6 shards, 1,100 MB with a fixed 480 MB young generation, no concurrent refinement | Full rates; 40.6 µs per turn; p99 1.3 s. Collector threads used 1.2 cores and executors 12.1. An entry took 7.5 ms |
| The same as defaults: young generation at least 35% of a heap that may shrink; newer executor scheduling | Commands fell behind: p99 18 s. An entry took 10 ms. Stopped by a 400 s limit while a restarted store node had been catching up for 50 s |

Two wrong guesses came from half scale: that three shards suffice, and that smaller heaps are free. A young collection
has a fixed cost near the pause goal, so G1 shrank the young generation to its minimum and collected all the time. With
a large one, pauses are 37 to 123 ms every 2.5 s in workers and 57 to 109 ms every 1.2 s in stores. A chain crosses
several processes, so it usually meets one. These pauses are the next bottleneck.

The last row is a regression that was not explained. baseline.md shows one too, at half scale, for a commit with the newer
executor scheduling (`0bff33a`) and log compression; the best half-scale rows above have neither. They were not bisected.
[cpu-affinity.md](../operations/cpu-affinity.md) and [cache-misses.md](../../measurements/0.1.0/cache-misses.md) continue from here.

## A false violation

An overloaded run reported an orc missing from its room. A restart of the same data showed the orc in the room, with full
health after 200 damage: its respawn timer had fired between the reads of the room and the orc. The benchmark now waits
for respawns before its final snapshot. An independent reading found that this hides a lost `leave` of a dying orc, and
asked for the check that every orc has respawned, which was added.

That run offered three times the capacity (about 23,600 commands/s on 12 cores) for 15 s. Memory stayed at 9.8 to 9.9 GiB,
ticks kept their rate, object calls stayed at 51,000 to 58,000/s, and 5,297 attempts got `overloaded`. Recovery of latency
was not shown: the base load was already at capacity, so the generator's backlog never drained.
