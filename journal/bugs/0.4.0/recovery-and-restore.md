# Bugs found for 0.4.0: recovery and restore

## Sends after an accepted data loss were dropped

**Found by** a model testing the store.

**How it showed.** After `node recover` from a replica that lacked N sends to another shard, the next N sends to that shard were saved,
acknowledged and never delivered. Reading the code showed three relatives: a receiver that had missed 2^22 messages dropped every later
one, a reused chunk ID could throw on every replica, and a control group behind a shard's settings had all calls refused as stale.

**Cause.** An outbox's sequence numbers went back with its log, but the receiver's did not, so it took new messages for duplicates.

**Fix.**

- While a node runs with an accepted loss, each of its terms begins with the command `SkipSequences`. It raises every outbox's next number by
  at least 2^34, and to a multiple of the time, which covers a survivor that has also missed an earlier recovery.
- A receiver skips any gap. A source sends in order, so the missing numbers never arrive. Earlier log entries apply as they did.
- A shard answers older settings with its own, and the control group adopts them. A lost release becomes a copy of the active one, because
  a shard rejects records of a lower release number than the object has run on.

| Rejected on paper | Why |
|---|---|
| Ask the receiver for its position on each new link | New sends would wait for an unreachable shard, or have to be renumbered in storage |
| Skip in every term | Every message ID between shards would take 9 bytes, and correctness would rest on the clock alone |

**Cost.** Two new commands and four added fields. After a recovery, the ID of a message between shards takes up to 8 more bytes.

The first version left a race: only the nodes on which `node recover` ran knew of the loss, so if one was killed before its first commit, a
replica that had copied it could lead without the skip. Status messages now carry the flag, and peers keep it until its node has recovered.

**Tests.** `RecoveringPeerTest`, `AcceptedDataLossTest`, and `ControlGroupTest.continuesFromTheSettingsOfAShardAfterLosingEntries`.

## A dead survivor of `node recover` made every election a restore

**Found by** a model reading the code, and then shown on three store nodes in one JVM.

**How it showed.** The survivor stopped while it still reported its data loss. Its peers kept that report until they restarted, so each later
election gave subscribers a gap and feed groups a restore.

**Cause.** Only a later status of the same node cleared the report.

**Fix.** A node forgets the report of a stopped peer once every group has had the same current leader for 3 s, and so has logged the loss. The
survivor waits for the same condition before it deletes its own mark, which it could otherwise do before that commit.

**Cost.** Elections count as restores for 3 s longer after a recovery.

**Test.** `RecoveringPeerTest.peerForgetsTheLossOfADeadSurvivorOnceEveryGroupHasContinued`.

## After `node recover`, sessions stayed open without a client

**Found by** a model testing the core.

**How it showed.** 60 s after a recovery, 4 of 8 players still had a session and no `onDisconnect`.

**Cause.** Only its gateway object's message detaches a connection. One shard had lost that message, or the other the object's entry.

**Fix.** A connection stores its gateway object and the shard's event number offset, which a recovery raises. While a session has a
connection with a lower offset, it polls that object, whose absence detaches the connection. A recovery wakes the objects that are
owned and have a timer, or have a connected session. If another timer hides that from the wake time, the flag `CONNECTED` shows it. Ending all older connections at once was rejected, because the offset
also rises while clients are connected: in an election during the recovery, and in an import.

**Cost.** About 70 bytes per connection. A poll is a turn, every 5 s at first and every 10 minutes in the end. The header of an object
with that flag stays in the store's memory.

**Test.** `RecoveredSessionTest`.

## After `node recover`, exchanges kept reservations and quarantined their objects

**Found by** a model reading the code, and then shown in the simulator.

**How it showed.** One of two shards went back a fraction of a second while twelve objects exchanged. Four were quarantined with "has no
open exchange with sequence 7".

**Cause.** The protocol relies on every step arriving once. An answer to a lost exchange was an internal error, or counted for a new exchange
with the same sequence number. Nothing ended a reservation or lock whose initiator had lost the exchange.

**Fix.** `ExchangeRecovery` runs once in each object with open exchanges, when its shard's event number offset has risen.

- Sequence numbers continue at that offset, and undecided exchanges restart under a skipped attempt number. Stale answers are ignored.
- A participant asks the initiator about each reservation, also one that arrives late. The answer ends it, or repeats a lost settlement.
- An initiator asks again for the result of a creation.
- An initiator asks every participant of a decided exchange to acknowledge again. From then on it tracks who has answered, because an acknowledgement can arrive twice.
  A participant that has still to settle answers when it does. Without this, the simulator left handlers waiting forever for a lost acknowledgement.
- A giver that has lost its reservation gives only what it still has.

Each answer follows its sender's earlier steps, so it changes nothing after a restore. Aborting the open exchanges was rejected, because it would fail
handlers that have lost nothing.

**Cost.** Three changes and four messages are new in format 4. After a restore or recovery, exchange IDs end in 16 digits.

**Limit.** A participant that has lost both its reservation and its settlement cannot be told from one that has settled. The exchange resolves without its share, which is part of the accepted loss.

**Test.** `RecoveredExchangeTest`.

## After `node recover`, a deferred settlement was applied without end

**Found by** a model testing recent fixes.

**Symptom.** An item left its holder and returned. The holder's shard kept only the first reservation. After the recovery, the worker ran out of memory.

**Cause.** The return's settlement waited for that reservation to end. Applying a settlement removed it only if the object still had a reservation or waiter,
which is certain unless a recovery has undone the settlement's own.

**Fix.** It is removed also then.

**Cost.** None.

**Test.** `ExchangeAgentTest.appliesDeferredSettlementOnceAfterItsReservationIsLost`.

## After `node recover`, subscribers got old events again

**Found by** a model testing the core.

**How it showed.** A subscriber got a gap, and then the events that it already had, under new numbers.

**Cause.** [Raising the number offset](recovery-and-restore.md#event-numbers-were-reused-after-an-accepted-data-loss) also renumbered the events that the log's replay had retained.

**Fix.** A shard discards its retained events when it raises its offset or is told of a higher one.

**Cost.** Those events become part of the gap. Until the next change of settings, an election in the control group can discard them again.

**Test.** `CommandApplierTest.replaysNoEventUnderAnotherNumberOffset`.

## Event numbers were reused after an accepted data loss

**Found by** a model testing the operator's tools.

**How it showed.** A subscriber had read events 1 to 6, and the survivor of `node recover` had only the first. Resuming from 6 skipped five
new events, with no gap. Feed consumers were not told of reused offsets either.

**Cause.** A restore raises the offset of all event numbers, which is also the restore ID. A recovery did not.

**Fix.** A control leader that runs with an accepted loss commits `RecordDataLoss`, which raises the offset, before it gives any node the
settings. Each shard raises its own restore ID with its first entry. Neither changes the settings version, because a shard may have
[newer settings](recovery-and-restore.md#sends-after-an-accepted-data-loss-were-dropped). Operators' changes wait until every shard has reported its version.

The first version raised the offset only after those reports. A shard that recovered before the others then still reused numbers.

**Cost.** After a recovery each subscriber gets a gap, and each feed group a restore, even if its shard lost nothing. Deployments and token
key changes wait until all shards have leaders.

**Tests.** `AcceptedDataLossTest.shardRaisesItsRestoreIdWithoutTheControlGroup`, `ControlGroupTest.skipsEventNumbersWhileAShardHasNoLeader` and
`ControlGroupTest.skipsEventNumbersAfterAnAcceptedDataLoss`.

## After `node recover`, a call got another call's response

**Found by** a model testing the core.

**How it showed.** A shop's shard lost the turn that had asked a bank on another shard for Ann's statement. The shop's next call, for Bob's, got Ann's.

**Cause.** A response names a handler by a counter of its object, which went back with the log.

**Fix.** New handler IDs start at the shard's event number offset, which every recovery raises to the time in microseconds.

A handler that survives, and loses only its later steps, repeats them under its own ID, and still got the response to a lost call. Its first step under a higher
offset now logs that offset as the generation of its further operations. A call carries its generation, and a response with another one is dropped.

**Cost.** After a restore or recovery, a handler ID takes 8 bytes in logs and messages. A handler that outlives it adds as many to each call.

**Tests.** `AcceptedDataLossTest.newHandlerDoesNotGetTheResponseToALostOne` and `survivingHandlerDoesNotGetTheResponseToItsLostStep`.

## After `node recover`, shards kept different settings under one version

**Found by** a model reading the code, and then shown in the simulator.

**How it showed.** The control group had lost versions 50 and 51, which two shards had. One shard kept its ticks paused, and the other did not.
If the control group kept its leader through a recovery, the gateways' event number offset did not rise at all.

**Cause.** Adopting version 50 created a version 51, which the other shard took for its own. A loss was recorded only at the start of a term.

**Fix.** The control group adopts a shard's settings under their own version. Once no shard has newer ones, it publishes one more version,
which also gives the raised offset to shards that lost nothing. Its leader checks for an accepted loss every second.

**Cost.** One new change in format 4, and one more settings version per recovery.

**Tests.** `ControlGroupTest.adoptsTheNewestSettingsOfShardsThatAreOneVersionApart` and `groupsThatKeepTheirLeadersLearnOfAnAcceptedDataLoss`.

## After `node recover`, a lost segment stopped its feed

**Found by** a model testing the core.

**How it showed.** The feed's shard had lost nothing, and another shard one of its segments. Every group failed at that offset again and
again, and got no later entry.

**Cause.** `read` passed on the segment's error.

**Fix.** For entries from before the latest restore or recovery, a missing or overwritten segment counts as no longer retained, so the group gets
a gap. Later entries cannot be lost, and keep the error. Services use the same code. It costs nothing.

**Test.** `AcceptedDataLossTest.feedReportsASegmentThatAnotherShardHasLostAsAGap`.

## A recovery during a change of settings reported no restore to feeds

Found by a model testing the fixes of `node recover`. If the survivor had stopped while its control group had settings that a
shard lacked, feeds reused offsets without a restore.

**Cause.** The shard raised its restore ID, and the control group then published its settings from before the loss, whose higher
version reset that ID.

**Fix.** A shard never lowers its event number offset.

**Cost.** None. By reading, the next change of settings can report a second restore, which undoes nothing.

**Test.** `AcceptedDataLossTest.settingsFromBeforeTheLossDoNotLowerTheRestoreId`.

## A restore reused the versions that `requires` checks

**Found by** a model reading the operator's tools.

**How it showed.** A buyer saw a stack of 100 at a version from after the backup. After the restore, one change gave a stack of 2 the same
version, and `requires` accepted it.

**Cause.** Versions continued from the backup.

**Fix.** An object that is loaded after a restore or `node recover` continues above the event number offset. Its log and an export record the
skipped range until the content next changes, and `requires` refuses the versions in it. Counting the restore as a change was rejected: it would refuse
every version that scripts have stored, such as those of listings.

A model testing this fix found that an edited export, or a plain file in a restored cluster, still got the first undone version.
`import` now numbers those above the cluster's offset, and `export` does the same for the holders that it settles.

**Cost.** A new log section in format 4. Versions in a restored world are near 2e15, which is a safe integer but needs 64 bits.

**Limit.** An import keeps the versions, so those of a world that ran on after its export are reused, as [its event numbers](import-and-export.md#export-and-import-set-a-restored-worlds-event-numbers-back) are.

Without its runtime file, an export starts at version 1 in a cluster that was never restored.

**Tests.** `RestoredVersionTest` and `ImportSessionTest`.

## A slow first start advised `--accept-data-loss`

**Found by** a model testing node faults, once, on a loaded machine.

**How it showed.** A healthy new cluster logged that most replicas had lost their data.

**Cause.** A replica explains its wait every 10 s until JRaft runs, also after its recovery gate has opened. The explanation took
"no report is missing" to mean that the reports were empty.

**Fix.** An open gate gives no explanation. It costs nothing.

**Test.** `RecoveryGateTest.advisesNothingOnceOpen`.
