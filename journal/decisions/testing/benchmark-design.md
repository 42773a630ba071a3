# Benchmark design

Version: 0.1.0. Partly superseded by [A load generator in partitions](partitioned-generator.md).

## Problem

The reference load is given as totals: 150,000 ticks, 200,000 object calls and 40,000 commands a second, with Zipf 0.9
skew. The benchmark must produce them from a real game, check every answer, and leave most of a 32-core machine to the
cluster.

## Decisions

**Skew is on the targets, not on the players.** Zipf 0.9 over 40,000 players would give one connection about 2,000
commands a second, which no player sends. Players send at equal rates, and their home rooms follow the distribution, so
the busiest room gets that traffic instead. Shops, listings and orcs' chiefs are skewed too. Orcs are spread evenly:
with Zipf placement one room would take about 6,000 calls a second, more than the auction house, which the reference
load names as the hot object. So over half of the object calls, the orcs' steps, go to uniform keys.

**One command in flight per player.** The client can then predict each reply exactly, and no history has to be kept.
Commands still fall due on an open-loop schedule, and waiting counts as latency. With an independent Poisson process per
player, 1% of commands would wait behind a 10 ms predecessor, which is the percentile being measured. So one Poisson
process per thread hands commands to its players in rotation. The cost: at most one command per player is outstanding,
so overload beyond that queues in the client.

**Checks compare two snapshots.** The alternative was to predict the final state from the generated world, which needs a
new import for every run. On 32 cores at scale 0.1 the import took 13 s and a snapshot 3 s. `WorldVerifierTest` plants
14 defects and requires a report for each.

**State sizes are interpolated between quantiles.** A log-normal distribution with median 1.5 KB and p99 32 KB has a
mean of 3.6 KB, which is 21 GB for three replicas of 2,000,000 objects before any log. The chosen distribution has the
same two quantiles and a mean of 2.2 KB (both calculated). The padding is repetitive text, so stored size after
compression is optimistic.

**Child processes hold the sockets when needed.** The development machine allows 20,000 file descriptors per process.
Several whole generators would have split the model of the auction house across processes. A relay only forwards
frames. Its added latency was not measured.

**Recovery time comes from a timestamp, not from polling.** Probing 15,000 objects would add load during the failover
and raise their priority. Workers publish the time of their latest activation of a ticking object, and the benchmark
reads it once all ticking objects are active again. This trusts the workers' metrics; the maximum command latency is the
independent check (1.45 s against 1.58 s in the first 32-core run). Rebalancing just before the reading can only
lengthen the figure.

## Measured

| Scale, machine | Object calls/s | Turns/s | Load generator |
| --- | --- | --- | --- |
| 0.004, 2 vCPU | 847 | 2,369 | 0.08 cores |
| 0.1, 32 cores | 21,168 | 60,776 | 0.48 cores |
| 0.5, 32 cores | 105,798 | 303,331 | 1.80 cores |

Object calls are 6% above the reference rate.

## Mistakes

- "Unaffected" commands had a p99 of 365 ms in the first 32-core worker kill. The figure included commands that waited
  behind the same player's call to a failed object. They are now excluded, so this one figure is not comparable with
  reports from the `baseline` tag. How much of the 365 ms that explains was not measured.
- A fault began at the instant at which the previous phase ended, and hit that phase's last commands: the phase before a
  restart showed a p99 of 31 s. A one-second gap now precedes each fault.
- The first width run measured sizes in ascending order on a cold JVM, so an update of a 64 MB map (9.4 ms) was faster
  than that of a 100 B map (14.5 ms). That hides growth with size. A warm-up pass now runs first.
- The plot drew seconds without any tick as 1 ms of lateness, so an outage looked perfect. They are now gaps.
- A package named `target` matched `.gitignore`, so it compiled locally and was missing from the commit.
