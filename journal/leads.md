# Leads

Models that read or tested the code reported these suspicions. A lead that proved to be a bug has its own file.

## Tried without finding a bug

| Lead | Attempt |
|---|---|
| No leader after `node recover` | Its logs were compared with SOFAJRaft's source. That found [another bug](pre-vote-of-unlisted-voter.md), probably not that run's cause |
| A record or answers over 160 MiB | By reading, snapshot chunks and answers are split, and a turn adds up to 144 MiB |
| Timers and ledger changes under a sleeping handler; answers to a paused gateway | Bounded; `SuspendedHandlerLogTest`, `LinkWriterTest` |
| A removed member keeps its admission | By reading, `canSubscribe` refuses each resume, as documented |
| `chaos --seed 7100 --shards 1`; `hot-swap` without the start-up cache | Three runs and one run passed on 32 cores |
| 15,000 violations with seed 15107 | Not run again; [a step of the clock](cluster-sizes.md) gives that count |
| Ambiguous keys of 0.1.0 | On real processes they were repaired or quarantined, as documented |
| Bounds of dead letters and feeds | On real processes, sources stopped at 2.03 GiB, and publishers on a nearly full disk at 1.05 GiB. The 16 GiB bound was not reached |
| Limits through backup, export and import | 96 MiB of text, 128 levels, 1,000,000 items and 124 MiB of handlers passed. Not tried: 10,000 legs, 200,000 steps, a million long IDs |
| Concurrent inspections of 30 MB end a small worker | Up to 20 did not, in one run. Their copies are outside any budget |
| `RecoveringPeerTest` and `BadScriptTest` fail under load | The first timed out only in its cold start; the second passed 25 loaded runs |
| Turns near the size limit on several shards exhaust a small store heap | With twelve objects on six shards and a restarted node, no process exited at 40 MiB. Most turns of 50 MiB passed the CPU limit. A paused follower was not tried |
| A worker exits under turns of 40 MiB | None did in three slow, incomplete runs |
| `import --cancel` keeps replies | By reading it must: the call may have changed other imported objects |
| A burst of 28 MB of sends passes the CPU limit | It takes 0.5 to 1.25 s of user time, so the limit applies as documented |
| After a recovery, a renewal keeps a session whose `close` is lost | The session ended after five outages of 8 to 61 s in the simulator |
| Concurrent `node replace` commands hang | Seen once on a stalled machine; twelve further rounds finished |
| A chain of sends left no dead letter within 120 s | It had reached only 30,893 of its 50,000 hops |

## From reading or seen once, not settled

- `AppendRegulator` allows 64 MiB per group, whatever the heap.
- After `node recover`, a decided exchange whose acknowledgement is lost stays open at its initiator. It reserves nothing.
- `import --dry-run` does not apply the store's size limit. An import in parts puts all timers into one part.
- Two concurrent `node remove` commands each count the other's node as remaining.
- After a restore or an import, a topic that is only consumed counts toward `maxQueueCount`.
- A deferred rerun may fail a running exchange of its handler, if a lock delays the rerun.
- If a cleanup continues in the failed turn's millisecond, a refund above `Date.now()` may pass as a deadline. `Cleanup.isUnconditionalSource` accepts `delete state.debts[key]`.
- [A change after a join](change-after-join-withheld.md) is withheld in compiled code and saved in interpreted code. A replay with the other setting may diverge.
- An error that is handled inside another cleanup got a needless dead letter. A `finally` with over 1,000 calls made a handled error count as unhandled.
- On a saturated machine, a shard stalled for 72 s after a store's clock stepped back, and heartbeats were missed for two minutes.
- In two of five runs with five replicas and partitions, a check that lists and cancels a handler never ended. By reading, it ignored the row with `error` that an unreachable object gets. Two runs of a corrected check ended, but met no such row.
- With two hooks pending, a `ctx.create` waits, so an exchange that names the new object and does not await its creation may overtake it.
- A leader that started after the replica with the smallest heap stopped has a higher turn limit than that replica can take.
