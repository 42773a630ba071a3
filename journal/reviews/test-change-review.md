# Review of the fault tests that changed in 0.2.0

Version: 0.2.0.

A fault test may be replaced only by one as strict. Nine changes since 65e9703 were compared with their predecessors by
reading, by a reviewer who wrote none of them.

| Change | Verdict | Action |
|---|---|---|
| `CrashLoopTest` expects the quarantine after 5 deaths, not 4 | As strict: the count is exact, and the workload, the 40 s and the 299 unaffected objects are unchanged. The product allows one more death, [on purpose](../decisions/execution/bad-script-containment.md#no-probe-in-an-ordinary-failover) | None |
| `ReleaseChecker` accepts old code while a migration may be waiting | Weaker than the new promise requires. Any unanswered operation with an entry on the object counted as a suspended handler, so one abandoned `append` exempted its object for the rest of the run. No test covered the exemption | Methods that never suspend no longer count. A test has one exempt and one reported call |
| `HotSwapTest`: an old handler of 60 calls instead of the long one | As strict for a handler that ends within the 1 s hold. Three new tests assert the exact order for longer ones | None |
| `HotSwapTest`: suspending ticks continue during the wait | The reversal is intended, and the migration must now follow the handler within 100 ms. The assertion that ticks continue after the migration was lost | Restored |
| `OverrunBudgetTest` for `CircuitBreakerTest` | Stricter on many objects (110 s of 400, was 126), and exact for one. The 640 s pause and the reset by a completed call [left the product](../decisions/execution/bad-script-containment.md#one-budget-mechanism) | None |
| `BadScriptsTest` waits 10 ms before it reads `logBytes` | As strict. The time is simulated, the bounds are unchanged, and a log that stayed retained would exceed 1 MiB | None |
| The independent check's `--short` | Weaker than the full run: 3 of 8 faults, half the ticks, no lease loss, restore or import. It replaces nothing, since CI did not run the check, and the full run keeps its limits | It now uses one shard, the default. Every other fault test on processes in CI's three-replica clusters named two or three |
| `WorldVerifier` waits until 11 s after the last death instead of always 11 s | As strict. No orc is exempt, and a death that no reply showed can cause only a false violation | None |
| `ScheduleTest` counts phases in 50 buckets | The same tolerance, but `% INTERVAL_MILLIS` hid a first tick that is a whole interval early or late | Removed; each delay must be within one interval |
| `MutationTest`'s P1 and P2 mutants | As strict: the same defects in the new code, the same checkers and 60 seeds. State invariants are off, so only the history checker can detect them | None |

`ReleaseChecker` still exempts every object that an unanswered chain, fan-out or trade has visited, even if the handler
there has ended. Refused handlers log no end, so the history cannot tell. `HotSwapTest` covers that order exactly.

## Second review

Another reviewer read the remaining changes, and the edits above.

| Change | Verdict | Action |
|---|---|---|
| A handler counts as interrupted 200 ms after the kill, not 500. With 400 ms leases, `auction-kill` failed twice on 8 cores because none waited that long | Weaker: a slow chain could pass uninterrupted | The operation must also have an entry that a new owner wrote on a victim's object |
| `HotSwapTest`'s restored assertion | Weaker: ticks before the migration counted | It counts from the migration |
| `ElectionTimerFactoryTest` deleted | No successor | `NodeResourcesTest` blocks the pool on which elections now run. It does not check that `Elections` uses that pool |
| `ReplicaPlacementTest` lost its leader distribution | Weaker | `LeaderPolicyTest.spreadsLeadersOverNodes`, with the same bounds |
| `StoreNodeTest` no longer expects the control group's leader on its own node | Weaker, as intended: the control group is not moved for balance | None |
| `ForwarderTest`, fuzz targets, the clients' retry tests, `RecoveredVoterTest`, `RecoveryGateTest`, `CheckpointScheduleTest`, `OperatorClusterTest`, `CommandApplierTest`, other scenarios | As strict | None |

In `game.test.js`, another player now observes the event after the kill; a third reader found that as strict. Nobody has reviewed
the changes to `ArchitectureTest`, `StoredFormatClusterTest`, `WorldVerifierTest`, `FaultInjector`,
`ControlGroupTest` and the exchange tests.

## Third review

Lowering the shared limit to 200 ms was wrong for `crossing-chains`, which had never failed; it has 500 ms again. A further reviewer then
checked the actions above.

| Change | Verdict | Action |
|---|---|---|
| `auction-kill`: 200 ms, and an entry by the new owner | The old check was wrong, since a correct failover now ends within 500 ms. As strict in purpose, with a lower number | None |
| `HotSwapTest` | Its deadline had grown from 4 s to 6 s | The assertion at 4 s is back, and the new one follows it |
| `LeaderPolicyTest` | As strict | None |
| `NodeResourcesTest` | Weaker than `ElectionTimerFactoryTest` | `ElectionsTest` blocks both timers through `Elections` |

## Successors of weakened tests

| Deleted or weakened | Successor |
|---|---|
| `ObjectIndexTest`'s key test | The same test, for `ObjectKeys` and the index |
| `reusesNoIdOfAHandlerThatEndedInItsGroup` and its mutant | `LocalDeliveryTest` and `MutationTest` have them again. A handler now outlives its calls unless its turn is aborted, so the test aborts one |
| `LinkWriterTest`: the last response grew from 100 bytes to 4 MiB, so no flushed one had to be queued | Both sizes, with queued responses. Another test reads the response that waited for a connection |
| `QueuesTest` lost the bound on segments, the end of low disk space, and the gap of an expired claim | Two tests have them. Only a service queue can still drop a claimed entry |
