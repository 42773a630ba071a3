# Waking threads less often

Version: 0.1.0. Partly superseded by [The timers and thread handoffs of a hop](../store/hop.md).

**Problem.** CPU hardly fell with the load: 21.5 cores at scale 0.6, and 24.5 at scale 1. One hop passes about 15 threads,
and on this virtual machine a wake-up, with the cold caches after it, costs several times a turn. With spare CPU, batches
shrink until it is used up.

Pacing each sender would have needed a timer in the gateway, the executor and the shard. Pacing the receiver needs one
class: a loop that is woken too often sleeps outside `epoll`, so senders wake nobody, and its own output leaves in batches.

8 s windows of one run at scale 1, with [pinned threads](../operations/cpu-affinity.md). Cores exclude checkpoints and the JIT.

| Interval in ms: executor and gateway, shard, store sockets, commits | Cores | Of which gateways, store sockets | p50 / p99 ms |
|---|---|---|---|
| 0, 0, 0, 2 | 21.3 | 3.5, 2.2 | 56 / 208 |
| 1, 0.5, 0.3, 2 | 20.7 | 2.9, 2.1 | 45 / 156 |
| 2, 1, 0.5, 2 | 19.5 to 20.4 | 2.6, 1.8 | 38-47 / 121-164 |
| 4, 2, 1, 5 | 17.9 | 2.1, 1.4 | 48 / 148 |
| 8, 4, 2, 10 | 16.5 | 1.9, 0.9 | 78 / 240 |

On a busy machine, waiting up to 4 ms costs no latency. On an idle one it would be most of it. So the intervals follow the
machine's CPU load: 2 ms in workers and 1 ms in stores at 55%, doubling with each 20% more, between a quarter and four times
that.

A single caller that waits for each reply gains nothing from any delay. `bench width` showed it held to 530 calls/s by the
2 ms between commits. A pacer therefore refills its bucket when its waits collect two items or fewer on average.

## A second pass

A command has 5.7 hops on average (an estimate from the mix), and a hop passes a store's loops five times but an executor once.
Commits had stayed at 2 ms whatever the load. 9 s windows of one run at scale 1; latencies are means of per-second percentiles,
and cores exclude checkpoints, compaction and the JIT, whose 1.7 to 4.4 cores differ between windows and disturb the latencies.

| Interval in ms: executor, gateway, shard, store sockets, commits | Cores | p50 / p99 ms |
|---|---|---|
| As above, by load (about 5, 5, 2.5, 2.5, 2), twice | 19.2, 19.4 | 81 / 250, 68 / 212 |
| 1, 2, 0.25, 0.5, 3 | 20.2 | 67 / 253 |
| 2, 2, 0.5, 0.5, 4 | 20.8 | 66 / 230 |
| 2, 3, 1, 1, 4 | 20.0 | 59 / 190 |
| 2, 3, 0.5, 1, 2, with one entry in flight | 19.2 | 79 / 268 |
| 3, 4, 1, 1, 6 | 18.1 | 67 / 212 |
| **3, 4, 0.5, 1, 4, and a busy executor sends once in 3 ms** | 18.6 | 53 / 167 |
| 6, 6, 2, 2, 8, likewise | 17.5 | 80 / 239 |
| 2, 2, 0.5, 0.5, 4, likewise; the host took 0.7 cores | 21.0 | 112 / 391 |

Shorter intervals do not shorten commands, because their CPU lengthens the run queues. At 55% load the intervals are now 1.7 ms
in workers, 0.3 ms in shards, 0.6 ms in store sockets and 2 ms between commits, and all grow with the load.

## Wrong guesses

- **Ticks in 50 phases cause the tail,** because all executors start 6,000 ticks at the same instant. Spreading them over
  each millisecond gave 38-47 / 121-164 ms against 41 / 134, and cost about 0.5 cores. Not kept.
- **Settings can be compared under overload.** Three runs showed no effect of any interval, because a saturated loop never
  sleeps.
