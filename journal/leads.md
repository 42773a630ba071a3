# Leads

Models that read or tested the code reported these suspicions. A lead that proved to be a bug has its own file.

## Tried without finding a bug

| Lead | Attempt |
|---|---|
| No leader after `node recover` | Its logs were compared with SOFAJRaft's source. That found [another bug](bugs/0.4.0/store.md#a-lagging-replica-refused-every-pre-vote-of-a-newer-voter), probably not that run's cause |
| A record or answers over 160 MiB | By reading, snapshot chunks and answers are split, and a turn adds up to 144 MiB |
| Timers and ledger changes under a sleeping handler; answers to a paused gateway | Bounded; `SuspendedHandlerLogTest`, `LinkWriterTest` |
| A removed member keeps its admission | By reading, `canSubscribe` refuses each resume, as documented |
| `chaos --seed 7100 --shards 1`; `hot-swap` without the start-up cache | Three runs and one run passed on 32 cores |
| 15,000 violations with seed 15107 | Not run again; [a step of the clock](measurements/0.1.0/cluster-sizes.md) gives that count |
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
| A deferred rerun fails a running exchange of its handler, if a lock delays the rerun | No exchange failed in 200 simulated runs with 266 locks. By reading, a locked object resumes no handler |
| An import in parts puts all timers into one part | Every later snapshot writes them in one record too, and the check refuses timers above the store's limit |
| Java ignores `after` in the response to a resumed subscription | By reading, it differs only if a gap follows, which sets the position |

## From reading or seen once, not settled

- On a saturated machine, a shard stalled for 72 s after a store's clock stepped back. That fits [a corrected bug](bugs/0.5.0/after-0.4.0.md#a-backward-step-of-the-clock-postponed-replication), but was not reproduced.
- Two concurrent `node remove` commands can both pass if the control group's leader changes between them.
- A migration that enlarges an object while its worker is at the growth limit may fail, and block the object as a defective release does.
- `Array.fromAsync` is missing, and `push` through a `Proxy` of a state array fails the turn.
- In two of five runs with five replicas and partitions, a check that lists and cancels a handler never ended. By reading, it ignored the row with `error` that an unreachable object gets. Two runs of a corrected check ended, but met no such row.
- A gateway object's `expire` detaches all its connections in one turn. 18,000 passed. An equivalent script with 65,536 answered in 1 s.
- A replica move can lower the turn limit below a migration that `deploy` has accepted.
- An exchange may overtake the creation of a holder that it pins later, and a session may outlast 10 s while its expiry is queued.
- A job that cannot be stopped counts in the mean of `LateChains`, so it may exempt small commands that overload the executor. One run was inconclusive.
- A jump of `advanceTime` moves only the wall clock. Once, an overrun budget did not refill in it, and an idle object stayed active.
- Once, a service's response failed with `script_error` for a key with an unpaired surrogate or 50,000 characters, and for 64 levels, although a request may have them.
- By reading, a session ends if its player reconnects during a quarantine, or while the shard's stored messages are over their limit.
- By reading, an overdue service timeout can run before a response that was saved in time, after a failover.
- By reading, no library repeats an `unsubscribe` that got `unavailable`; `await consumer.close()` in its own handler waits for itself; and Java's escapes make 350 KiB of emoji `too_large`.
- By reading, a deployment that raises a `stateVersion` decodes a large quarantined object's log outside the memory budget. An unrelated deployment that did so ended small workers.
- By reading, the checks of a deployment overlook a destroyed item whose migration has failed, and an undecided creation. `rollback` to a rolled-back release runs no check of a `stateVersion` that was defined again.
- By reading, an export drops a timer's player. Once, it turned a state of `undefined` into `null`.
- Once, during a partition on heaps of 320 MiB, two handlers failed at the read limit of a 16th of the heap.
- A dead letter may still omit a refund by a message whose arguments are `{}`. `/v1/admin/dead-letters` returned 25 letters per page with a higher `limit`.
- By reading, `promote` of a lost canary's copy lacks the refusal that `rollback` has, and an edit to a lower `stateVersion` can reach the newer scripts while its migration waits.
- By reading, a replaced machine that boots while its replacement is paused takes the name, which counts as a restart of that node.
- By reading, the first of two overlapping `advanceTime` calls that skip ticks resumes them for the other.
