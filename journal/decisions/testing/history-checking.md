# Checking histories without a search

Version: 0.1.0.

## Problem

Six promises have to be checked from outside, from what clients saw, in the simulator and on real processes. The
checkers were written from the promises and the public interface, before the runtime existed, by a model that wrote no
product code.

## Options

| Option | For | Against |
|---|---|---|
| Counters, compared at the end | Constant state | A lost call and a doubled one cancel out; no order; unknown outcomes leave only bounds |
| Registers and a search for a linearization, as in Knossos or Porcupine | Needs no help from the scripts | Exponential in concurrent unknown outcomes, and a failover leaves hundreds open on a hot object |
| An append-only log in each object, as in Elle's list-append workload | The final state is the order, so the check is a sort | State grows with the run |

The log was chosen by reasoning; the other two were not built or measured.

A log of call IDs alone misses the most important defect. If a stale owner's reply leaks, and the new owner then runs the
same call at the same index, the two logs are equal. Each entry therefore has a nonce from `Math.random`, and replies
carry a digest of all nonces so far. The same nonces test replay: a handler returns an observation that it made before
its `await`.

An attempt is written to the history before it is sent, and its result separately. With one line per finished attempt, a
driver killed by a power loss would leave effects in the store that no recorded call explains.

## Partitions

`iptables` needs root and would let parallel runs disturb each other. The proxy has a port for each ordered pair of
nodes, which `--connect-via` selects. A blocked direction holds bytes instead of dropping them, because that is what TCP
shows an application, and because held bytes become the late writes that fencing exists for.

## Defects in the tests

| Defect | How it was found | Change |
|---|---|---|
| `worker-pause` saw no rejected write. Only the worker's outbound direction was blocked. The store closed the silent connection after 8 s, which discarded the held batches, and the resumed worker read its expiry notice and dropped its copies | The scenario requires the store's count of rejected records to rise | Block both directions and reset the connections, so the worker resends. 47 writes were then rejected |
| `worker-kill` reported new owners 48 ms after the kill, although a lease lasts 1 s. It summed the workers' object counts, which included objects of an earlier scenario | The figure was impossible | Count the scenario's own objects in the store's listing. `cold-start` and `scale-out` had the same flaw |
| The P5 check reported a cut-off worker's silence when that worker was also dead or paused | 7 of the first 1,799 simulator seeds; only the simulator overlaps those faults | Only attempts with no response that overlap such a fault on that worker are exempt |

## Load on two cores

Six cold JVMs and the driver share 2 vCPUs in CI. The first two runs also lost one core to a stray process, and completed
15 to 30 operations a second against an offered 80. The histories had no violation, but the first `hot-swap` run failed
its own condition, with `overloaded` answers. The condition and the rate were left unchanged.

## What the first 22 parallel seeds found

16 passed. None of the 6 failures was a wrong answer.

| Seeds | Failure | Cause | Change |
|---|---|---|---|
| 5 | A store node exited at start after bytes on its disk were inverted | JRaft's snapshot metadata has no checksum, and its parser throws unchecked exceptions, which the node treated as a defect of its own | Treated as corruption, so the replica is rebuilt |
| 3, 4, 7, 12, 15 | A port was in use at the first start | Test ports were chosen below 32768, but that machine's ephemeral range began at 16384 | Test ports stay below 16000 |

The first full-size `worker-kill` run was stopped by a 220 s limit while it printed nothing. The probable cause is the
driver: it makes three calls for each of 45,000 objects, 64 at a time, and a third of its attempts go to the dead gateway
and back off. That was calculated, not profiled.
