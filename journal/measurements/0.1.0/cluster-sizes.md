# One load on 5 to 200 workers and 3 to 64 shards

The question is how the cost of a fixed load grows with the number of workers, shards and stored objects. The target is
at most twice the CPU per command at 200 workers as at 20, net of idle cost.

- At scale 0.05, **200 workers cost 1.93 times the net CPU of 20**, and 2.14 times the total. Pairs of runs give 1.87 to
  2.05, so the ratio is at the target, not clearly below it. 200 workers held neither scale 0.1 nor 0.25 on this machine.
- With **20,000,000 stored objects** instead of 500,000, the median CPU is 5% higher, and the ranges overlap.
- From 3 to 64 shards, the stores' CPU triples and the cluster's doubles.

The first two results are from the [second series](#second-series). **Every figure of the first series is a single run**,
so its variation is unknown and small differences mean nothing.

## Method

Commit `e3d63fa` and the tag `baseline` ran alternately on one shared-host VM (32 AMD EPYC cores, 128 GiB, ext4 with
80 GiB free), each with its default JVM options and three store nodes. The baseline was built with the later root
`pom.xml`. To save time, it was not run with 200 workers or 20,000,000 objects.

```sh
bin/leasehold bench --scale 0.25 --duration 20 --workers 20 --shards 6 --warm-up 75 --seed 9301 --data-dir data1
bin/leasehold bench --scale 0.25 --duration 20 --workers 5 --shards 6 --warm-up 45 --seed 9302 --data-dir data2
bin/leasehold bench --scale 0.25 --duration 20 --workers 5 --shards 3 --warm-up 45 --seed 9303 --data-dir data3
bin/leasehold bench --scale 0.25 --duration 20 --workers 5 --shards 16 --warm-up 45 --seed 9304 --data-dir data4
bin/leasehold bench --scale 0.25 --duration 20 --workers 5 --shards 64 --warm-up 45 --seed 9305 --data-dir data5
bin/leasehold bench --scale 0.25 --duration 20 --workers 200 --shards 6 --warm-up 90 --seed 9306 --data-dir data6
timeout 850 bin/leasehold bench --scale 0.25 --duration 20 --workers 5 --shards 6 --warm-up 45 --seed 9308 \
  --stored-objects 20000000 --data-dir data8
```

Scale 0.25 is 500,000 stored objects, of which 75,000 tick, with 10,000 commands and about 152,000 turns a second.
All runs with 5 or 20 workers and 500,000 objects held the load without a retry. No completed run had a violation, or an
expired registration in its calm phase.

## CPU

Each cell is workers + stores. CPU per command divides all CPU, that of ticks included, by the commands. Net figures
subtract the idle cost of a cluster of the same size. The load generator used another 0.54 to 0.76 cores.

| Commit | Workers | Shards | Cores | µs per command | Net µs per command | µs per turn | Net µs per turn |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `e3d63fa` | 5 | 3 | 6.11 + 5.05 | 610 + 504 | not measured | 40.2 + 33.2 | not measured |
| `e3d63fa` | 5 | 6 | 5.42 + 6.96 | 543 + 697 | 533 + 662 | 35.7 + 45.8 | 35.0 + 43.5 |
| `e3d63fa` | 5 | 16 | 5.61 + 11.21 | 561 + 1,121 | not measured | 36.9 + 73.7 | not measured |
| `e3d63fa` | 5 | 64 | 7.46 + 15.19 | 744 + 1,514 | 729 + 1,406 | 49.0 + 99.9 | 48.1 + 92.7 |
| `e3d63fa` | 20 | 6 | 9.45 + 8.06 | 947 + 808 | 926 + 765 | 62.1 + 53.0 | 60.8 + 50.2 |
| `e3d63fa` | 200 | 6 | 20.22 + 7.83 | load not held | load not held | 175.0 + 67.8 | 159.1 + 60.5 |
| baseline | 5 | 3 | 10.35 + 7.37 | 1,034 + 736 | not measured | 68.0 + 48.4 | not measured |
| baseline | 5 | 6 | 10.99 + 9.58 | 1,102 + 961 | 1,082 + 915 | 72.3 + 63.0 | 71.0 + 60.0 |
| baseline | 5 | 16 | 10.99 + 11.51 | 1,098 + 1,150 | not measured | 72.2 + 75.6 | not measured |
| baseline | 5 | 64 | 9.72 + 13.62 | 969 + 1,358 | not measured | 63.9 + 89.6 | not measured |
| baseline | 20 | 6 | 13.61 + 7.12 | 1,362 + 713 | 1,333 + 676 | 89.5 + 46.8 | 87.6 + 44.5 |

`e3d63fa` used 37 to 40% less CPU than the baseline with 5 workers and 3 or 6 shards. The gain falls to 25% at 16 shards,
16% at 20 workers and 3% at 64 shards, where its stores used more CPU than the baseline's. A likely cause is that more
workers and shards divide the same turns into smaller batches. Batch sizes were not measured, and no profile was taken.

## Latency and resources

Latencies are in ms. The last column is the time that the VM's CPUs waited for the host during the whole run. It shows
that other tenants disturbed the baseline's run with 20 workers.

| Commit | Workers | Shards | Commands p50 / p99 / p99.9 | Tick lateness p99.9 | GiB, workers + stores | Disk writes, MB/s | Loopback, MB/s | Import, s | vCPU wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `e3d63fa` | 5 | 3 | 20.1 / 61.4 / 75.8 | 5 | 10.7 + 8.9 | 96.9 | 84.8 | 10 | 0.8 |
| `e3d63fa` | 5 | 6 | 23.0 / 70.1 / 84.5 | 5 | 10.6 + 10.4 | 136.4 | 91.3 | 10 | 0.8 |
| `e3d63fa` | 5 | 16 | 28.5 / 96.8 / 137 | 5 | 10.7 + 9.0 | 164.3 | 100.0 | 11 | 1.2 |
| `e3d63fa` | 5 | 64 | 72.2 / 240 / 303 | 7.5 | 10.7 + 10.4 | 210.5 | 107.9 | 12 | 0.8 |
| `e3d63fa` | 20 | 6 | 30.3 / 201 / 237 | 7.5 | 14.6 + 11.7 | 152.4 | 92.7 | 10 | 14.3 |
| `e3d63fa` | 200 | 6 | 12,780 / 23,069 / 23,200 | 1,000 | 48.5 + 8.8 | 56.5 | 66.1 | 22 | 34.4 |
| baseline | 5 | 3 | 13.2 / 47.4 / 67.6 | 15 | 8.9 + 10.1 | 190.4 | 114.1 | 12 | 4.3 |
| baseline | 5 | 6 | 18.3 / 115 / 160 | 25 | 9.1 + 9.5 | 229.8 | 118.9 | 12 | 3.4 |
| baseline | 5 | 16 | 28.5 / 97.3 / 125 | 25 | 11.9 + 13.3 | 173.4 | 122.2 | 12 | 13.0 |
| baseline | 5 | 64 | 86.5 / 297 / 371 | 50 | 9.2 + 13.8 | 271.8 | 125.4 | 14 | 9.1 |
| baseline | 20 | 6 | 47.1 / 215 / 408 | 50 | 25.2 + 6.6 | 154.4 | 113.9 | 25 | 204.0 |

**The baseline had the lower command latency at 3 shards**, and the lower median with 5 workers and 6 shards. No run
reached the p99 target of 25 ms.

## Idle cost

```sh
bin/leasehold cluster up --workers 200 --shards 6 --port 0 --world examples/bulwark --data-dir data7
sleep 15
for sample in 1 2; do
  for role in worker store; do
    for pid in $(awk 1 data7/run/$role*.pid); do cat /proc/$pid/stat; done |
      awk -v role=$role '{ticks += $14 + $15; pages += $24} END {print role, ticks / 100, "CPU s", pages / 256, "MiB"}'
  done
  sleep 15
done
bin/leasehold cluster down --data-dir data7
```

The cluster has a release, but no objects or clients. The 15 s window begins 15 s after start-up, so it may include JIT
compilation and overstate the cost of a warm process. Memory is the resident set.

| Commit | Workers | Shards | Cores per worker | MiB per worker | Cores per store | MiB per store | Total cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `e3d63fa` | 5 | 6 | 0.0190 | 342 | 0.116 | 599 | 0.44 |
| `e3d63fa` | 5 | 64 | 0.0284 | 350 | 0.361 | 1,422 | 1.22 |
| `e3d63fa` | 20 | 6 | 0.0104 | 254 | 0.142 | 609 | 0.63 |
| `e3d63fa` | 200 | 6 | 0.0092 | 209 | 0.278 | 381 | 2.67 |
| baseline | 5 | 6 | 0.0402 | 301 | 0.153 | 265 | 0.66 |
| baseline | 20 | 6 | 0.0147 | 203 | 0.121 | 262 | 0.66 |

## 200 workers

Of the calm phase's 200,231 commands, **191,584 were still queued in the load generator** when the run ended, and 6,556
attempts were retried after `overloaded`. The latencies above include those commands' waiting time until then, so they
are lower bounds. The auction house had 53 commands a second instead of 1,250. Ticks ran at the full rate with a p99
lateness of 25 ms, but the maximum was in the 60 s bucket. No node logged an `OutOfMemoryError`.

| CPU per turn, µs | 20 workers | 200 workers | Ratio |
| --- | --- | --- | --- |
| Total | 115.2 | 242.8 | 2.11 |
| Net of idle cost | 111.0 | 219.6 | 1.98 |
| Net, workers | 60.8 | 159.1 | 2.62 |
| Net, stores | 50.2 | 60.5 | 1.21 |

The ratio of 1.98 does not meet the target of 2, because the runs did different work: 200 workers ran only 115,552 turns
a second, with few commands among them. The summary's "Commands 9935/s" counts unsent commands too. Dividing by it would
give a net ratio of 1.51 per command, which is invalid for the same reason.

The run also changes more than the worker count. With 200 workers on this machine, the defaults give each JVM the C1
compiler only, the serial collector and about 220 MiB of heap, assign ten workers to each of 20 cores, and set
`leasehold.maxEntriesInFlight=1` on the stores. The workers used 20.22 cores, their whole share. A plausible cause of the
failure is that the auction house's worker could not keep up under these limits, and that players, who send one command
at a time, all came to wait for it. This was not profiled. A valid ratio needs equal JVM options at both sizes, and either
a smaller load or more machines.

## 20,000,000 stored objects

The import completed in 805 s, about 25,000 objects a second, half the rate of the small imports. The timeout of 850 s
assumed an import of 8 minutes, which was wrong, and ended the run in its warm-up. The host was heavily contended: the
VM's CPUs waited 6,084 s and ran 10,308 s. The run cannot separate that from the effect of the object count.

The data directory held 53.2 GiB, or 2.9 KB per object for three replicas; the estimate had been at most 45 GB. The last
progress line, about 25 s after the load began, is not comparable with a calm phase:

| Figure | Value |
| --- | --- |
| Commands p50 / p99 / p99.9 | 82.4 / 301 / 408 ms |
| Ticks and object calls | 37,448/s and 52,046/s |
| Cores, workers + stores | 9.96 + 6.86 |
| Memory | 29.2 GiB, against 21.0 GiB with 500,000 objects |

## Second series

The same kind of machine, with the two configurations of each comparison in alternation. Latencies are in ms.

### 200 against 20 workers, with equal options

Commit `58b865f`. No process is pinned, so the auction house's worker does not share one core with nine others. Workers
use C1 alone at every size, because 200 JVMs would each repeat the optimizing compilation.

```sh
export LEASEHOLD_WORKER_JAVA_OPTIONS="-Dleasehold.cpus= -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 \
  -XX:+UseSerialGC -XX:-UseTransparentHugePages -Xmn96m -Xmx768m"    # -Xmx2g with 5 workers
export LEASEHOLD_STORE_JAVA_OPTIONS="-Dleasehold.cpus= -XX:TieredStopAtLevel=4 -XX:+UseTransparentHugePages \
  -Dleasehold.maxEntriesInFlight=1"
bin/leasehold cluster up --workers WORKERS --shards 6 --port 0 --data-dir data
bin/leasehold bench --scale SCALE --warm-up 42 --duration 20 --seed SEED --data-dir data
```

Idle cost is the same processes' CPU in the 10 s after the benchmark, with ticks paused. Rows are in the order of the runs.

| Workers | Scale | Seed | Commands/s | p50 / p99 | Cores, workers + stores | Idle cores | µs per command | Net | vCPU wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5 | 0.1 | 1017 | 4,033 | 11.7 / 47.1 | 4.21 + 5.95 | 0.13 + 0.32 | 2,520 | 2,410 | not measured |
| 200 | 0.1 | 16199 | 1,024 of 4,000 | 15,401 / 24,773 | 21.51 + 4.28 | 2.67 + 0.75 | load not held | | 102 |
| 20 | 0.05 | 17381 | 2,003 | 10.4 / 33.3 | 5.35 + 5.44 | 0.29 + 0.30 | 5,390 | 5,090 | 5 |
| 200 | 0.05 | 15107 | 2,045 | 61.4 / 408 | 20.06 + 4.51 | 3.88 + 0.86 | 12,010 | 10,350 | 73 |
| 20 | 0.05 | 24922 | 2,021 | 12.2 / 40.4 | 5.99 + 5.78 | 0.29 + 0.31 | 5,820 | 5,530 | 8 |
| 200 | 0.05 | 26282 | 2,000 | 48.6 / 199 | 19.58 + 4.69 | 2.65 + 0.75 | 12,130 | 10,430 | 44 |
| 20 | 0.05 | 19938 | 2,010 | 11.1 / 36.6 | 5.76 + 5.65 | 0.28 + 0.27 | 5,680 | 5,400 | 3 |

Only two runs of 200 workers held their load, and **seed 15107 failed its final check** (see below). Its net figure
subtracts 3.40 cores, like the others; its own higher idle cost would have lowered the ratio. No other run had a violation,
and none had an expired registration in its calm phase. An idle worker used 0.013 to 0.025 cores, and a loaded one of 200
had 263 MiB.

The ratio of 1.93 is favorable to the larger cluster in three ways:

- **The workers' net CPU alone grows 3.1 times.** The stores' falls by a quarter, probably because a busier machine makes
  their loops [wait longer](../../decisions/execution/wake-up-pacing.md) and form larger entries. Latency is five times as high.
- Both sizes are inefficient at this load: 374 and 796 µs per turn, against 167 µs with 5 workers at twice the load.
- C1 raises the part of a turn's cost that both sizes share.

The guess that pinning had starved the auction house was at best incomplete: without pinning, scale 0.1 failed too, with
ticks on time and commands waiting for seconds. That run was not profiled.

### 15,000 violations in one run

Seed 15107 reported 15,000 violations, exactly the number of ticking objects. The script that shortened the output dropped
their text, so **the cause is inferred, not proven**. Ticks follow the wall clock, and the benchmark bounds each object's
tick count by the monotonic clock. If the VM is suspended and its wall clock then steps forward, every object catches up
and exceeds the bound. The evidence:

- Timed from outside the VM, the run took 196 s, and its repetition 168 s. The next run took 182 s instead of 104 s.
- Those two runs had 7,561 and 7,537 ticks a second instead of 7,500, and a median tick lateness of 10 ms instead of at
  most 1 ms. Both fit a wall clock that runs about 0.5% faster than the monotonic one.
- The largest tick lateness was above 60 s, while the slowest command took 958 ms of monotonic time.
- A deliberate step of 25 s in all processes' wall clock, in `bench --scale 0.001 --seed 48` on 2 vCPUs, gave exactly 300
  violations for 300 ticking objects.

A step of 28 s explains neither a lateness above 60 s nor a nearly normal tick rate, unless the catch-up ended before the
calm phase. The check is unchanged. The benchmark now prints the shift between the clocks if it exceeds one tick interval.

### 20,000,000 against 500,000 stored objects

Commit `ea2694c`, default options, 5 workers and 6 shards. The further objects are offline players with nine items each,
without padding. The first run of each size imported its world, and the others restarted on the same files.

```sh
bin/leasehold bench --scale 0.25 --small-objects 19500000 --warm-up 40 --duration 20 --seed SEED --data-dir large
bin/leasehold bench --scale 0.25 --small-objects 0 --warm-up 40 --duration 20 --seed SEED --data-dir usual
```

| Objects | Seed | Cores, workers + stores | µs per turn | p50 / p99 / p99.9 | GiB, workers + stores | Disk writes, MB/s | Files, GiB | vCPU wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 500,000 | 17709 | 5.90 + 7.91 | 90.9 | 14.5 / 46.1 / 61.4 | 10.4 + 9.9 | 146 | 4.4 | 5 |
| 20,000,000 | 14923 | 5.86 + 7.39 | 87.2 | 14.0 / 42.5 / 52.7 | 10.5 + 15.4 | 94 | 6.5 | 4 |
| 500,000 | 26387 | 6.03 + 7.73 | 90.5 | 15.2 / 56.6 / 98.3 | 9.7 + 6.8 | 89 | 3.8 | 125 |
| 20,000,000 | 6124 | 5.69 + 8.80 | 95.3 | 15.2 / 47.9 / 63.0 | 9.7 + 7.2 | 146 | 6.8 | 13 |
| 500,000 | 21564 | 6.58 + 7.73 | 94.0 | 26.1 / 101 / 141 | 9.7 + 7.1 | 124 | 3.5 | 268 |
| 20,000,000 | 17898 | 5.69 + 9.53 | 100.1 | 16.1 / 52.7 / 70.7 | 9.7 + 7.3 | 177 | 8.2 | 9 |

All runs held the load without a retry, a violation or an expired registration. Other tenants disturbed two runs of the
smaller world, which may hide a difference. The larger world's store CPU rose from run to run, with its disk writes;
compaction is the likely cause, and three windows of 20 s do not show where it levels off. A restart took 7 to 9 s at both
sizes.

**The import's cost per object does not grow with the count.** 2,002,000 mostly small objects took 19 s, or 9.5 µs each,
and 20,000,000 took 175 s, or 8.8 µs each (one run each, 5 workers). The import was therefore not changed.
