# Recovery from overload

Version: 0.1.0. Partly superseded by [Flow control on measured queueing delay](flow-control.md).

**Problem.** Latency must be normal within 10 s of a burst's end. `bench --faults burst` could not show that: the generator
kept every command of the burst and retried it, so the overload continued from its own queues.

All runs are single ones, with every node and the load on 2 vCPU (AMD EPYC), C1 only.

## A fair burst

Dropping all late commands would hide a slow recovery, and dropping none measures the generator. So a third of the burst's
commands are steady ones, which are retried and timed as always. The others are dropped and counted when their first
attempt gets `overloaded`, or after 1 s unsent.

`bench --load-factor 1.8 --warm-up 15 --duration 6 --faults burst --fault-duration 8`, with no violation:

| Phase | Commands answered per second | p99 of each second, ms |
|---|---|---|
| Calm | 362 | 305 to 598 |
| Burst | 951; 1,260 in all were dropped unsent | 1,262 to 1,884 |
| After | 352 | 1,335, 721, then 195 to 582 |

A first run at load factor 3 reported recovery after 0.5 s only because its calm phase was overloaded too. The threshold
for normal latency is now 1 s at most.

The run had no `overloaded` answer. A player has one command in flight, so 200 players cannot build a 5 s queue, and three
times the commands is not three times the capacity.

## Three times the capacity

`experiments/overload/measure.mjs` measures one worker's capacity for a 10 ms method on 200 objects, and then pipelines
calls at a fixed rate. The worker had a 256 MiB heap. The steady load is 75% of the capacity.

| Burst at 3 times | Capacity | Successes per second in the burst | `overloaded` | Slowest call of each later second, ms |
|---|---|---|---|---|
| 2 s, before the change below | 106/s | 121 | 253 | 3,748, 2,720, 1,649, 787, then at most 77 |
| 10 s, after it | 105/s | 93 | 2,204 | 354, then 21 to 399 |

In both, the calls executed equal the calls acknowledged.

The first run recovered only because its backlog passed the 5 s limit. One just below it is never rejected, and at 95% load
it would last 100 s (computed). Calls that wait over 1 s for 5 s now count as overload too. In a queue model at 95% load,
bursts of 1 to 10 s all end within 10 s (`OverloadDetectorTest`).

## Stalled clients

The same worker then ran at half load for 8 s with 20 subscribers that read none of 10 MB of events each, and a client that
read none of 40 MB of results. A reading subscriber got all 200 events, and all 422 other calls succeeded. The slowest took
491 ms, against 399 ms in undisturbed seconds at 75% load, so a small effect on latency is not excluded. The heap held 85 MB
afterwards.
