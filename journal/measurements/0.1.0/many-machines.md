# 1,000 workers, and twice the nodes

## The questions

1. Do 1,000 worker processes run for 10 minutes without a false failover, and how long does recovery from losing 1 and
   then 100 take? A small worker needs about 200 MB, so they do not fit on the 32-core machine with 64 GiB.
2. Does throughput double when workers and store nodes double? On one machine they share the same cores, so it cannot.

The smallest cluster for the first is 11 machines of 8 cores and 32 GiB for the workers, 3 for store nodes and 1 for the
load. The second uses machines of 2 cores: 3 + 3 and 6 + 6.

Unless stated, figures are single runs of `af4f5a0` on AMD EPYC virtual machines, without TLS. Their network was a tunnel with a 2 ms
round trip that used the machines' own cores.

## Twice the nodes

`bench --url ... --stored-objects 1 --load-factor 0.05`, at a scale that saturates the cluster. Both runs verified.

| Stores + workers, shards | Scale | Ticks/s | Turns/s |
|---|---|---|---|
| 3 + 3, 3 | 0.75 | 94,834 | 259,273 |
| 6 + 6, 6 | 1.5 | 188,355 | 514,945 |

Throughput rose by 1.99. The store machines were the saturated ones.

## 1,000 workers, first attempt

Each worker had a 192 MB heap, the C1 compiler only, and on average 0.09 cores. There were 6 shards. Idle, a worker used 96 MB
before a release and about 160 MB after, and each store node used 0.4 to 0.7 cores for its 4,000 connections.

| Load | Result |
|---|---|
| The first `deploy` | About 55 s, with 91 JVMs loading the engine on 8 cores. About 1,300 to 1,500 of 6,000 registrations expired, most of them then |
| Scale 0.25 | Worker machines saturated, a store retransmitted 0.8% of its segments, and connections were silent for over 8 s. 4,000 more expiries in 200 s. Stopped |
| Scale 0.1 | Full rates at p50 143 ms and p99 590 ms, with worker machines 94% busy. In 2 calm minutes, one burst of 26 false expiries |
| The same, 1 worker killed | Its objects ran again after 1.09 s |
| Then 100 workers killed | 1.69 s |

**The target of 10 minutes without a false failover was missed,** and neither run reached its final check. The wrong guess
was that memory decides the size of the cluster. A JVM that runs 60 turns a second stays cold and is woken for nearly each
one, so a turn cost 780 µs instead of 14. The next attempt needs about three times the cores for workers. The cause of
the burst was not traced.

## 1,000 workers, second attempt

The first question is still open: were the false failovers caused by saturated machines, or by the system? The workers used
83 cores at scale 0.1, so 25 machines of 8 cores leave them less than half busy. That is the smallest cluster that separates the
two causes.

One run of `73296d4`: `bench --url ... --scale 0.1 --warm-up 45 --duration 720 --seed 46`, with 40 workers per machine (256 MB
heap, serial collector, C1 only), 3 store machines and 6 shards. Worker machines were 29 to 67% busy, and store machines 47 to 56%.

| Phase | Result |
|---|---|
| The first `deploy`, before any object existed | 134 of 6,000 registrations expired, while 40 JVMs loaded the engine on each 8 cores |
| 607 s under load | **No registration expired.** Commands took 128 ms at p50 and 442 ms at p99 |
| 1 worker killed | Its objects ran again after 1.01 s |
| 100 workers killed, within 0.26 s | 1.39 s after the first signal |
| Those restarted, and the final check | No further expiry, and no violation |

So saturation caused the earlier false failovers. The report said "-15 expired registrations" and too few ticks, because the
restarted workers' counters began at 0 again; the figures above are from reading every worker's metrics directly. The benchmark
now keeps such counters.

## What would limit ten times the load

These are extrapolations.

- A shard's thread saturates at about 140,000 turns/s, so 6,000,000 need nearly all of the 64 shards.
- Batching ends when a worker sends each store node less than one record per interval. The store then pays a packet per turn.
- One object runs on one thread. The auction house takes 0.35 cores at 5,000 calls/s, so it would have to be split.
