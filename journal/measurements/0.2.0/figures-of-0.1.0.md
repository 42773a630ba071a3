# The figures of version 0.1.0

Recovery times here were measured inside the cluster, so they are shorter than what clients saw. Nodes were pinned to CPUs.

Unless stated, figures are from one virtual machine with 32 AMD EPYC vCPUs on a shared host, with default options. Three
synced replicas, all workers and the load generator share its cores and one disk. [Benchmarks](../../../benchmark/README.md) defines the
workloads and figures.

## The full world

The machine carries the full rates with a quarter of its cores idle, so a slow or contended host overloads it. Targets are
the goals for this workload. [The journal](../0.1.0/full-scale-runs.md) lists each run and its commit.

```sh
bin/leasehold bench --scale 1 --warm-up 90 --duration 3600 --faults worker-kill,worker-pause,auction-peak,hot-swap
bin/leasehold bench --scale 1 --warm-up 75 --duration 30 --faults worker-kill,worker-pause,store-kill,auction-peak,hot-swap,restart
```

| 20 workers, 2,000,000 objects | One hour | Second command, three runs | The same on a slower host | Target |
|---|---|---|---|---|
| Wrong answers; false failovers | 0; 0 | 0; 0 | 0; 0 | 0 |
| Recovery of a killed worker's 20,000 objects | 1.3 s | 1.1 to 1.4 s | 1.5 s | 2 s for 15,000 |
| The same for a paused worker | 2.5 s | 2.4 to 2.6 s | 2.7 s | 3 s |
| Recovery from a killed store node | | 0.5 to 0.6 s | 0.8 s | 1.5 s |
| Other commands during the worker kill, p99 | 453 ms | 348 to 397 ms | 893 ms | 100 ms |
| Commands, p50 | 51 ms | 46 to 57 ms | 104 ms | |
| Commands, p99 | 212 ms | 146 to 182 ms | 389 ms | 25 ms |
| Commands, p99.9 | 352 ms | 202 to 244 ms | 569 ms | 100 ms |
| Auction house at 5,000 calls/s, p99 | 297 ms | 179 to 217 ms | 485 ms | 25 ms |
| The same at 10,000 calls/s | 319 ms | 319 to 2,007 ms | Reached 9,544/s | Holds the rate |
| Tick lateness, p99.9, at most | 50 ms | 25 to 50 ms | 75 ms | 250 ms |
| The same across a hot swap | 500 ms | 250 to 2,000 ms | 500 ms | 250 ms |
| Cores of workers and stores | 20.6 | 20.6 to 22.0 | 24.1 | 16 |
| Memory | 31.3 GiB | 29.2 to 31.1 GiB | 30.3 GiB | 32 GiB |
| Import | 42 s | 25 to 28 s | 45 s | 120 s |

- A restart of everything took 16.6, 17.8 and 19.1 s, and 27 s on the slower host; the target is 20 s. Commands that fell due
  meanwhile were still queued when those runs ended.
- In the hour, memory levelled off after 10 minutes, and disk use at 18 GiB after 25. The p99 had no trend.
- Heaps are sized by the machine's memory. With 128 GiB instead of 64, memory peaks at 35 to 37 GiB in runs with faults.
- Every connection has a player token. With `--tls`, on the slower host, the p99 was 291 and 334 ms in two runs, and a third
  did not hold the load. One of the three [stalled after a worker kill](../0.1.0/full-scale-runs.md#tls).

A command waits for up to nine commits in sequence, and CPU goes to cache misses and thread wake-ups; see
[the profile](../0.1.0/latency-roofline.md).

![Latency, CPU and memory through the faults of the second command, on the slower host](../../../docs/images/failover.svg)

## Other sizes

The links give the commands and commits.

| Load and cluster | Result |
|---|---|
| [Scale 0.25](../0.1.0/cluster-sizes.md), 5 workers, with 3, 6, 16 and 64 shards | 73, 82, 111 and 149 µs of CPU per turn |
| [Scale 0.05](../0.1.0/cluster-sizes.md#second-series), with 20 and 200 workers, unpinned and with C1 alone | 11.4 and 24.3 cores, of which 0.6 and 3.4 are idle cost: 1.9 times the net CPU per command. p99 37 and 199 to 408 ms. With 200, the machine does not hold scale 0.1, and one run failed its final check, probably after a step of the clock |
| Scale 0.25, without and with `--small-objects 19500000`, three runs | 13.8 and 14.5 cores; p99 57 and 48 ms. Importing the 20,000,000 objects takes 175 s |
| [6 and then 12 machines](../0.1.0/many-machines.md) of 2 cores, saturated | 259,000 and 515,000 turns/s |
| [1,000 workers](../0.1.0/many-machines.md) on 25 machines of 8 cores, scale 0.1 | No false failover in 10 minutes under load. Recovery from losing 1 worker takes 1.0 s, and 100 workers 1.4 s |

[The journal](../0.1.0/width.md) has the time of each feature at three sizes. Of those, only activation costs more with
a larger state.

## Against Restate 1.7.12

`bin/leasehold bench counter` and the same workload on three Restate servers with one Node.js service, alternately, with
equal windows after a warm-up. Both sync writes and deduplicate calls. Restate keeps results for a day and runs handlers in
a separate process; Leasehold keeps them for 10 minutes. Figures are medians of three runs;
[the journal](../0.1.0/restate.md) has all runs, commands and a profile.

| | Restate | Leasehold | Ratio | Target |
|---|---|---|---|---|
| CPU per HTTP call, 512 in flight, uniform keys | 2,426 µs at 2,219/s | 296 µs at 33,856/s | 8.2 | 10 |
| The same with Zipf keys | 4,620 µs at 1,109/s | 292 µs at 31,764/s | 16 | 10 |
| CPU per tick, 4,000 objects | 3,110 µs; 1,843 of 2,000/s | 632 µs at 1,998/s | 4.9 | 50 |
| The same, with 300,000 objects in Leasehold | 3,110 µs | 17 µs at 149,834/s | 183 | 50 |
| Chain of 5 at 5/s, p50 | 79 ms | 13.8 ms | 5.7 | 10 |
