# Against Restate, alternately on 32 cores

| Target | Medians of three runs | Result |
|---|---|---|
| 50 times less CPU per tick | 183 times, at 150,000 against about 1,800 ticks/s; 4.9 times with equal object counts | Met only at a high rate |
| 10 times less CPU per HTTP call | 8.2 times with uniform keys; 16 times with Zipf keys | **Missed** with uniform keys |
| 10 times lower latency for a chain of 5 | 5.7 times | **Missed** |

## Method

The systems ran alternately on one shared-host VM (32 AMD EPYC cores, 128 GiB), each with a new cluster on one disk. All
counters were right in every run. Leasehold's seeds were 948, 955 and 1002, then 1058, 1101 and 1104.

```sh
# Series 1, commit 9257b51
bin/leasehold bench counter --scenarios calls,chain,ticks --concurrency 512 --ticking-objects 300000,4000,2000 \
  --warm-up 25 --duration 10 --seed SEED
# Series 2, commit a9695dc
bin/leasehold bench counter --scenarios calls,chain --concurrency 512 --warm-up 22 --duration 8 --seed SEED
```

Restate ran the same scenarios with the same windows, from a Node.js harness that is not in this repository. In series 1,
Leasehold's start-up cache still kept library methods at the first compiler tier, which `fbeefb4` fixed.

| | Leasehold | Restate 1.7.12, TypeScript SDK 1.17.2 |
|---|---|---|
| Processes whose CPU counts | 3 workers and 3 store nodes | 3 servers and 1 Node.js 22 service |
| Log | 6 shards; three copies, two synced before a reply | 6 partitions; two synced copies |
| Handlers | In the worker, which keeps the state | In the service, over HTTP/2; a fifth of a call's CPU |
| Results of idempotent calls | Kept for 10 minutes | Kept for a day |
| Ticks | Built in | A delayed message from the object to itself |
| Settings | Defaults | Journal retention, metrics, RocksDB statistics and network compression off |
| Warm-up | 22 or 25 s before each scenario | 2,000 calls, the objects' initialization, then 1 to 2 s of the load |
| Load generator | The JDK's HTTP client | undici |

## Runs

| Figure | Series | Leasehold | Restate | Ratio of medians |
|---|---|---|---|---|
| Uniform calls, 512 in flight: µs of CPU | 1 | 473, 351, 333 | 4,086, 2,294, 2,435 | 6.9 |
| | 2 | 530, 296, 294 | 2,426, 2,286, 2,674 | 8.2 |
| Their rate per second | 1 | 21,014, 32,281, 34,066 | 1,203, 2,220, 2,159 | 15 |
| | 2 | 13,795, 34,408, 33,856 | 2,238, 2,219, 1,869 | 15 |
| Uniform calls at 30% of that rate: µs | 1 | 1,232, 851, 842 | 8,080, 5,778, 6,276 | 7.4 |
| | 2 | 1,308, 666, 706 | 6,380, 6,034, 6,885 | 9.0 |
| Zipf calls, 512 in flight: µs | 1 | 372, 334, 312 | 4,589, 4,544, 4,459 | 14 |
| | 2 | 413, 245, 292 | 4,980, 4,311, 4,620 | 16 |
| Chain of 5 at 5/s: p50, ms | 1 | 15.4, 14.0, 15.2 | 87.2, 86.0, 86.6 | 5.7 |
| | 2 | 15.0, 11.6, 13.8 | 86.1, 79.2, 67.8 | 5.7 |
| Ticks of 300,000 objects: µs | 1 | 19, 16, 17 | not run | |
| Ticks of 4,000 objects: µs | 1 | 665, 632, 624 | 3,110, 3,060, 3,267 | 4.9 |
| Ticks of 2,000 objects: µs | 1 | 7,175, 6,464, 7,242 | 5,317, 4,800, 5,138 | 0.7 |
| vCPU wait for the host in the whole run, s | 1 | 359, 154, 38 | 1.4, 1.0, 0.3 | |
| | 2 | 704, 62, 291 | 0.6, 0.4, 0.5 | |

Restate ran 92%, 100% and 88% of the ticks of 4,000 objects. Its one run with 8,000 objects ran 45%, at 2,643 µs each. It
never used more than 6.2 cores, so more partitions or services might raise its rates; that was not tried. With Zipf keys its
p99 is about half the window, so those rows are not a steady state.

Leasehold's row for 2,000 objects is an error of the method, by inference: its window began about 30 s after 300,000
objects had stopped ticking, which is their idle timeout, so it probably includes their release. It was not repeated.

## Why calls miss the target

One further run at `58b865f`, with `--warm-up 32 --duration 2`, took 224 µs per call at 42,194/s. A window that short can
miss checkpoints, so the figure is not comparable. Its warm-up was profiled for 5 s with async-profiler:

| Threads | Samples of 10 ms | Largest part |
|---|---|---|
| Executors | 899 | Socket sends, receives and `epoll_wait`: 55% |
| Gateways | 834 | The same: 50% |
| Shards | 431 | `epoll_wait`: 25% |
| Log writers | 425 | Syncs: 56% |
| Replication sockets | 388 | Socket calls and wake-ups: 75% |

No method of ours has more than 5% of its threads' samples. The cost is in system calls: 512 calls in flight are spread over
20 executors and 6 shards, so a frame carries few of them. We guessed that fewer executors would lower it, but one run
with 6, on another host, took 308 µs. More calls in flight were not measured.

## Why the chain misses it

A chain of five is nine turns in sequence, and each waits for the commit of the one before: 1.5 ms per turn on an idle
cluster. The target needs 0.9 ms, or turns that run ahead of their predecessor's commit. Neither was built.

The only profile is from 2 vCPUs, where a chain took 52 ms under the profiler, and it includes the idle cluster's heartbeats.
Replication sockets had 31% of the samples, log writers 19%, JRaft's two queues 8%, shard threads 17% and executors 14%.
