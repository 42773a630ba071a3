# Independent check

Version: 0.1.0.

The latest result is in the [last section](#result-on-294845d).

A model that wrote no product code listed what the design and `docs/` promise, and checked the list against records of
real processes, made with its own world scripts and its own HTTP and WebSocket client. `docs/testing.md` has the commands.
Unless stated otherwise, a run had 3 workers and 3 store nodes on a 32-core virtual machine.

## Runs

These runs were made while the code was still changing, on several commits from fbb654a on. **All of them precede 3dcb089,
so they are not a check of the final code.**

| Run | Result |
|---|---|
| The 16 named scenarios, small; some on 2 vCPUs | Each passed at least once. Earlier failures are in `history-checking.md` |
| `random`, seed 1 | Passed; 3,398 operations |
| `random`, seeds 2 to 23 | 16 passed, with 65,442 operations. One found the corruption defect below, and 5 could not start because of a port collision |
| Power loss of all nodes, three clusters at once | All passed: 35,758, 31,914 and 26,996 operations |
| `worker-pause --full-size` | Passed; 196,815 operations and 550,977 ticks. The worker's objects all ticked again within 3.2 s, which includes up to 2 s of tick phase |
| `auction-kill --full-size` | Passed; 29,078 operations |
| `worker-kill --full-size` | No result: stopped after 220 s, before the check. The leases of the 15,000 objects had expired about 1 s after the kill |

## Promises

"Held" means that no history that was checked violates the promise.

| Promise | Evidence | Result |
|---|---|---|
| P1: no outdated write is visible | Nonce digests in every history. A worker with 5,001 objects paused for 10 s: 1,185 stale writes rejected. `late-write` | Held |
| P2: acknowledged calls survive; a call ID, send or timer takes effect once | Every history, the three power losses, and rolled-back, wiped and stale-majority disks | Held |
| P3: linearizable objects; ticks neither lost nor doubled | Every history. Tick counts are not compared with elapsed time in `late-write`, `long-stop` and the power-loss runs | Held |
| P3: a world stopped for over 60 s resumes from now | `long-stop` | Held |
| P4: one holder per item, and no cycle | Every history with trades | Held |
| P5: a worker without a lease runs nothing and answers `unavailable` | `worker-isolation`. "Runs nothing" rests on the worker's own turn counter | Held |
| P6: handlers finish; trades are atomic | 1,331 purchases were suspended across the kill of the auction house's worker, and all finished | Held |
| A command sent after `deploy` runs the new release; a swap fails no call | `hot-swap`, and swaps during random faults | Held on real processes. The simulator, with the same checker, found a violation in 3 of 5,000 seeds; 1649b6a addresses it |
| Objects resume with no caller; a paused store expires no healthy worker | `worker-kill`, `store-pause` | Held |
| Events are sent only once saved, in order | Two subscribers in every history | Held. That every number is covered by an event or a gap was not checked |
| Saved errors, call ID conflict and expiry, references across `await`, timers, undo of one turn, refused exchanges, large state | `ContractClusterTest`: 2 workers and 1 store node on 2 vCPUs | Held |
| A corrupt replica is rebuilt from its peers | Inverted bytes and torn log tails | Failed once, for snapshot metadata; 3fdb46b addresses it |

## Not checked

- A full or slow disk, clock jumps on real processes, TLS and player tokens under faults, and a power loss of only some nodes.
- More than 4 workers, 3 store nodes or 3 shards, or more than one machine.
- Backup, restore, import, membership changes, access control and script limits. Their authors' tests cover them, some with
  this history checker on, but no fault was injected during them here.
- Whether the power-loss test would notice a missing `fsync`: no such mutant was run.

## Weaknesses seen

- A worker that can send to the store but not receive keeps its objects until the transport's 8 s timeout.
- With six cold JVMs on 2 vCPUs, the first call succeeded about 33 s after a kill of every node.
- In the full-size `auction-kill` run, 1,000 contended purchases a second on one object gave 7,764 `overloaded` answers,
  and 2,151 of 29,078 operations were trades. Two other full-size runs shared the machine.

## Later runs of the same checkers

The shard's author started these, so they use the independent world, client and checkers but are not an independent check.

| Commit | Run | Result |
|---|---|---|
| a26dadd | `random` seeds 5 and 101 to 130 | All passed |
| a26dadd | `worker-kill --full-size` | Passed; all 15,001 objects ticked again within 1,927 ms |
| a26dadd | 10,000 simulator seeds from 100001 | One failed; see simulator.md |
| da7c655 | `random` seeds 201 to 230; 10,000 simulator seeds from 200001 | All passed |
| da7c655 | Two clusters under load: a full disk for 15 s, a cap of 300 operations/s for 10 s, then a power loss | Both passed, with about 157,000 operations each. All three stores of the one examined logged the full disk. The cap barely slowed the load, so it is weak evidence |
| d7263c5 | `random` seeds 301 to 330; 10,000 simulator seeds from 300001 | One simulator seed failed; see simulator.md |
| a9ea6f3 | `random` seeds 401 to 430; 10,000 simulator seeds from 400001 | All passed; the simulator ran 7,697,297 operations and 377,907 faults |
| e3d63fa | 2,000 simulator seeds from 500001 | All passed |
| 84b248f | `random` seeds 501 to 530; 10,000 simulator seeds from 600001 | All passed; the simulator ran 7,717,512 operations and 372,591 faults |
| 84b248f | `worker-kill`, `worker-pause` and `auction-kill` at full size; power loss on three clusters | All passed: 15,752 objects ticked again within 1.93 s, 1,092 stale writes were rejected, and 290 suspended purchases finished |

Two of five batches of 10,000 seeds each found one new defect, so one clean batch does not show that none is left.

## Second check: a black-box program

The world, client and checkers above became `testkit`, which the product's authors have changed since. Another model that
wrote no product code therefore wrote `tests/independent-check`, in Node.js, against the command line and the
public HTTP API. Each ledger object appends unique tokens, so its final list is the order of its writes, and
linearizability needs no search.

Every run had 3 workers, 3 store nodes and 3 shards on 2 vCPUs (AMD EPYC, 24 GiB), at about 35 operations/s. Each had a
worker kill, a store leader kill, a 10 s worker pause with a deployment inside it, a wiped leader disk, a 5 s pause of
all store nodes, a kill of all nodes, a second hot swap with a migration, and a backup that was then restored.

| Commit | Seed | Operations | Attempts with no response; `unavailable` | Acknowledged chains; trades | Ticks | Violations | Corrupted records rejected |
|---|---|---|---|---|---|---|---|
| 1b3dc64 | 1 | 3,377 | | | | No verdict | |
| 764e4d0 | 1 | 2,835 | 849; 951 | 476; 397 | 958 | 0 | 23 of 23 |
| c1a991e | 2 | 2,778 | 754; 997 | 434; 370 | 928 | 0 | 23 of 23 |
| 8d1d702 | 3 | 2,120 | 705; 993 | 317; 278 | 645 | 0 | 23 of 23 |
| 84b248f | 4 | 1,997 | 686; 878 | | | 0 | 23 of 23 |

A limit of 140 s per run ended the first one before its final reads. It ended the next two during the restore, which was
then repeated from the same backup. The start-up cache was expected to make room and did not: a kill and restart under load
still took 9 to 14 s. The worker kill and the leader kill now share one restart, and the last run took 111 s.

| Promise | Check | Evidence required | Result |
|---|---|---|---|
| P1: no outdated write is visible. P2: a reply survives any crash | `durability` | Every write and read that a client saw is in the final ledger at that index. About 95 requests per run waited out the worker's pause | Held |
| P2: a call ID takes effect at most once; `unavailable` means not executed; a throw undoes its turn | `atMostOnce` | No token occurs twice or from a refused call. About 30 writes per run got only `unavailable` and are absent | Held |
| A retry gets the saved result or error; call IDs conflict and expire | `savedReplies` | Equal replies to concurrent duplicates, and to about 100 retries after all faults | Held |
| P3: one order per object, and no stale read | `realTimeOrder` | An operation sees all that was returned before it began | Held |
| P3: ticks are consecutive, and neither lost nor doubled | `tickNumbers`, `tickSchedule` | Each clock returns to within half an interval of its first schedule, and is never that far ahead | Held |
| P4: one holder per item | `custody` | Inventories, `holder`, the sequence of `moveCount` and `audit` agree | Held |
| P5: a worker without a lease runs nothing and answers `unavailable` | `leaseLoss` | With all store nodes paused, calls and `/readyz` give 503, and the worker's own turn counter is constant | Held |
| P6: A → B → A finishes; a timer fires once | `completion` | A chain or timer that began is complete, also if its client never retried | Held |
| P6: trades are atomic; gold is conserved; hooks run once per leg | `tradeAtomicity` | Every balance and hook call follows from the committed trades | Held |
| Sends are exactly-once and FIFO | `sends` | Each mirror equals its ledger | Held |
| A call sent after `deploy` runs the new release; migrations run once, in order | `releases`, `migrations` | The release in every ledger reply, and each ledger's list of migrations | Held |
| Every event number is covered once, by an event or a gap | `events` | One subscriber that resumes across all faults | Held; no gap occurred |
| A backup is one consistent cut, with its call IDs | `restore` | The restored world has all that was acknowledged before the backup and nothing sent after it, passes the state checks above, and returns the saved replies | Held |

Not covered: network partitions, power loss, rolled-back or corrupt disks, WebSocket, TLS, player tokens, nested items, import and
script limits. No attempt returned `overloaded` or `outcome_unknown`. The record does not show whether the paused worker
sent an outdated write, or whether the backup's cut contained an open trade. The corruptions change the record; no
defect was planted in the product. The checks assume that kill and restart of all nodes take under 60 s.

## Review of changes to existing tests

The same model read the changes from 1b97cb5 to 8d1d702 that alter or remove lines of existing tests and checkers,
and ran none of them. These are less strict than before:

| Change | What is lost |
|---|---|
| After `hot-swap` failed in CI, `PromisesClusterTest` got a fixed order, and test JVMs and their nodes use only C1 (9ad5b91) | This changes the timing of a failed fault test: CI no longer swaps on freshly restarted nodes. The same commit fixed the system, and the old order then passed once. 84b248f restored it. No Maven test runs compiled scripts under C2 |
| `BadScriptTest.reportsTurnThatCannotBeInterrupted` was replaced by a test of ending the turn by force | No test shows that `Watchdog` calls `onUnstoppable`, which still halts the worker when force fails |
| `Fuzzer` runs an input again if it exceeds the allocation limit, and counts only the second run | An allocation of any size passes if it happens once, such as the growth of a retained buffer. The limit itself fell from 256 to 32 MiB |
| The benchmark's `burst` drops extra commands that get `overloaded` or wait 1 s | They are counted but have no latency, so burst latencies cannot be compared with earlier ones |
| `stored-format/version-1.zip` was regenerated | Nothing checks that data written by 1b97cb5 can be read. That version was not released |

`EventChecker` implies the check that it replaced in `OrderChecker`, and adds completeness and content. Without its lock,
`HistoryRecorder` keeps each thread's order and appends each event with one write. The new exemption in
`requireNoFailedAttempt` cannot apply to `hot-swap`, whose fault names no worker. `PacerTest` was rewritten for a new policy.

## Third check: an audit and extension of that program

A third model that wrote no product code listed the promises of the design and `docs/` again, and compared them with what
the program records.

| Finding | Change |
|---|---|
| Most checks accepted an empty record, and one `gap` could stand for all events | `coverage` requires a minimum of each kind of evidence. The minimums were set before the first run |
| Nothing showed that fencing was ever needed | The store's count of rejected writes is recorded, and a new fault causes one; see below |
| No attempt had returned `outcome_unknown` | A tenth of the writes have a timeout of 1 to 20 ms |
| Versions, epochs and dead letters were not checked; a node that exited during the last fault went unnoticed | `versions`, `epochs`, `timers`; a status query after the last fault |
| No corruption covered call ID conflicts and expiry, `/readyz`, remaining reservations or restored replies | 70 corruptions in place of 23 |
| All objects were small, and changed owner only a few times per run | Six scenarios repeat on new objects during the faults, and move them between workers about 260 times per run |
| Export and import, and future-dated call IDs, were not covered | The final world is imported into a cluster with another shard count. An eighth of the call IDs are 4 minutes ahead |

### The 10 s pause did not test fencing

The store rejected no write in the first extended run. The first guess was that the worker had been idle when it was
paused, but with 29 slow calls pending the count was still 0. The likely cause is that the store closes a connection after
8 s of silence, so the resumed worker learns of its expiry before a write arrives. An added pause of 4.5 s, inside a turn,
gave one rejected write. The count is reported but not required, because the pause can fall between two turns.

### Control on code with known defects

The scenarios ran for 18 s, with moves but no faults, against 1711de0. That commit precedes the fixes in
[style-review.md](style-review.md), [caveat-review.md](caveat-review.md) and [script-review.md](script-review.md).

| Scenario | Rounds | Violations | What the client saw |
|---|---|---|---|
| `timers` | 9 | 2 | A timer fired twice on an object of 256 KiB, and three times on one with a suspended handler |
| `capacity` | 12 | 9 | For example, 3 items in a chest for 2 |
| `paging` | 9 | 9 | Every page began with the oldest item |
| `creation` | 14 | 7 | The send created the object, and `create` was refused with `already_exists` |
| `replay` | 12 | 36 | `indexOf` gave -1, an object gained a prototype, and a regular expression repeated its first match |
| `containment` | 13 | 0 | No defect was known |

The timer defect had been reproduced only in unit tests until then.

### Runs during the extension

All three ran on 725ea51, and each rejected its 70 corrupted records. No run failed or was repeated.

| Seed | Worker pauses | Operations | Scenario rounds | Rejected writes | Violations |
|---|---|---|---|---|---|
| 5 | 10 s | 2,498 | 156 | 0 | 0 |
| 6 | 10 s, with slow calls | 2,508 | 154 | 0 | 0 |
| 7 | 10 s; 4.5 s with slow calls | 2,587 | 151 | 1 | 0 |

## Result on 294845d

Two new seeds ran once each, with 3 workers, 3 store nodes and 3 shards on 2 vCPUs (AMD EPYC, 24 GiB). Each run had a worker
kill followed by a store leader kill, worker pauses of 10 s and 4.5 s, a wiped leader disk, a pause of all store nodes, a kill
of all nodes, two hot swaps with migrations, and a backup.

| Seed | Operations | Attempts: no response; `unavailable`; `outcome_unknown`; `overloaded` | Scenario rounds; their calls; owner changes | Violations in 25 checks | Corrupted records rejected |
|---|---|---|---|---|---|
| 8 | 2,866 | 779; 980; 18; 0 | 173; 961; 292 | 0 | 70 of 70 |
| 9 | 3,058 | 742; 936; 26; 27 | 180; 981; 303 | 0 | 70 of 70 |

Every promise below held. The counts are sums over both runs.

| Promise | Checks | Evidence |
|---|---|---|
| P1: an outdated write is rejected and never visible | `durability`, `atMostOnce`, `epochs` | The store rejected 3 writes of paused workers; 440 inspections of one lease showed 15 epochs |
| P2: a reply survives any crash | `durability` | 3,434 acknowledged writes |
| P2: a call ID takes effect at most once, and a retry gets the saved reply | `atMostOnce`, `savedReplies` | 649 calls with several final replies; 2 conflicting and 2 expired IDs |
| `unavailable` and `overloaded` mean not executed; a throw undoes its turn | `atMostOnce` | 83 calls, reads included, with only those answers; 301 undone turns |
| P3: one order per object, which every reader sees | `realTimeOrder`, `versions` | 1,650 reads, and all acknowledged ledger writes |
| P3: ticks are consecutive, and neither lost nor doubled | `tickNumbers`, `tickSchedule` | 1,954 ticks of objects that no client called during the faults |
| P4: one holder per item, and no cycle | `custody`, `containment` | 741 acknowledged trades; 73 races to form a cycle, each with exactly one refusal |
| P5: without a lease, a worker runs nothing and answers `unavailable` | `leaseLoss` | 6 probes of a worker, with 12 calls |
| P6: cycles of calls finish; trades are atomic, and hooks run once | `completion`, `tradeAtomicity` | 977 acknowledged A → B → A chains; the 741 trades |
| P6: a handler behaves the same across a change of owner | `replay` | 62 handlers with 12 awaits each; 119 owner changes |
| Sends are exactly-once and FIFO | `sends` | 5,960 sends |
| A timer fires once, also with large state; a cancelled or replaced one does not | `timers`, `completion` | 402 firings during 167 owner changes, 41 cancellations before the firing, and 332 timers on ledgers |
| A failed send or timer becomes one dead letter | `timers` | 88 dead letters |
| A capacity counted in state is strict, and refuses nothing that fits | `capacity` | 65 races with 199 refusals |
| Paging lists each item once | `paging` | 42 listings whose cursor items left; 118 owner changes |
| Messages that follow `create` arrive after it; a destroyed ID is never reused | `creation` | 67 rounds |
| A call sent after `deploy` runs the new release; migrations run once | `releases`, `migrations` | 4 deployments, 2 of them during a worker's pause |
| Events arrive once and in order | `events` | 1,985 events, and no gap |
| A backup is one consistent cut | `restore` | 2 restores; 193 retries got their saved replies |
| Export and import keep objects, call IDs, destroyed IDs, dead letters and event numbers | `import` | About 1,800 objects, 197 retries, 67 destroyed IDs, 88 dead letters and 2 resumed subscribers |

### Repetitions after two later changes

Each seed is new and ran once.

| Commit | This check | `simulate` | `chaos` | Power loss |
|---|---|---|---|---|
| 5cd58a0 | Seed 10 passed | Seeds 900001 to 910000 passed | 701 to 730 passed | 731 to 733 passed |
| d948d11 | Seed 11: 2,975 operations, 0 violations in 25 checks, 70 of 70 corrupted records rejected | 1000001 to 1010000 passed, with 383,073 faults | 801 to 830 passed | 831 to 833 passed, with 58,846 operations |

### What this check cannot see

- **Other faults:** network partitions, power loss or a missing `fsync`, rolled-back, corrupt, full or slow disks, clock
  jumps, membership changes, a stop of over 60 s, and any fault during a backup, export or import.
- **Other features:** WebSocket, the client libraries, TLS, player tokens, script limits, quarantine, rollback, `requires`,
  event gaps, and the log limit during a shard's outage.
- **Scale:** the load is under 50 calls/s, so a rare race can go unnoticed, and 3 rejected writes are little evidence for
  P1. Six nodes on two cores use only the C1 compiler. Recovery time and latency are not checked.
- **Timing inside the scenarios:** most of their owner changes are requested moves, not crashes. The record does not show
  whether a move interrupted a handler or a snapshot. For timers, the control shows that some do.
- **The product's own reports:** the turn counter for P5, the count of rejected writes, and `audit` are taken as true.
