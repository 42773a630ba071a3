# Bugs found for 0.4.0: releases and commands

## `leasehold call` changed non-ASCII call IDs

A model testing the core retried the call `order-josé-17` with `leasehold call --call-id`, and it ran twice. Two calls whose IDs
differed only in an umlaut ran once.

### Cause

The JDK's HTTP client writes the characters U+0080 to U+00FF of a header as `?`, refuses higher ones, and trims spaces.

### Fix

The command sends such an ID percent-encoded, in the header `Leasehold-Call-Id`. Decoding `Idempotency-Key` instead would have changed
the meaning of existing IDs with a `%`. Refusing such IDs would have left calls that the command cannot retry.

### Cost

The HTTP API has one more header. A worker of an earlier version ignores it, so the command must not be newer than the cluster.

### Test

`RepairClusterTest.callKeepsEveryCharacterOfItsId`.

## A deployment hid failed migrations

A model testing the operator's commands deployed a release that did not correct a failing migration. The idle object left
`quarantine list`, although every call to it still failed.

### Cause

Each release cleared the flag of all failed migrations, and only the object's next activation set it again.

### Fix

The shard also makes each such object due, as a timer would. Its next owner tries the new release, and sets the flag again if that
fails. The wake time is replicated, so a change of leader does not lose it.

### Cost

Every deployment activates these objects. They are missing from the list until then.

### Test

`FailedMigrationListTest`.

## A deployment removed the method of a message that waited for a creation

**Found by** a model reading the check of queued messages.

**How it showed.** `deploy` accepted the removal while a send followed a `ctx.create` whose handler had been cancelled, and while the `init` of
an undecided plan's object had sent a message.

**Cause.** Such messages are in their sender's log, and the check read only the shards' queues.

**Fix.** The check first reads the logs of the objects with open work, and also the timers of those that do not exist yet.

**Cost.** A deployment that removes a method reads those logs.

**Test.** `RepairClusterTest.deployRefusesToRemoveMethodOfMessageThatWaitsForACreation`.

## A repaired object stayed in `quarantine list`

**Found by** a model testing the operator's commands.

**How it showed.** After `object edit` had repaired a failed migration, the object ran, but was listed until its next change.

**Cause.** The record of the edit still had the failure's flag, and the binding that succeeded afterwards wrote no record.

**Fix.** The edit's record clears the flag. A migration that fails again sets it, as before.

**Cost.** After an edit that repairs nothing, the object is unlisted until it next runs.

**Test.** `HotSwapTest.editEndsTheListingOfAFailedMigrationUnlessItFailsAgain`.

## `object edit` kept a `stateVersion` that the type no longer had

A model testing rollbacks followed the documented repair after `rollback --force`. The edit succeeded, and the object stayed
blocked, with state in the form of version 1 and `stateVersion` 2.

### Cause

An edit always kept the stored `stateVersion`.

### Fix

`object edit` takes `--state-version`. It is required for an object above its type's version, because the runtime cannot tell
which of the two forms the new state has.

### Cost

The edit request has one more field.

### Test

`RepairClusterTest.editRepairsObjectAboveTheStateVersionOfItsType`.

## `object edit` dropped a suspended handler's changes

A model testing the operator's commands edited a player's name while a handler held a reference to one of its skills. The handler
then burned gold and replied with level 2, but the saved level was 1.

### Cause

An edit replaces every container of the state, so the handler changed a detached one. Edits under suspended handlers were refused
only in quarantine.

### Fix

An edit is refused with `handlers_suspended` whenever the object has one, as a migration waits for them. Applying the edit as a
difference was rejected: it cannot tell which container of an edited array a handler's reference should follow.

### Cost

The operator must wait for a long handler, or cancel it.

### Test

`RepairClusterTest.refusesEditWhileAHandlerIsSuspended`.

## A file that was not UTF-8 gave an error without a cause

Found by a model testing the operator's tools. A UTF-16 argument, token or secret file gave "Input length = 1".

**Cause.** The decoder's exception was printed as it is.

**Fix.** `TextFiles.readUtf8` names the file and the encoding.

**Cost.** None.

**Test.** `InputFilesTest.namesFileThatIsNotUtf8`.

## A timed-out first call of a method was not listed by `trace`

Found by a model running the tests under load. `OperatorClusterTest.tracesCallAcrossWorkerKillAndHotSwap` failed when every
attempt of its call timed out.

**Cause.** To keep invented names out of memory, a gateway counted a method only after a worker had answered a call of it. A
method whose calls all timed out at that gateway thread was neither listed nor counted by `top`.

**Fix.** A timeout also proves that the method exists, because the gateway forwards only calls that the release defines.

**Cost.** None. The cluster test is unchanged.

**Test.** `CallListingTest`.

## A retry advised `--force` for a letter that cannot be retried

A lead of a model testing upgrades.

**Symptom.** `dead-letters retry` of an `ambiguous_cleanup` letter of 0.3.0 advised `--force`, with which the worker refuses it as `not_retryable`.

**Cause.** Each letter of an earlier version counted as one whose retry may repeat saved turns, also one whose retry runs no method.

**Fix.** Such a letter skips that check, so the first answer is `not_retryable`.

**Test.** `DeadLetterContentTest`.

## `inspect` of a large state failed its executor

**Found by** a model testing the operator's tools.

**How it showed.** A state of 28 MiB had 168 MiB as JSON. `inspect` got `unavailable`, and all objects of that executor failed over.

**Cause.** The reply had the whole state, and the transport throws above its frame limit.

**Fix.** The JSON writer stops at 32 MiB, and the reply then has `stateOmittedReason` instead of `state`. It still has the version and the
custody, which `object edit` and `import` need. Long lists are [truncated](releases-and-commands.md#inspect-refused-an-object-within-the-limits).

**Cost.** A larger state can be read only with `export` or with queries.

**Test.** `OutputBudgetTest.inspectionOmitsAStateWhoseJsonIsTooLarge`.

## `inspect` refused an object within the limits

**Found by** a model testing each documented limit with the operator's commands.

**How it showed.** `inspect` of a holder with 1,000,000 items, whose IDs had 256 characters, failed with `too_large`. `object edit` needs
the version that it prints.

**Cause.** The description had 259 MB, and a reply may have 64 MiB.

**Fix.** Such a description lists the first 1,000 items and timers, and counts the others in `omittedItemCount` and `omittedTimerCount`.
`import` reads such a holder from a cut.

**Cost.** Only `export` and queries show the whole lists.

**Test.** `OutputBudgetTest.inspectionTruncatesListsWhoseJsonIsTooLarge`, with timers. The case of items was not run again.

## A waiting migration revived a rolled-back release

**Found by** a model testing the operator's tools. An object with a sleeping handler saw a rollback, and then a release with a migration.
After a restart it ran the rolled-back release again, and minted 1,000 gold instead of 1.

**Cause.** While a migration waits, the object ran the release in its header, which is that of its last record. An object that only
answered queries, was quarantined or had no work since then has never recorded the rollback.

**Fix.** Each release lists the last active release of every state version that it or a predecessor replaced, and a waiting object runs
that one. A record at each change of release was rejected: it would miss an object that is not visited between two deployments.

**Cost.** A new field of releases in format 4. For a migration that an earlier version deployed, a replica of the control group derives the field
from all releases that were activated, which it reads once after each start.

**Tests.** `WaitingMigrationTest`, `ControlGroupTest`, and `test-world.test.js` for `createTestWorld`.

## An object of a removed type gave away anything

**Found by** a model testing exchanges.

**Symptom.** After a rollback had removed the type `vault`, a stranger took a vault's gold, although its `canGive` admitted only the owner.
`onGiven` never ran.

**Cause.** A missing type was treated as a type without hooks. A queued hook whose function had been removed was dropped silently.

**Fix.** An object whose type the release lacks counts as having every hook, and a missing hook fails like one that throws. So an exchange
in which the object gives or receives is refused with `rejected`, and one that it had already agreed to leaves a dead letter for each leg.
Queueing those hooks until the type returns was rejected: if it never does, `wait-idle` and `export` would never finish.

**Cost.** Such an object's items and currency cannot move until its type is deployed again. The dead letter is also written if the removed
type had no such hook.

**Tests.** `BlockedExchangeTest.objectOfRemovedTypeNeitherGivesNorReceives` and `settlementAtRemovedTypeLeavesRetryableHook`.

## An upgrade failed a handler that had stored an error's text

**Found by** a model testing upgrades. On 0.1.0 a handler stored the message of a failed destructuring, paid and awaited a shop. After
the upgrade its replay diverged, so it ended without its `finally`.

**Cause.** 0.1.0 had compiled the function, and the legacy realm only interpreted. The two word some messages and stacks differently. The
same happened between workers with different `leasehold.script.compiler` settings, and to a handler of 0.2.0 that had seen `typeof URL`.

| Option | Assessment |
|---|---|
| Always compile in the legacy realm | Fails a handler that 0.3.0 has continued in the interpreter |
| Accept differences in strings | A message may be in a call's arguments, of which the log has only a hash. It would also hide real divergence |
| **Repeat the replay in the other modes in which the handler can have run** | Chosen. The comparison stays exact |

A step with a checksum names its mode, so it gets no further attempt. The handler continues in the mode that matched, so its later steps agree.

**Cost.** A divergence repeats the object's replay up to twice, and loads the release once in each further mode.

**Tests.** `ErrorTextReplayTest`, with a log that 0.1.0 wrote.

## Retrying a dead letter repeated saved turns

A model testing the operator's commands sent a message whose handler minted 100 gold and then awaited a disabled method. Each
`dead-letters retry` minted again, also one that failed.

### Cause

A failure in any turn became a retryable letter, and a retry starts the handler from its beginning. Nothing recorded that earlier
turns had been saved.

### Fix

A handler's failure now records whether the handler had suspended. That flag is in the letter, and in the saved reply of each
retry. `retry` refuses with `turns_saved` if the letter or an earlier retry has it, unless `--force` is given.

A narrower rule, refusing only if the saved turns changed the object itself, was rejected: a saved `ctx.call` can mint in its
callee, and would run twice.

### Cost

A handler that only awaited a query needs `--force` too. `Failure` has one more field. Letters that earlier versions stored lack it. The first fix left those retryable, and a model testing
upgrades minted twice with one. New letters are now marked, and all others need `--force`; `StoredFormatClusterTest` shows that.

### Test

`RepairClusterTest.retriesHandlerWithSavedTurnOnlyWithForce` and `refusesRetryAfterAnEarlierRetryHasSavedATurn`.

## `rollback` removed methods that were in use

A model reading the release checks noted that `rollback` removes a method that a timer or a suspended handler needs. The timer
then becomes a dead letter, and the handler fails halfway.

### Cause

So that a release with a new type can be rolled back, `rollback` skipped all checks of removals.

### Fix

It skips only the check of removed types. `dev` had the same bug. It was left out at first, because it has no `--force`, and a
timer loop blocks every save that renames its method. `deploy --force` works beside `dev`, so `dev` now makes the check too. It also
reads the active release before it reports that the scripts match it, because that command may have replaced it.

No deployment checked queued messages either, which then became dead letters. A deployment that removes a method now makes each
leader take a checkpoint, and search its messages and outboxes in pages, off the sequencer. Shards are searched twice, because a
message can move from an outbox to a shard that was searched earlier.

### Cost

Such a rollback needs `handlers cancel` first, or `--force`. Such a save under `dev` needs `deploy --force`. So does
the removal of a method that the world keeps sending. The search reads the whole backlog.

### Test

`RepairClusterTest.rollbackRefusesToRemoveMethodOfPendingTimer` and `deployRefusesToRemoveMethodOfQueuedMessage`,
`MessageSearchTest` and `DevClusterTest`.

## Overlapping session hooks delayed a migration

**Found by** a model testing clients, by reading. The simulator reproduced it.

**Symptom.** One player's sessions ended every 2 s, and `onDisconnect` left work suspended for 5 s. The object did not migrate while that went on. `onConnect` had the same effect.

**Cause.** A waiting migration holds back functions by name. It compared the names of the session's timer and of the request that attaches a connection, not those of the hooks.

**Fix.** A session's timer counts as `onDisconnect`. While `onConnect` is held, a new session is refused, and its gateway retries as it does for a running hook.
Holding the request would also have held the resumptions that follow it from the same gateway, and ended their sessions.

**Limit.** New sessions are refused for at most 8 s of a hold, so overlapping runs of `onConnect` that last longer still delay the migration. A migration needs a moment
without suspended handlers, and a session's requests need its `onConnect`. The only alternative is therefore to lock the player out for as long as a run lasts.

**Cost.** Such a migration delays `onDisconnect` like any other function, and a new session by up to 9 s.

**Tests.** `SessionReleaseTest.migratesAlthoughRunsOfOnDisconnectOverlap`, its counterpart for `onConnect`, and `admitsNewSessionsAlthoughLongRunsOfOnConnectDelayMigration`.

## A third canary returned a waiting object to the base release

**Found by** a model reading the fix for waiting migrations.

**How it showed.** An object with a sleeping handler ran a canary. A second canary added a migration, which had to wait. After a third
canary or a promotion, and a restart, the object ran the base release again.

**Cause.** Each successor recorded its predecessor as the last release of the base's state version, also if that canary no longer had the version.

**Fix.** The existing entry stays in that case. It costs nothing.

**Test.** `WaitingMigrationTest.objectStaysOnItsCanaryUnderLaterOnes`.

## A misspelled setting was ignored

Found by a model testing the operator's tools. `{"PublishLedger": true}` was reported as a changed setting, and nothing was
published.

**Cause.** Only the known keys of `leasehold.json` were read.

**Fix.** Validation refuses unknown keys. Stored releases that have some still load.

**Cost.** A world with other keys must remove them before its next deployment.

**Test.** `InputFilesTest.refusesUnknownSettingOnlyInNewRelease`.

## Unpaired surrogates broke `import` and `inspect`

A model testing the operator's commands let a script cut a name inside an emoji. As a key, it made `import` refuse the whole
export. As a value, `inspect` printed it as `?`, so the documented repair changed it. `object edit` also stored `1e999` as a
string.

### Cause

Jackson refuses such a key if it is escaped, the terminal's encoder replaces such a character, and Jackson writes an infinite
number in quotes.

### Fix

Imports, commands, admin routes and the Java client decode the text first, and give Jackson the surrogates unescaped. Commands
print unpaired surrogates as escapes. An edit refuses the number.

### Cost

A line takes three or four more bytes of memory per character while it is parsed.

### Test

`ObjectLineTest.keepsUnpairedSurrogateInAKey`, `RetryTest.readsKeyWithUnpairedSurrogate` and
`RepairClusterTest.inspectPrintsWhatEditAccepts`.

## `deploy` ignored `leasehold.JSON` and `shop.JS`

**Found by** a model giving the commands files as people save them.

**How it showed.** The deployment was valid, without those settings or that type.

**Cause.** Names were compared exactly, and other files were skipped.

**Fix.** The command refuses a settings file or a type's script that only the case of its name excludes.

**Cost.** A world with such a file must rename or remove it.

**Test.** `WorldFilesTest`.
