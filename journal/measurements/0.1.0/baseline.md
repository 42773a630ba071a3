# The baseline

The tag `baseline` is commit `fbb654a`, the first on which `bench` passed with a worker kill. The world's behavior and
the command mix are unchanged since. Latencies are in ms unless stated.

## On 2 vCPUs (AMD EPYC, 24 GiB)

Three workers, three store nodes and three shards, one run each, with `--faults worker-kill`. Neither had a violation.

| Scale | Warm-up, calm | Turns/s | Cores | Commands p50 / p99 | Tick lateness p99.9 | Recovery | Load held |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.001 | 12 s, 4 s | 637 | 1.81 | 110 / 436 | 150 | 1.21 s for 121 objects | yes |
| 0.004 | 24 s, 8 s | 2,369 | 1.85 | 1,614 / 9,175 | 1,000 | 2.19 s for 512 objects | no |

0.001 is the largest scale that was seen to hold; scales between the two were not run. The machine is saturated at
both, with 3.7 times the turns for the same CPU, so fixed costs dominate here and say little about the cost of a turn.

## Against commit `77823c2` on 32 cores (AMD EPYC, 128 GiB)

The commits ran alternately on one shared-host VM, each with its default JVM options. The baseline was built with the
later root `pom.xml`, which corrects the scope of the epoll dependency.

```sh
bin/leasehold bench --scale 0.5 --shards 3 --warm-up 45 --duration 20 --seed SEED \
  --faults worker-kill,worker-pause,store-kill --fault-duration 5
```

That is 10 workers, 1,000,000 objects, 75,000 ticks and 20,000 commands a second. The failed worker had 18,700 to 20,500
objects. No run had a violation or an expired registration in a reported phase.

| Figure | Baseline, seed 9101 | 9102 | 9103 | `77823c2`, seed 9101 | 9102 | 9103 |
| --- | --- | --- | --- | --- | --- | --- |
| Load held | no | yes | no | no | no | no |
| Commands p50 | 2,425 | 43.5 | 101 | 446 | 348 | 553 |
| Commands p99 | 63,701 | 183 | 6,586 | 41,943 | 7,602 | 61,080 |
| Commands p99.9 | 76,546 | 303 | 10,486 | 57,147 | 11,338 | 68,157 |
| Retries in the calm phase | 161,112 | 0 | 27,095 | 157,547 | 85,327 | 214,043 |
| Auction house p50 | 5,505 | 63.2 | 262 | 2,671 | 3,244 | 3,703 |
| Tick lateness p99.9 | 1,000 | 50 | 500 | 1,000 | 10,000 | 1,000 |
| Cores, workers + stores | 17.06 + 6.39 | 16.26 + 6.59 | 17.28 + 6.47 | 17.82 + 6.83 | 18.03 + 7.25 | 17.56 + 7.44 |
| CPU per turn, µs | 77.2 | 75.3 | 74.6 | 82.7 | 83.5 | 86.1 |
| Memory, GiB | 48.2 | 46.4 | 43.2 | 29.5 | 30.6 | 27.4 |
| Disk writes, MB/s | 251 | 243 | 267 | 173 | 189 | 224 |
| Loopback, MB/s | 231 | 226 | 246 | 173 | 175 | 165 |
| Worker kill, s | 2.20 | 2.75 | 2.24 | 1.72 | 2.37 | 1.57 |
| Worker pause, s | 3.51 | 2.33 | 2.66 | 2.67 | 2.49 | 2.60 |
| Store leader kill, s | 1.33 | 1.24 | 1.30 | 0.57 | 0.46 | 0.53 |
| Import, s | 39 | 19 | 20 | 18 | 16 | 16 |
| vCPU wait for the host, s | 275.9 | 1.0 | 9.4 | 31.4 | 1.3 | 3.0 |

**The later commit is worse in CPU and latency.** Its median CPU per turn is 11% higher, outside the baseline's range,
and it held the load in no run. It is better in memory, disk and network bytes, import time and store failover. Its
median recovery from a worker kill is lower, but the ranges overlap; the pause shows no difference.

The first pair was disturbed by other tenants of the host. The cause of the regression was not profiled. The commits
differ in heap sizes among much else, and the auction house's median latency, several times that of all commands,
suggests that its executor was saturated. Commit `a26dadd` changed the collector's settings afterwards; this comparison
does not include it.

## Against commit `afca1aa`, on the same kind of machine

The same command with `--warm-up 75`, and seeds 31, 32 and 33. All runs held their load, without a violation or an expired
registration. Failed workers had 18,700 to 19,800 objects in the baseline, and 20,400 to 21,900 in the later commit.

| Figure | Baseline | `afca1aa` |
|---|---|---|
| Commands p50, ms | 57.1, 43.3, 44.5 | 27.5, 27.3, 27.3 |
| Commands p99, ms | 227, 244, 188 | 82.9, 82.9, 84.0 |
| Commands p99.9, ms | 317, 594, 438 | 109, 115, 113 |
| Tick lateness p99.9, ms | 50, 50, 50 | 15, 15, 15 |
| Worker cores | 15.74, 15.70, 15.84 | 9.64, 9.45, 9.60 |
| Store cores | 6.87, 6.93, 6.77 | 6.84, 7.05, 6.92 |
| CPU per turn, µs | 74.6, 74.6, 74.6 | 54.3, 54.3, 54.5 |
| Memory, GiB | 49.8, 50.7, 48.2 | 25.3, 23.0, 23.7 |
| Worker kill, s | 1.82, 2.68, 2.58 | 1.26, 1.44, 1.36 |
| Other commands then, p99 ms | 1,851, 1,671, 1,483 | 541, 836, 696 |
| Worker pause, s | 2.51, 2.47, 2.61 | 2.25, 2.46, 2.64 |
| Other commands then, p99 ms | 1,786, 1,778, 2,621 | 279, 389, 432 |
| Store leader kill, s | 1.29, 1.02, 1.10 | 0.33, 0.36, 0.33 |

The whole CPU gain is in the workers. Recovery from a pause is unchanged, because 2 s of it are the grace period. One run of
`afca1aa` with `--tls` (seed 34) took 60.8 µs per turn, at p50 36.9 ms and p99 110 ms.

## Against commit `294845d` at scale 1

`bench --scale 1 --workers 20 --shards 6 --warm-up 75 --duration 30`, alternately, with seeds 51, 52 and 53. The baseline's first
run met a contended host and timed out without a report. It held the load in no run.

| Figure | Baseline, seeds 52 and 53 | `294845d` |
|---|---|---|
| Commands p99 | 150 s, 202 s | 153, 182, 146 ms |
| Cores | 27.6, 27.5 | 20.6, 22.0, 20.7 |
| CPU per turn, µs | 52.7, 50.1 | 34.0, 36.4, 34.2 |
| Memory, GiB | 74.3, 75.1 | 29.2, 29.6, 31.1 |
| Worker kill, s | 2.37, 2.45 | 1.44, 1.13, 1.22 |
| Worker pause, s | 2.99, 2.91 | 2.58, 2.45, 2.41 |
| Store leader kill, s | 1.36, 1.83 | 0.52, 0.56, 0.59 |
| Violations | 0, 16,870 | 0, 0, 0 |

The text of the baseline's violations was not kept. It has a known defect that [loses ticks under overload](cache-misses.md). Its
recovery times can include [later moves](../../decisions/execution/jit-warm-up.md).
