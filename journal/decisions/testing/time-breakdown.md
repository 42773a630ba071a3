# Showing where the time goes

Version: 0.5.0.

## The problem

The fleet's figures needed a patched build, a shell sampler on every machine and a script to join their output. Stages had only means. Two figures were also
misleading: the probes could delay the recovery that they measured, and stopped ticks were not late.

## Everything comes from `/metrics`

Nodes now export their machine's counters and their threads' run-queue time, and `leasehold_hop_seconds` is a histogram. The benchmark needs no agent, and operators get the same series.

| Choice | Instead of | Why |
|---|---|---|
| A machine is the host in a node's URL | A `host` label, which was built first | Cloned machines can share a host name, and `/metrics` is public |
| The round trip is a TCP handshake | A request to `/healthz` | The kernel answers it, so no thread's wake-up is in the limit. It is measured from the benchmark's machine, not between nodes |
| The sync is the median `log_sync` of the idle cluster | A test file | It is on the right disks. Version 0.4.0 has no such timer, so a commit less a round trip stands in |
| One mailbox wait in 16 is timed | All | All executors of a process share a timer |

The cause of the slowest node is a comparison with its peers' medians, not a proof. The first table, at scale 0.05 on 8 shared cores, showed executors
runnable for as long as they ran (1.54 against 1.55 cores), as an earlier diagnosis had found with a patch.

## Ticks that do not run

A tick was recorded when it started, so a stopped world had no late tick. Two counts now cover that.

- Every 2 s an executor scans its objects. Each tick that has become 1 s overdue is one sample, with its object's lateness so far. An object that is late but still ticking is left out, or it would count twice.
- An object without an owner is on no executor. The benchmark knows how many ticks fell due. If M of them are uncounted at a rate of R a second, they are late by at least 0 to M/R, and get those values. No
  threshold is needed, because the jitter of a scrape yields only small values.

## The probes

One thread flushed each of 15,000 probes separately, and read no reply until it had finished, which once added 0.5 s. Now 20 batches leave over four threads, with one flush per connection
and batch. The sender reports its own longest delay: 9 to 13 ms in three faults, one of them with 16,685 objects on 0.4.0. On a machine with five times as many runnable threads as cores it reached 127 ms.
The old and new probes were not compared in alternating runs.
