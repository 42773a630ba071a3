# Ticks use the capacity that commands leave

Version: 0.3.0.

## Problem

After a fault, missed ticks ran at twice their rate until the leader was saturated, and commands waited in the same queue. With the
[clocked connection](../store/clocked-connection.md) and no limit on the records in flight, a killed worker took 22 to 27 s to recover from.

## Options

| Option | Result |
|---|---|
| The leader computes each executor's credit from its own capacity | Not built. A tick causes one to ten records, so the leader would need a model of the scripts |
| A fixed window of uncommitted ticks | Not built. The right size differs a hundredfold between 20 workers at 10 ms and 1,000 at 100 ms |
| **One congestion bit in each frame, and a window per executor that grows and shrinks as TCP's does** | Chosen. The window is derived from uncommitted batches, so a reconnect or revocation leaks nothing |

Commands have no credit: gateways still refuse them by their own admission rule. So this is one more mechanism, not the single one that the
design asked for.

## What we got wrong

1. **Ticks without credit kept a sixth of the executor's input time,** as their minimum rate. On 200 workers that was all that they needed, so
   credit did nothing: the leader's queue stayed at 70 to 200 ms, and commands took 1.4 s at the median and 7.6 s at p99. The minimum is now
   one tick per object in 8 s. The next run, which also had one outbound queue per thread and pre-touched memory, gave 217 and 811 ms.
2. **A round trip 10 ms above its minimum counted as congestion.** During a checkpoint the leader's socket threads wait that long for a CPU, while its
   sequencer has room. Ticks fell to 92,000 a second. A round trip now counts only if even the longest period leaves it delayed. The sequencer's
   threshold went from 10 to 20 ms, and the reduction from 0.75 to 0.8. Together with the sequencer's priority, tick lateness at p99 went from over 5 s to under 250 ms.
3. **Sleeps waited in the ticks' queue.** An object with a suspended handler or an open exchange now has a queue that needs no credit. Such a visit
   may also run its due tick.
4. **A delay sample older than 40 ms counted as 0.** With few frames the bit flapped, and the simulator's test saw no throttling at all. The limit is 500 ms.

5. **One short sample ended congestion.** With a sequencer that stalled for 70 ms at a time, about half of the commits saw the bit, and ticks kept their rate. The simulator's test
   had passed only by its timing, and failed after changes to renewals, frames and scheduling. Congestion now ends as it begins, after two equal updates.
6. **One shard without credit stopped the ticks of an executor's other shards.** Each shard now has its own queue.

## Limits

The bit reports the leader only. When an executor is the bottleneck, [its time shares](time-shares.md) make ticks yield.
