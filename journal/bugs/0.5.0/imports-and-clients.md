# Imports, clients and script tests

Found by models that read the code and documents of 0.4.0, except the first, which runs on 200 workers showed.

## Imported objects ended 1 to 3 ticks short

**Symptom.** Three runs with 200 workers and several shards ended with 157, 266 and 1,355 objects that had too few ticks.

**Cause.** A created object stores its first tick's due time in its first record. An imported one did not: its owner planned that tick
from its own present, in memory, when it first saw ticks running. The benchmark imports while ticks are paused and then resumes them. A worker
that learned of that late, or lost its leases before the first tick, started late for good.

**Evidence.** In the simulator, a worker paused for 0.9 or 5 s across `ticks resume` left objects short, and so did a failover before the first
tick: 9 or 10 ticks of 15 after an outage of 10 s. That matches the size of the loss, and 1,355 is about one worker's objects. The runs on 200
workers were not repeated, so it is not proven that they had no second cause, nor known why those with one shard had no loss.

| Option | Drawback |
|---|---|
| Plan in memory during the pause | A failover still loses the plan |
| Always plan in the imported log | Objects of a long import into a running world would catch up on its duration |
| Always save a record at the first activation | A world that is imported while paused would change, and run its timers |
| **Plan in the imported log while ticks are paused, and otherwise at the first activation** | One more record for each object that is imported into a running world |

An object that is imported while ticks run, and first activated during a later pause, still begins when its owner learns of the resumption.

**Test.** `ImportedTicksTest`.

## An import reused versions and event numbers

The exported world may run on, so its later numbers were given out again. The first import of an export now raises the cluster's offset as a restore
does, also without its runtime file. The route computes the offset, so a logged `RecordImport` of 0.4.0 replays as before. The cost is that a
subscriber gets a gap even if the exported world stopped at once; the file cannot tell. Test: `ExportClusterTest`.

## An import skipped the line of an object that a call had created

A repeated import must skip its own objects, and could not tell them from others. The header now has the flag `IMPORTED`. A digest for each object, as feeds
have, would also detect another file's line, but costs a stored call and a read on the sequencer for each object. A digest for the file fails after
an edit or `--cancel`. Destroyed IDs are reported apart. Test: `RepairClusterTest.importRefusesObjectsThatNoImportHasCreated`.

## Call IDs other than UUIDv7s had no limit

Dropping one would break at-most-once, so new ones are refused instead. A fixed limit would end in a refusal that no operator could lift, so it is a
quarter of the free disk space, and at least 64 MiB. The refusal is sent as a reply, because a verdict of `OVERLOADED` would make gateways limit
the same method's UUIDv7 calls too. Test: `PermanentCallIdTest`.

## A consumer acknowledged a restore or gap that it had not handled

It logged an error, and its database kept undone entries. Now it fails like a batch, so the group waits. Requiring the handlers at the start would show the
omission sooner, but would stop every such program at the upgrade. A subscription to events without `onGap` still warns and continues: it acknowledges nothing.
Tests: `queue-consumer.test.js`, `RetryTest.acknowledgesRestoreOrGapOnlyWithItsHandler`.

## Script tests passed although a tick, timer or send failed

The script log was the wrong source: it has errors that a caller handles, and lacks refused sends. The test host now reports dead letters, and the errors of
ticks and migrations. Test: `test-world.test.js`. The alert `LeaseholdNewDeadLetters` does the same for a cluster.

## The C# client rounded fractions

`ConvertTo<int>` gave 2 for 2.5, also in arrays, members and enumerations. The Java client refused all such cases already, which `CallResultTest` now checks.

## Two workers with one name

Their heartbeats replaced each other. A worker must start without the control group, so it cannot be refused at its start. The control leader now refuses
the earlier one once both have sent heartbeats for 1.5 s. It drains and stays up, because a supervisor's restart would take the name back. Test: `ControlGroupTest`.

## An import exhausted a store node's heap, and failed after two elections

`bench data` with a small heap found the first, and a run on 16 shards the second. [The design](../../decisions/operations/data-at-scale.md) has the causes. `UnsavedBudgetTest` and `ResentImportClusterTest` cover them.
