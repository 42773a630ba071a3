# What the script compiler and the workers' JIT options gain

Both need maintenance, so each had to show a gain: the compiler at least 1.5 cores at scale 1.

Commit `fbcda90` ran three variants in turn, three times, on a virtual machine with 32 vCPUs of an AMD EPYC and 128 GiB.
Eight workers at scale 0.4 each have their full-scale load. All runs held the load without a violation, with at most 0.02
cores of steal. Each cell lists seeds 7101, 7102 and 7103.

```sh
bin/leasehold bench --scale 0.4 --workers 8 --stored-objects 1 --seed SEED --warm-up 42 --duration 15 \
  --faults hot-swap --fault-duration 6 --repair-duration 1
```

| | Default | `-Dleasehold.script.compiler=false` | Empty `bin/worker.options` |
|---|---|---|---|
| Workers' cores | 6.74, 6.23, 6.62 | 9.53, 9.63, 9.18 | 6.43, 6.55, 6.09 |
| Stores' cores | 4.36, 4.00, 4.10 | 4.11, 4.13, 4.00 | 3.93, 4.10, 3.80 |
| Commands p50, ms | 10.8, 10.2, 10.9 | 11.8, 11.7, 11.3 | 10.6, 10.9, 10.1 |
| Commands p99, ms | 25.2, 24.3, 25.6 | 28.5, 28.2, 26.6 | 24.8, 26.0, 23.7 |
| Hot swap: duration, s | 1.14, 1.06, 1.15 | 1.65, 1.34, 1.15 | 1.59, 1.34, 1.21 |
| Hot swap: commands p99, ms | 121, 108, 124 | 185, 177, 144 | 186, 162, 155 |
| Hot swap: tick lateness p99.9, ms | 25, 50, 50 | 250, 250, 150 | 75, 75, 100 |

**The compiler stays.** It saves 2.9 cores between the medians, which extrapolates to about 7 at scale 1. The interpreter
might gain from a longer warm-up; that was not measured.

**`bin/worker.options` stays.** It gains nothing in the steady state, but [it exists for hot swaps](../../decisions/execution/deoptimization.md).
There it lowers the p99 by a quarter, and the ranges do not overlap. Its effect on a failover, or on a machine without
20 idle cores, was not measured.
