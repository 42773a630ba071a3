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

## From reading, not tried

- `node recover` loses an initiator's part of an exchange: participants keep reservations and locks, and the initiator reuses the sequence number.
- After a recovery, `NodeCoordinator.recoveringPeerNames` keeps a dead peer, so each election counts as a restore. `AdoptSettings` can give two settings one version.
- `Backpressure.shouldRefuse` also refuses operators' writes and feed acknowledgements. A new voter with a full disk may block `node remove`.
- Turns near the size limit on several shards, or with a paused follower, may exhaust a small store heap; one restarted node did under turns of 50 MiB. One worker exited under turns of 40 MiB.
- An export that is imported on clocks that are ahead keeps new call IDs expired after their correction. Exports omit expired periods.
- `export --omit-open-work` can omit a destroyed ID, a session's end or a feed segment. `import --cancel` releases a feed's segments and keeps replies.
- A repeated `import` disables methods again. A restore reuses the versions that `requires` checks.
- The check of queued messages misses one that waits for a `ctx.create`. Deployment checks may accept a migration above the turn limit.
- An exhausted creation limit delays `onDisconnect`. Stacked canaries may return a waiting object to an older release.
- Chains that begin on other executors can get an overloaded executor's unrelated calls rejected.
- `RetryTest.acceptsUnlimitedTimeout` passes without its fix, and `fuzz-reference.js` copies the rules of `RecoveryCheck`.
- Seen once: a generator's `finally` that awaits, unlocks and throws keeps the lock, unreported.
