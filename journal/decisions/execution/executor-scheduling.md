# Scheduling on a saturated executor

Version: 0.1.0. Partly superseded by [A weighted share between commands and ticks](time-shares.md).

Figures are from single `bench` runs on one 32-core VM, at scale 0.5 with 10 workers unless stated.

**Problem.** Executors saturate whenever their code is cold: after a start, and after a hot swap. In
the 5 s after a swap, the median tick was at most 75 ms late while the median command took 950 ms.
The first scheduler alternated between one activation with inputs and one with a due tick. A tick
causes two more inputs, so ticks ran at full rate and the whole backlog formed in the input queue,
which a command crosses once per hop.

## Changes

They landed together, and the gain of each by itself is not measured.

| Observation | Change |
|---|---|
| The backlog is in the wrong queue (above) | While inputs wait, due ticks get a seventh of the time. Strict priority would let client overload delay ticks past the 60 s catch-up limit, so after 1 s of waiting they get half |
| After a restart of everything, loading ran at about 10,000 objects/s, queued behind the catch-up ticks of objects already loaded | Loading and first turns have their own queue, which comes first |
| `send` was 10% of the busiest executor's samples, with a flush to each shard every 1 ms | After 20 ms without idling, it flushes every 3 ms |
| Slices were 66% of that executor's samples, and only slices counted as load. A saturated executor thus barely reached the 65% at which shards move objects away | Load is the share of time in which work is pending |
| A restarted worker raised the command p99 to 4.2 s (scale 0.1). Each peer shed up to 250 objects per shard every 500 ms, faster than the cold JVM's load was reported | Count balancing moves 1% of a share per round and receiver |

Withholding credit while an executor is loaded was rejected: the executor cannot tell a rebalancing
grant from a failover grant, and a failover must not wait.

## A wrong overload test

The first overload test measured the shortest of 40 calls and then sent at three times that rate. On
a faster machine it saw no rejection in 20,000 calls, all of which succeeded: the calibration had
timed cold code. It now sends three calls for each one that completes, with the same assertions.

## Not built

Running a call between two objects of one executor and one shard inside one batch would save a hop.
With 20 executors and 3 shards, 1 call in 60 qualifies, unless placement follows the call graph.

In the same profile, script steps were 39% of the executor, socket I/O 17%, writing records 10%, and
accepting deliveries 9%, most of that the look-up of the activation.
