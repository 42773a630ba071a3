# One load on 5 to 200 workers and 3 to 64 shards

The question is how the cost of a fixed load grows with the number of workers, shards and stored objects. The target is
at most twice the CPU per command at 200 workers as at 20, net of idle cost.

- **The target is not met: 200 workers did not hold the load** on this machine.
- **The run with 20,000,000 stored objects timed out** in its warm-up, so it has no calm phase and no final check.
- From 3 to 64 shards, the stores' CPU triples and the cluster's doubles.

**Every figure is a single run**, so the variation is unknown and small differences mean nothing.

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
