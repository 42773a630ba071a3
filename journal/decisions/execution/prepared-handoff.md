# One prepared handoff for moves and failovers

Version: 0.5.0.

## Problem

A move released the object first and loaded it afterwards, so its pause grew with the log. Objects with a suspended handler or
256 KiB of log were therefore exempt, and an overloaded cluster of such objects gave new workers nothing. Only a failover
loaded ahead, on a path of its own, and it needed [1.8 to 2.6 s](../../measurements/0.4.0/recovery-diagnosis.md).

## Design

[Architecture](../../../ARCHITECTURE.md#one-handoff) has the steps. These were the choices.

| Question | Chosen | Rejected, without being built |
|---|---|---|
| How a lease passes | The existing commands. A failover proposes `Expire` and its `Acquire`s together, so they share a commit | A command that ends a lease and grants the next. It saves no commit, and would be the only one that can take an object from an owner |
| When a move acquires | After the release has committed | Right behind the release, in one commit. A follower learns of a commit with the next entry, so on an idle shard the read of the tail would wait for one |
| How a tail is identified | Each replica keeps the version of the log's latest cut in memory. A copy from that version on is a prefix | Segment numbers, which differ between replicas. A stored offset, which changes the format |
| The tail of an idle object | None is read if the length is unchanged. A release raises the version, but usually has no data | |
| Suspended handlers | Replayed on the copy, and continued with the tail | Replay after the grant: its time grows with the log since the oldest handler |
| Local delivery after a failover | Still off for 2 s, but without a branch of its own | Turning it on. An input that kills its worker would be quarantined after 6 deaths instead of 5, and a failover separates most peers anyway |

An open copy cannot free the nodes that no later delta names, because it does not know the later deltas. The copies of a failover
are therefore sealed, and read again in the rare case that their log grows.

**A wrong guess.** The destination first repeated its read only after a large one. With 200 sleeping handlers and a slow executor, the
log was small but its replay long, and one call took 893 ms in the simulator. The replay's time now counts too.

## Pause of a move

`experiments/handoff-pause`: the longest HTTP call in each of seven moves, on a new cluster with cold JVMs. Milliseconds.

| Object | 0.4.0, median and worst (1 run, overloaded machine) | Now, the same machine (1 run) | Now, an idle machine: medians of 6 runs | Worst of those | Usual call there |
|---|---|---|---|---|---|
| Small | 75, 238 | 81, 107 | 27 to 50 | 109 | 10 to 14 |
| 2,000 sleeping handlers | 100, 268 | 60, 73 | 26 to 57 | 93 | 4 to 7 |
| 100,000 listings and a sleeping handler | 465, 884 | 35, 66 | 26 to 49 | 89 | 3 to 5 |

The pause no longer depends on the object. It is about ten usual calls, not two; the code of a move is not compiled in this test.
A warm cluster was not measured.

With 2,000 sleeping objects on two overloaded workers and three new ones, 64 of 100 sampled objects moved, and with 300 KB of state 55.
Before, none did. Ticks were on time afterwards.

## Worker kill

`bench --scale 1 --stored-objects 1 --duration 4 --fault-duration 4 --repair-duration 8 --faults worker-kill,worker-kill`, on 32 vCPUs of an
AMD EPYC, in three alternating pairs of runs for each table. The killed worker had 15,000 ticking objects and about 6,000 others.
Seconds from the signal, over six kills. No run had a violation.

**The handoff,** with `--warm-up 40`, embedded gateways and a lease of 400 ms. The machine was saturated (30 to 55 threads in the run queue),
and no run held the load.

| Last object | Before | With the handoff and the fixes of the next section |
|---|---|---|
| Expiry applied | 0.40 to 0.51 | 0.44 to 0.53 |
| Grant sent | 0.51 to 0.70 | 0.46 to 0.56 |
| Half of the writes | 0.71 to 0.92 | 0.58 to 0.71 |
| All writes | 2.53, 1.71, 2.34, 2.00, 3.08, 2.42 | 1.28, 2.48, 1.03, 1.89, 1.12, 1.41 |
| Recovery | 3.95, 3.24, 3.97, 2.36, 3.75, 3.05 | 2.57, 3.30, 2.57, 2.84, 2.21, 1.67 |

With the handoff, the writes after each second kill took longer than after its first. A worker had restarted 8 s before, and the guess is that it was last. Such a worker
now gets no share, idle objects are prepared too, and moves to peers stop during a failover. Those three have no measurement of their own.

**The lease,** with those changes, `--warm-up 45 --gateways 4`, and other work of this version. The host withheld CPU from two of the three runs
with 400 ms (171 and 238 s of vCPU wait, against under 3 s), so only the last two figures of that column are comparable.

| Last object | 400 ms | 250 ms |
|---|---|---|
| Suspected | 0.06 to 0.11 | 0.05 to 0.08 |
| Successor chosen | 0.13 to 0.25 | 0.13 to 0.21 |
| Copy prepared | 0.38 to 0.60 | 0.28 to 0.38 |
| Expiry proposed | 0.31 to 0.40 | 0.19 to 0.25 |
| Grant received | 0.45 to 0.54 | 0.33 to 0.39 |
| Loaded | 0.52 to 0.70 | 0.40 to 0.47 |
| All writes | 7.73, 1.29, 1.41, 11.15, 1.06, 0.69 | 0.74, 0.59, 0.65, 0.57, 0.72, 0.51 |
| Recovery | 8.81, 5.52, 4.05, 13.25, 1.87, 1.01 | 1.01, 3.15, 2.82, 0.94, 3.33, 0.79 |

The shorter lease gains about 0.12 s. No running worker lost a registration in any run, as expected: silence still takes 1 s. It costs
16 renewals a second instead of 10, and a worker stops its turns after 175 ms without an answer instead of 280 ms. Such lapses were not counted.

**Unexplained.** In all six runs, clients closed tens of thousands of connections to the four gateways during the warm-up. That lasted into the steady state
(p99 over 2 s) in all but one, which had 400 ms. No call was answered `unavailable`, which a lapse at a gateway would cause, but the lease is not ruled out.
The recoveries above 2 s with 250 ms all had reconnections, although no gateway had failed.

## Branches that only a failover took

From `-Xlog:deoptimization=debug` at scale 0.4. Their gains were not measured separately.

| Trap | Now |
|---|---|
| `Activation.recovery` was null in every turn until then | A first expiry sets only an integer, which turns use in arithmetic |
| The failure count in `HeaderTable`, 13 methods on three store nodes | Arithmetic too |
| The timeline's own test for a failover, 33 methods on seven workers | Other handoffs write to a timeline that is not exported |
| A second kill probed idle objects of the first, whose count no record had reset | They write a record without data when their recovery ends |

## What remains

- **The target of 0.5 s is missed:** the worst of six kills took 0.74 s until all writes, and 3.3 s with stalled and reconnecting clients.
- The sequencer takes 80 to 100 ms from proposing the expiry to applying it, and 20 to 30 ms for the grants. It visits each object several
  times, with cache misses, and delays all other commands meanwhile. The acquisitions could be encoded while the lease runs out.
- Choosing successors takes 70 to 150 ms, in slices. Successors that are planned ahead would remove that.
- The followers' reads from RocksDB were the largest single use of CPU in one profile, about twice the decoding.
- Commands that stall end 0.3 s or more after the last write. The p99 of unaffected commands was 290 to 840 ms.
- Not built: a planner, standbys, and failing over objects that call each other together.
- A copy whose replay diverges, as with state in `mutableModules`, declines its move. At first it did not, and adding a worker ended 200 of 400 such
  handlers. A divergence in the tail that follows the preparation still ends the handler, and a declined object can be chosen again.
