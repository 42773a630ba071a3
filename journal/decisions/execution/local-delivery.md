# Local delivery in turn groups

Version: 0.3.0. Partly superseded by [One planner, and health judged by service](placement-planner.md).

## Problem

With the flat sequencer, the benchmark world runs 606,000 turns a second, of which about 416,000 take a message. Each message was
encoded, sent to the leader, logged three times and sent back, even between two objects of one thread, and each `await` logged the
data to replay its handler. A model of the world said that 73 to 76% of the messages could be local.

## Design

- **A group is consecutive records** of one batch; all but the first have the input `Group`. The applier checks the later ones first,
  and accepts all or revokes every member. Early delivery stops at a group that has lost only some of its leases.
- **Only script deltas merge.** Each turn still writes its version section, or `ctx.version` and `requires` would depend on placement.
  A snapshot takes an extra record.
- **A handler that begins and ends in one record** leaves its changes and a `UsedHandlerId`. A bare `Finish` would look like data of
  0.1.0 to `LegacyDeltas`, and no entry at all would let a late response reach another handler.
- **Order.** A message is local only if the sender's last logged message, or the last one that this executor logged for the target, is
  committed. Either suffices; otherwise a hot target would never become local again. The leader acknowledges a batch after routing it, and
  reports the objects whose messages it withholds. After a grant or a reconnect, the target waits for one commit.
- **An internal error or a forced end** drops the group. The failed object is quarantined, and a record with version 0 revokes the
  others. Objects that recover from a failover join no group, so that a crash loop is blamed on the receiver.

Rejected by estimate, without a prototype: a whole batch, or 16 ticks, as the atomic unit (revocations would cascade); and logging
local messages under predicted IDs (saves hops, but no records or bytes).

### Departures from the plan

| Plan | Built | Why |
|---|---|---|
| An object follows its dominant peer if that one is busier | It follows after a streak of requests, which a request from a third object resets | Needs no knowledge of the peer's load |
| Up to 1.25 times the mean load | Within 10% of the mean object count, and not to a busy executor | The `Rebalancer` would undo anything beyond 15% |
| Only to an empty mailbox | A response needs only that no other response waits | Responses overtake requests anyway |
| Not if either object is in a probe | Not during the whole 2 s of recovery | The failure count must be kept for that time |
| Not if either object awaits a migration | Only the receiver counts | The sender's turn has already run |

## Figures

32 cores, `bench --scale 1 --stored-objects 1 --duration 12`, seed 7, on f830cd4, where grants still carried the logs. One run each, in this
order, with warm-ups of 35 to 60 s. No run had a violation.

| Workload and build | Commands p50/p99, ms | Cores (workers + stores) | Executors | Sequencer | Disk, loopback MB/s | Local turns/s | Steal |
|---|---|---|---|---|---|---|---|
| World, before: not held, disturbed | 135/432 | 21.6 (14.1 + 7.6) | 8.84 | 0.75 | 215, 300 | | 1.67 |
| World, streak 3, 8 KiB, 1 move per 20 requests; disturbed | 29/164 | 19.8 (14.6 + 5.3) | 9.08 | 0.62 | 103, 201 | 295,119 | 0.80 |
| World, **streak 2, 8 KiB, 1 per 14** (chosen) | 19/77 | 20.0 (14.6 + 5.4) | 9.20 | 0.62 | 82, 192 | 317,600 | 0.07 |
| World, streak 4, 2 KiB, 1 per 20 | 26/86 | 20.4 (15.0 + 5.4) | 9.49 | 0.64 | 84, 212 | 259,887 | 0.04 |
| Mesh, before | 59/489 | 21.2 (13.6 + 7.6) | 7.56 | 0.72 | 265, 387 | | 0.09 |
| Mesh, streak 3, 8 KiB, 1 per 20 | 42/179 | 20.9 (14.3 + 6.6) | 8.36 | 0.74 | 236, 382 | 14,175 | 0.01 |

- The first row is no valid baseline. Four undisturbed runs of the earlier 9aac7f0 had 46/219, 40/159, 56/256 and 48/193 ms, at 21.3 cores.
- An idle chain of five takes 2.7 to 3.1 ms instead of 8.0 to 8.2.
- **The guess that workers would save CPU was wrong.** The gain is the store's. With one executor and every peer local, a turn logs 57
  bytes instead of 131 and allocates 2,800 instead of 3,150, with no difference in CPU beyond the noise.
- **On mesh, executors cost 11% more,** in one pair of runs. The cause is not established; looking up each target was 3 to 4% of a profile.
  Its better latency is not this change's: 2% of its turns are local, and the baseline had more checkpoint work.
- The constants were chosen from single runs of one workload.

## What a review by a non-author found

The tests and 214 simulator seeds had passed with all three defects.

| Defect | Effect | Test |
|---|---|---|
| A local failure reached its handler without being encoded, and the encoding replaces unpaired surrogates | The replay read another `error.message`, diverged and failed the handler (P6) | `LocalDeliveryTest`, with a planted defect |
| Writing the record moved out of the `try` that keeps a quarantined object's input | If a damaged log failed at a snapshot, the caller got no response while the lease lasted | `UnreadableLogTest`, with a planted defect |
| "No backlog" and "the batch of the grant is committed" shared one field, so the end of a backlog cleared both | A local message could overtake one that its sender had logged before the target arrived | `MessageOrderTest`; found by reading, not reproduced in the simulator |

## Not measured, and weaknesses

[Later runs](../../measurements/0.3.0/recovery-on-separate-machines.md) cover worker kills, logs from followers, 2,000,000 objects, TLS and separate machines.

- **A worker kill under load was not measured.** `AffinityTest` shows only that, in the simulator, a kill during moves loses no call, and
  that the moves converge again and then stop.
- Nothing was measured after executors began to read logs from followers, which a move now does too.
- Also not measured: 2,000,000 stored objects, TLS, several shards, separate machines, the chosen constants on mesh, and local delivery,
  moves and the prefetch of peers each by itself.
- No dedicated test: the acknowledgement after routing; receivers that are locked, await a migration or need a reload; the version check
  of a group's later records; `LegacyDeltas` at a `UsedHandlerId`. Whether random seeds reach moves or rejected groups was not checked.
- With several shards, an object whose peer is in another shard spends its executor's credit on moves that the leader refuses.
- A move by affinity can undo `object move`. An object that alternates bursts between peers wastes moves, up to the rate limit.
