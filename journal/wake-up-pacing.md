# Waking threads less often

**Problem.** CPU hardly fell with the load: 21.5 cores at scale 0.6, and 24.5 at scale 1. One hop passes about 15 threads,
and on this virtual machine a wake-up, with the cold caches after it, costs several times a turn. With spare CPU, batches
shrink until it is used up.

Pacing each sender would have needed a timer in the gateway, the executor and the shard. Pacing the receiver needs one
class: a loop that is woken too often sleeps outside `epoll`, so senders wake nobody, and its own output leaves in batches.

8 s windows of one run at scale 1, with [pinned threads](cpu-affinity.md). Cores exclude checkpoints and the JIT.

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

## Wrong guesses

- **Ticks in 50 phases cause the tail,** because all executors start 6,000 ticks at the same instant. Spreading them over
  each millisecond gave 38-47 / 121-164 ms against 41 / 134, and cost about 0.5 cores. Not kept.
- **Settings can be compared under overload.** Three runs showed no effect of any interval, because a saturated loop never
  sleeps.
