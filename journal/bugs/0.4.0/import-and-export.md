# Bugs found for 0.4.0: import and export

## After `import --cancel`, a consumer deleted all its rows

A model testing the operator's commands killed and cancelled the import of an export while a feed's consumer was connected. The
consumer got `onRestore` from offset 0.

### Cause

The import had already raised the restore ID. The cancellation released the feed's ID, the consumer's claim created an empty feed,
and that reported every entry as undone.

### Fix

A cancellation keeps feeds reserved, as it does holders, and names them. Raising the restore ID only at the end was rejected:
entries that were published before that would hide where the export ends.

A model reading this fix noticed that it still released the segments of such a feed, so its consumers would pass over their entries. A
segment now stays reserved if its queue exists or stays reserved.

### Cost

Entries for such a feed wait until its line is imported, as do the readers of a reserved segment.

### Test

`RepairClusterTest.cancelledImportKeepsItsFeedReserved`.

## After an import, `requires` refused unchanged items

A model testing the operator's commands listed an item by its version, took it into escrow, and exported and imported the world.
The sale was refused with `version_changed`.

### Cause

The runtime file had each object's version, but not the one at which its content last changed. The import treated every earlier
version as different. Conversely, `--omit-open-work` changed inventories and balances without a new version.

### Fix

The history also has the number of earlier versions with the same content. An edited line, or a settlement during the export,
counts as one change.

### Cost

One more field per object in the runtime file. Earlier exports lack it, and import as before.

### Test

`ExportClusterTest.requiresAcceptsTheSameVersionsAsBefore`.

## Export and import set a restored world's event numbers back

A model testing the operator's commands restored a backup, and later exported and imported that world. An object's event numbers
fell from about 1.8e15 to 4, and a subscriber got a false gap.

### Cause

A restore raises an offset that gateways add to every number. The runtime file had only the numbers without it.

### Fix

The runtime file has the offset, and an import raises the cluster's to it. Adding it to each object's count was rejected: every
later restore would add another, and a few would pass 2^53.

One case stays open. If the old world ran on after the export, the new one reuses those events' numbers, and a subscriber that saw
them skips as many new events. No fix exists while a position is only a number and an import keeps the numbering. If the export
ends at n, both worlds issue n + 1, and their subscribers then send identical requests. One needs a gap, and the other only n + 2.

| Option | Why not |
|---|---|
| Raise the numbers at every import, as a restore does | Built, as one line in `ControlState.recordImport`. The subscriber of the old world's later event got its gap, but so did one at the exported event: `subscriberResumesFromTheExportedEventWithoutGap` failed. An import would no longer keep the event numbers, also in the documented move, in which the old world has stopped. By reading, every imported world's new versions would be near 2e15 |
| Raise them, but give no gap to a subscriber at exactly n | The skipped numbers would reach it neither as events nor in a gap |
| Raise the old world's numbers at every export | An export would change the world that it reads, and give its subscribers a gap |
| Send a world's identity with each position | `Last-Event-ID` is documented as a number, and applications store only that |

### Cost

The runtime file has format 4. Subscribers of objects that the target had before get a gap at their next resumption.

### Test

`ExportClusterTest.subscriberResumesFromTheExportedEventWithoutGap`. `subscriberOfAnEventAfterTheExportGetsGap` is expected to
fail.

## An export with open work had another order

A model testing the operator's commands ran `export --omit-open-work`, imported the file and exported again. The lines had another
order.

### Cause

An object with an open exchange is written only after the settlement of all exchanges. One without a holder therefore followed the
others, instead of taking its place by ID.

### Fix

From the first such object on, all later ones are spooled too.

### Cost

Such an export uses a larger temporary file, and keeps those objects' inventories in memory.

### Test

`ExportClusterTest.secondExportHasTheSameBytes`.

## `export` omitted messages and halves of handlers

A model testing the operator's commands exported a world while one object had a backlog of 10,000 sends. The command exited with
0, and 171 of them arrived after the import. Another export held the first turn of a handler that slept for 5 ms.

### Cause

The command inferred that the cut had no open work from the shards' status before and after it. That status counted only the
messages in outboxes, not those within a shard. The inference also assumed that every suspension sends a message, and `ctx.sleep`
sends none.

### Fix

Each shard now tests the very state that it captures, and refuses the capture if that has an object with open work, an unconsumed
message or a message in an outbox. The command tries again until its delay of new work ends.

### Cost

An export of a world with a backlog fails, as documented, instead of succeeding. Two messages between nodes have one more field
each.

### Test

`SettledCutTest`.

## Existing players could not connect while `import` checked its file

**Found by** a model testing the clients.

**How it showed.** With session hooks, the calls of an existing player on a new connection waited for the whole check.

**Cause.** A gateway creates an object for its connections when it first needs one, and the check delays every absent object.

**Fix.** Gateways' objects are exempt, because their IDs are random. It costs nothing.

**Test.** `SessionsTest.existingPlayerConnectsWhileAnImportChecksItsFile`.

## `import` accepted timers that cannot run

A model testing the operator's commands wrote import lines with a 64-bit ID in a timer's arguments, and with a misspelled method.
Both passed the check, although such a timer can only become a dead letter.

### Cause

The check covered only the syntax of timers.

### Fix

It parses the arguments as the handler will. Outside an export, the method must exist.

### Cost

The arguments are parsed once more.

### Test

`RepairClusterTest.importRefusesTimerThatCannotRun`.

## An imported item named a destroyed holder

A model testing the operator's commands let an empty chest destroy itself after `import` had checked it. Its imported item could
then be neither moved nor destroyed, and `audit` failed for good.

### Cause

The item is written first and then notifies its holder. A destroyed holder dropped that message.

### Fix

Before it writes, the command sets a flag in the header of each existing holder of a new item. The holder's next owner sees it, and
refuses a destruction with `not_empty`. The command waits for a destruction that a holder had already agreed to, and checks its
holders again. It clears the flags once they list their items. A reservation in the holder's log was rejected, because it would
change the version of an existing object.

If `import --cancel` or a second import clears the flag of a running one, a destroyed holder answers the item, which becomes an
ordinary object without a holder. The command then fails and names the line. That alone was the first fix.

### Cost

Each such holder is reloaded twice. After a killed command it cannot be destroyed until the import is repeated or cancelled.

### Test

`RepairClusterTest.importLeavesNoItemWithoutItsHolder`, `importWaitsForAnUndecidedDestructionOfItsHolder`, `importReleasesItsHolders`
and `importReportsHolderThatIsDestroyedAfterTheCheck`.

## `import` skipped a feed that the target had used

A model testing the operator's commands published one entry in a new cluster, and then imported an export with a feed of that
topic. The command exited with 0. The unread entries never arrived, and the consumer was told a wrong restore offset and deleted
valid rows.

### Cause

An import skips every object that exists, so that it can be repeated. It could not tell a queue that an earlier run had written
from an unrelated one.

### Fix

The command that writes a feed, service or segment also saves a digest of its state, as a permanent call ID that exports omit. An
import refuses, before it writes anything, a queue that exists without the digest of its line. It checks again once its IDs are
reserved. Merging two feeds was rejected: both sides' consumers have stored offsets.

### Cost

Such a file needs a cluster that has not used its queues. Each imported queue or segment stores one call ID.

### Test

`RepairClusterTest.importRefusesExistingFeedUnlessItsLineCreatedIt`.

## Removing `"ticking":false` from an export did not start the ticks

Found by a model testing the fix of imported tick flags. The object did not tick after the import, as it had with 0.3.0.

**Cause.** The runtime file marked stopped objects as dormant too, which overrode the default.

**Fix.** Only an object that neither ticks nor is stopped is dormant.

**Cost.** None.

**Test.** `ObjectLineTest.ticksIfTheStopIsRemovedFromAnExportedLine`.

## `import` skipped an object that never existed

A model testing the operator's commands imported an item while an exchange that creates it was undecided. The command reported
that it existed, and the exchange was then refused.

### Cause

A shard cannot reserve an ID that has open work, and reported it like one that exists.

### Fix

The command looks up the IDs that it could not reserve. It tries again for 2 s with those that neither exist nor were destroyed,
and then fails with the line.

### Cost

One lookup per existing object.

### Test

`RepairClusterTest.importDoesNotSkipAnUndecidedCreation`.

## `import` refused a world with an object that a rollback had not reversed

A model testing the operator's commands rolled back a migration while one object was quarantined, and exported the world. A cluster
with the same scripts refused the whole file.

### Cause

An import refused every `stateVersion` above that of the active release, although a world can contain such objects.

### Fix

An export's line may have a higher version, as it may have a removed type. The command warns, and the object keeps its state.

### Cost

The new cluster lacks the withdrawn release, so the object runs nothing until that is deployed, or its state is edited.

### Test

`RepairClusterTest.importKeepsExportedObjectAboveTheActiveStateVersion`.

## `import` refused some objects that were within the limits

**Found by** a model testing each documented limit with the operator's commands.

**How it showed.** A state of 96 Mi Chinese characters ran, and passed `backup`, `restore` and `export`. `import` refused its line, and
wrote nothing.

**Cause.** The state's limit counts characters. An import encoded the whole state as the changes of one turn, which may have 96 MiB of
UTF-8, and sent the object in one request of at most 128 MiB. By the code, that also excluded a million items with long IDs.

**Fix.** The command writes an object of over 8 MiB as a snapshot, in parts of about 2 MiB, while its ID stays reserved. The last part
creates it. Each part names the checksum of those before it, which the header keeps as its tick number meanwhile, so a repeated part is ignored and
two imports cannot mix theirs. A cancellation deletes the parts. Higher limits were rejected: they would put 288 MiB into one log entry.

**Cost.** One commit per part, in sequence. The command encodes such a state twice.

**Tests.** `ObjectLineTest` and `ImportTest`.

## A call created an object ahead of a stalled import

A model testing the operator's commands stalled `import` for 8 s while it checked its file. A waiting call then created a player of
that file, and the command reported that the player had already existed.

### Cause

Shards end an import's hold on new objects after 6 s without a renewal, so that a killed command cannot stop the world. Only the
command renewed it, so a stall looked like a kill. A first fix only made the command notice the gap and fail.

### Fix

The kernel closes the connections of a killed process, and keeps those of a paused one. The command therefore keeps a request open at
up to three workers, and each renews the hold until that connection closes. A renewal no longer begins a hold, so the shards report an
expiry, and the command does not estimate it with its clock.

A lost host cannot be told from a partition. TCP keepalive closes its connections after 30 s. A command that returns after that fails
before it writes an object.

### Cost

A command that is suspended during its check delays all creations until it is resumed or killed. A lost host delays them for 36 s
instead of 6 s, and behind a proxy until that closes the connection.

### Test

`RepairClusterTest.stalledImportStillCreatesTheObjectOfItsLine` and `importFailsIfAnObjectWasCreatedWhileItsPhaseHadExpired`.

## A deployment during an import skipped migrations

A model testing the operator's commands deployed a migration between two batches of an import. The later lines got the new
`stateVersion` with the old state. It also found that `import` refused an export made during a canary, even with the same canary
active.

### Cause

Each batch was converted against the manifest that was active then, and during a canary always against that of its base.

### Fix

The command reads the release once, and sends it with each batch. A line with an explicit `stateVersion` is checked against the
release that its object runs.

### Cost

Each batch carries the manifests. A second run of an interrupted import reads the release again, so after a deployment its lines
need `stateVersion`.

### Test

`RepairClusterTest.deploymentDuringImportSkipsNoMigration` and `importAcceptsTheStateVersionOfACanary`.

## After an import, a connected subscriber got events twice

**Found by** a model testing the clients.

**How it showed.** A running cluster imported the export of a restored world. At its next reconnect, a subscriber got a gap and then every event since
the import again.

**Cause.** An open subscription kept the number offset of its start, so its position meant nothing under the new one.

**Fix.** A gateway that learns a higher offset ends its subscriptions with `unavailable`, and clients resume. Moving their positions instead
was rejected: after `node recover`, a shard's count can be below them, and events would be skipped.

In the simulator, an event still came twice if it was emitted while only its shard had the new offset. A subscriber that resumes from a position
below the offset therefore gets no retained event: its gap ends at the latest one.

**Cost.** Every subscription resumes once. After a restore, a recovery or such an import, the gap also covers the events between it and the resumption.

**Tests.** `RaisedEventNumbersTest`, and `ForwarderTest.sendsNoEventUnderAnOutdatedNumberOffset` and `reusesNoEventNumberAfterRestore`.

## `import` refused the export of a large object

A model testing the operator's commands exported an object with 80 MiB of `ByteArray`. `import` refused the file, because the line
had over 100 MiB.

### Cause

Workers converted the lines, so a line had to fit into one request. The JSON of a state within its limit of 96 MiB can be several
times that size.

### Fix

The command converts a line of over 8 MiB itself, with the same code, and sends the stored form. A line may have 1 GiB. `export`
fails, and names the object, if one would be longer.

### Cost

The command needs memory for a few copies of the longest line, as `export` does.

### Test

`RepairClusterTest.importsLineOfOver100Mebibytes`.

## An export turned `-0` into `0`

A model testing the operator's commands exported and imported an object whose state had `-0`. `Object.is`, `1 / x` and `Math.atan2`
tell it from the `0` that the object had afterwards. An edit of what `inspect` had printed lost the sign too.

### Cause

State shared its number format with arguments and results, which follow `JSON.stringify`.

### Fix

Exports and `inspect` write `-0.0`. Jackson would read `-0` as the integer 0. Arguments and results are unchanged.

### Cost

None.

### Test

`ObjectLineTest.keepsNegativeZero`.

## `export --omit-open-work` left out the runtime's own steps

**Found by** a model reading the operator's tools.

**How it showed.** An item whose destruction was decided had neither a line nor a destroyed ID, so a call could create it again. A feed
lacked a whole segment of saved entries. A session could be exported with a connection that only an omitted message would detach.

**Cause.** The export settled exchanges for the lines, but read the destroyed IDs from the unsettled headers. Queues and gateways move
their data by ordinary messages, which the option omits.

**Fix.** The export records the IDs that its settlement destroys, applies the cut's unconsumed writes of segments, and writes sessions
without their connections. Taking cuts until none has such a message was rejected: a busy feed nearly always has one.

**Cost.** One scan of the cut's unconsumed messages. With this option, a player cannot resume a session in the new cluster.

**Test.** `OpenWorkExportTest`.

## A query got `not_found` during an import

A model testing the operator's commands queried an object whose line had not been written yet, and got `not_found`, which clients
do not retry.

### Cause

Only methods waited for an object that an import may create.

### Fix

Every request does.

### Cost

`inspect` of a reserved ID waits too, and ends in `unavailable`.

### Test

`ImportTest.queryWaitsForTheImportedObject`.

## A repeated `import` undid an operator's changes

**Found by** a model reading the operator's tools.

**How it showed.** A second run of a completed import disabled a method that had been enabled since, brought back a discarded dead letter of
an absent object, and told feed consumers of another restore.

**Cause.** Only the existence of an object kept a repetition from having an effect, and these belong to no existing object.

**Fix.** The digest of the runtime file identifies an export. The control group adopts its settings in one change, once per digest. A shard
marks each imported dead letter and quarantine, in the command that stores it. Skipping the whole file at a known digest was rejected: a backup taken during
the import can have the digest without the records.

**Cost.** 64 bytes per export in the control group, and one permanent call ID per imported dead letter or quarantine.

**Tests.** `ControlGroupTest.repeatedImportOfAnExportChangesNoSettings` and `ImportTest.repeatedImportDoesNotRestoreADeletedDeadLetter`.

## `import` changed an export's tick flags

A model testing the operator's commands exported a world whose release had removed one type's tick and added another's. After the
import, the first type's objects did not resume with a rollback, and all inactive objects of the second ticked.

### Cause

The import took the flag from the active release, not from the export.

### Fix

`ticking: true` is kept also without a `tick`. The runtime file records which objects did not tick.

### Cost

One more field per object in the runtime file.

### Test

`ObjectLineTest.keepsTickingFlagWhileTheTypeHasNoTick` and `ticksByDefaultUnlessTheExportedObjectWasDormant`.
