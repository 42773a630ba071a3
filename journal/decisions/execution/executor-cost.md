# An executor's CPU time and collector pauses

Version: 0.3.0.

## Problem

At scale 1 on 32 cores, executors took 14 µs per turn, and a worker's young collections 35 ms at the median. Version 0.2.0
took 12.8 µs and 15 ms on the same host. But it ran 8% fewer turns and left 9.5 cores idle instead of 6, and a comparison of
the profiles showed no new function with more than 2% of an executor.

## Method

`experiments/executor-cost` runs one worker's share of the world. Like a real worker, it allocated 3.3 KB per turn, and a
young collection scanned 68,000 cards (77,000 in the cluster) and copied 6.9 MB (8.4 MB).

Its CPU time on a shared 2-core machine was 6 to 14 µs per turn for one build, so comparing runs was useless, even
simultaneous ones. What worked was a temporary switch for each change, set at random for every 5 ms of virtual time within one
JVM. 8,454 such periods gave a standard error of 0.3%, and six switches that did nothing measured -0.4 to +0.3%. Two runs with
250 periods had suggested gains that were noise.

## Pauses

| Change, in order | Cards scanned | References found | Copied, MB |
|---|---|---|---|
| Before | 68,000 | 38,000 | 6.9 |
| Mailboxes are indexes into shared arrays; a schedule keeps its completed tick in a field; the handler ring has 4,096 entries. Not measured separately | 41,000 | 38,000 | 6.9 |
| `MaxTenuringThreshold=1` | 34,000 | 29,500 | 5.1 |

A card is dirty even if the reference has been cleared since, so a list that exists only during a turn still costs a scan.

Many workers also marked their old generation without a break, at 150 MB in a heap of 700. Each cycle added a remark pause of
15 to 50 ms. The cause is inferred: G1's adaptive threshold extrapolates the growth during the import. The threshold is now fixed,
and `MinHeapFreeRatio=65` keeps live objects below it. A worker without `-Xms` can therefore commit 2.9 times its live heap
instead of 1.7 times, up to its maximum.

| One run each on 32 cores, on different hosts | Before | With the above, and short prefetch loops |
|---|---|---|
| Young pause, p50 / p90 | 35 / 59 ms | 25 / 40 ms |
| Remark pauses, among the workers' last 440 pauses | 50 | 0 |
| Cores for pauses + concurrent marking | 0.38 + 0.23 | 0.27 + under 0.05 |
| Executors, µs per turn | 14.3 | 13.9 |

A collection now uses about 45 ms of CPU, so fewer than two of its eight threads run at a time. The pause follows the host's
load: a later run with 4 idle cores had a median of 46 ms for 0.30 cores. **Wrong guess:** that mixed collections were the long
ones. They took as long as the others.

A walk of the heap showed what is new after 4 s: 1.9 MB of newly activated objects, 0.7 MB of suspended handlers (1.5 KB each),
0.8 MB of state and inventories, and 0.3 MB of timer lists. Only `Activation.exchangeRoot` was needless, with a tenth of the new
references. It is now cleared; its own gain is not measured.

## CPU time

| Change | Time per turn | Kept |
|---|---|---|
| Prefetch in short loops, without a switch or a branch on loaded data | About -2%, from ten alternating periods, which is within their noise | Yes |
| Prefetch the promises and calls that await a response, three levels deep | -1.4% | Yes |
| Prefetch the characters of the state's strings, and the tables of its maps | +0.5% | No |
| Prefetch the values of a `range` | -0.2% | No |
| Prefetch a map's value while its key is compared | -0.1% | No |
| Prefetch the next input | +0.4% | No |
| Prefetch groups of 6, 20 or 32 instead of 12 | +0.2%, +0.1%, +0.8% | Still 16 |
| Predict a JSON key by its first three bytes | -0.1% | No |
| Comparisons in place of the switch in `PropertyReader` | +0.6% | No |
| The parallel collector, whose write barrier has no fence | No difference in one run | No |

Not timed: `RecordBuffer` encodes a record without `TurnRecord` objects or `toByteArray`; snapshots size their buffer in advance;
the ledger caches its counts. Allocation fell from 3,465 to 3,234 bytes per turn, warm-up included, with the JSON prediction
still in place.

**A regression that the harness missed:** in the cluster, the backlog of the ramp-up scattered the free list of the mailboxes'
arrays, which then took 2.7% of an executor. The list is now reset whenever it is all free; that is not yet profiled.

## What remains

The profile is flat: no function has more than 4%. The longest chain of misses is a `SortedMap` lookup and the first read of its
value, at about 4%. Copies of the batch were 9% of the allocation, wrapping Java strings for GraalJS 6%, and decoding deliveries
about 9%.

Records are still 123 to 135 bytes per turn. Without a new format, two cuts are possible, and neither was made: fewer snapshots
lengthen the logs that a failover must send, and a shorter random seed weakens `Math.random`.
