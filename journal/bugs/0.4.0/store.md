# Bugs found for 0.4.0: store

## A broadcast and an election ended each leader in turn

**Found by** a model testing the store.

**How it showed.** With 256 MiB heaps, 1 MB sent to 900 objects, and an election, each new leader exited with `OutOfMemoryError`.

**Cause.** A new leader refills every executor's window of 48 MiB at once. The shared content was copied for each receiver and encoded,
however little the sockets took. `LogServer` did the same with a whole object log.

**Fix.** Each sender has a `SendWindow`, which counts its unsent bytes against the node's `OutputBudget`. Deliveries wait as references while
the window or the budget is full, and logs are read one frame at a time. Three rules keep a peer that does not read from stopping others:
a link always gets 64 KiB, its deliveries get at most a sixteenth of what is free, and the upper half of the budget is granted in order of
arrival. A message of any size passes while the budget is not used up, so none waits for ever.

The first version let each link's events take a third of the budget. A model testing the store pointed out that one paused worker, with a link
to each of four shards, can then hold all of it. Now they get only the lower half (`LinkWriterTest.stalledSubscribersLeaveRoomForOtherLinks`).

**Cost.** A link with over 64 KiB unsent is polled every millisecond. Large messages can wait for up to 8 s, until silent connections are
closed, if those hold the whole budget. The effect on speed was not measured.

**Tests.** `OutputBudgetTest.broadcastIsEncodedAsTheConnectionDrains` and `largeLogIsReadAsTheConnectionDrains`.

## A restarted store node exhausted its direct memory

**Found by** a model testing the store's fixes.

**How it showed.** A node with six shards and a heap of 512 MiB missed 300 turns of 3 MiB. It exited during or after its catch-up.

**Cause.** Unsaved changes had a budget of a third of the direct memory. They can reach twice their budget, and the page pool adds a
quarter as a reserve. A catch-up drives all shards there at once, which left 17% for sockets, events and the entries already queued.

**Fix.** The budget is a sixth.

**Cost.** Checkpoints that memory triggers are twice as frequent. That was not timed.

**Test.** `UnsavedBudgetTest`.

## A wrong clock still counted while another store node was down

Found by a model testing the fix of [one slow clock](store.md#one-slow-clock-set-the-worlds-time). A host with a store node and a worker was an hour
ahead, and the worker restarted while another store node was down. Its timers fired an hour early, which 0.3.0 did not do. With a
slow clock instead, `ticks resume` was dated before its pause, so the paused ticks ran.

**Cause.** Two clocks that disagree cannot tell which is right.

**Fix.** A node keeps each peer's last reading and advances it with its monotonic clock, so a stopped node still has its vote.

**Cost.** None. If the leader has not heard from the stopped node since its own start, only the interval is known, and both cases
remain possible. That needs five replicas, because with three a restarted node waits for both peers.

**Test.** `PeerTransportTest.extrapolatesClockOfDisconnectedPeer`.

## After the store's clocks were set back, all new call IDs were expired

**Found by** a model reading the documents, which stated it.

**How it showed.** In the simulator, all store clocks were a day ahead for 30 s. Afterwards every UUIDv7 got `call_id_expired`, which would
have lasted a day. Players can use no other IDs.

**Cause.** One watermark, which never fell, separated the forgotten IDs from the new ones.

**Fix.** A shard keeps the periods in which the timestamps of its consumed IDs lie. When the majority's time is below the watermark, the
leader logs a lower one, with the periods that may have been deleted. Those stay expired. The entry lists them because replicas that were
upgraded from different checkpoints know different supersets. At first every import marked all earlier time as used, so a model testing
this fix kept the outage with one plain line, and then with an export. A runtime file now lists the periods that its shards may have deleted, and
every importing shard keeps those expired. An imported ID that is too old to store marks its own time as used.

A model testing that change imported a 0.3.0 world whose clock had been a day ahead, and the healthy target refused every new ID, also for
its own objects. `import` now refuses, before it writes, an export with a period that has not ended. With `--skip-runtime-check` it omits the
unexpired part. Applying periods only to imported objects was rejected: a shard does not know where an absent or destroyed object came from.

**Cost.** A search of the periods per call, which was not timed. Until real time reaches the wrong reading, every new ID costs a read of storage.
An ID that was refused as expired, and never ran, can run after the correction if it is dated later than that.

**Limit.** If the world served calls on the wrong clocks for over 11 minutes, it has deleted IDs of that period. No store can tell a new ID
of that period from a deleted one, so both are refused. An export of 0.3.0 or earlier does not list its periods, so the outage remains if one was imported on the wrong clocks.
Neither does the stored data of those versions, so it also remains after an upgrade, until the world is exported and imported with that option.

**Tests.** `CorrectedClockTest`, `ImportSessionTest` and `CallTableTest.consumesNoIdTwiceWhileTheWatermarkMovesBothWays`.
`CallTableTest.acceptsNewIdAfterAnUpgradeFromClocksThatWereAhead` is expected to fail.

## A damaged manifest kept a replica down

Found by a model testing nodes with damaged files. After one flipped bit near the end of a snapshot's `MANIFEST`, the node used a
core in `RocksDB.openReadOnly`, logged nothing and never became ready.

**Cause.** RocksDB accepts some damage in the last record as an interrupted write. Why it then loops was not established.

**Fix.** `ManifestChecksums` verifies every record before either kind of open, so also for received, restored and earlier
releases' snapshots. A stored checksum of the file would not have covered the last of these.

**Cost.** Each open reads the manifest once more.

**Test.** `ReplicaFilesTest.reportsAnyDamagedByteOfManifestAsCorruption`. Without the fix it shows a damaged manifest that opens;
the loop itself was seen only on a real node.

## Debug logging blocked every snapshot transfer

Found by a model testing the operator's tools. With `LEASEHOLD_LIBRARY_LOG_LEVEL=debug`, a new cluster of three never became
ready.

**Cause.** `RaftEndpoint` gave SOFAJRaft a null request context, which a debug message dereferences.

**Fix.** Every request has a context.

**Cost.** None.

**Test.** `SnapshotTransferTest.copiesSnapshotWithDebugLogging`.

## A thread leaked when an election met a failed write

Found by a model reading SOFAJRaft. A vote that waits for the log behind a write that then fails never returns. The test
reproduced it with a real node and a segment that fails with ENOSPC.

**Cause.** After a failed write, SOFAJRaft's log manager throws before it completes the request for the last log ID.

**Fix.** All such waits are steps of `Elections`. `Replica.close` interrupts the running step once the node has shut down.

**Cost.** None.

**Test.** `RecoveredVoterTest.releasesThreadOfVoteThatWaitsForFailedWrite`. `SegmentFault.failWrites` hung if it ran before the
append had reached its pipe, which failed a neighboring test once under load; it now opens the pipe without blocking.

## A failover needed the control group

**Found by** a model testing the core. While the control group had no majority, an object with a handler of an earlier release did not
answer on its new worker, although its shard had a majority.

**Cause.** That worker lacked the release, and only the control group's leader served releases.

**Fix.** Releases are immutable, so after two missed heartbeats a worker asks every store node. A replica answers only if it has the
worker's restore ID, because a data loss can give a number to other scripts. Copying each release into every shard was rejected on paper: it
changes the stored format, and would not cover earlier releases.

That failed while every replica was down. So heartbeats now list a worker's loaded releases, their answers list those of all workers, and each
worker fetches and keeps the sources of those.

**Cost.** Every worker holds the sources of each release in use. A worker that has lost the control group within a heartbeat of its start may lack one,
and then needs a replica.

**Tests.** `ControlGroupTest.workerReadsEarlierReleaseWhileTheGroupHasNoMajority` and `workerHasTheReleasesOfOtherWorkersWhileEveryReplicaIsDown`.

## Backlogs could fill the followers' disks

**Found by** a model reading [the journal](../../decisions/store/flat-spill.md). It was not reproduced on real disks.

**How it would show.** With followers that have less free space than the leader, backlogs and feeds grow until a majority's disks are full,
and the shard stops.

**Cause.** The limits on stored messages and on unacknowledged feed entries used only the leader's disk.

**Fix.** Each status message between store nodes has the sender's free space. A leader uses its own, or that of the last running replica
that a majority needs, whichever is less. The least of all replicas was rejected, because one full disk would then refuse calls.

**Cost.** One added field. A minority of replicas can still run full, and stop until they have space.

**Test.** `DiskFaultTest.leaderLimitsItsShardToTheFreeSpaceOfAMajority`, with replaced measurements, and `DiskStatusTest`.

## A full message storage refused repairs and acknowledgements

**Found by** a model reading the code, and then shown in the simulator.

**How it showed.** While a shard's stored messages exceeded their limit, `object edit`, the cancellation of a handler and a feed consumer's
calls got `overloaded`. Service responses and the renewal of sessions take the same path.

**Cause.** The shard took every write for the start of a chain.

**Fix.** The gateway marks operators' repairs and the calls of runtime objects, other than a new connection, and the shard admits those.

**Cost.** One byte per call between a gateway and a shard. Handlers that service responses resume can add messages, as after any response.

**Test.** `BacklogTest.fullMessageStorageAdmitsWritesThatBeginNoChain`.

## A store node read all the input that arrived

**Found by** a model reading the code.

**How it showed.** Each executor may have 8 MiB uncommitted per shard, and each channel 16 MiB. A node read all of it, however many
senders there were, and holds several copies until the commit.

**Cause.** Flow control counted frames and the sequencer's delay, not bytes.

**Fix.** `InputBudget` counts a frame from its header, through the inbox and the wait of a resent batch, to its commit or the end of the term.
At the limit a connection stops reading and decompressing. To the protocol that is a slow network, so no order changes; credit for
each sender would have needed new rules for resent batches. Frames that a consistent cut holds do not count, since the request that ends the cut must be read.
The channels' windows bound them, and now follow the heap, as the retained events do.

**Cost.** Six atomic updates per batch, which were not timed. A shard that cannot commit can delay the node's other shards until its leader steps down.

**Open.** The leader's copies for a follower that stops answering are not counted: up to nine requests, for about 10 s.

**Tests.** `NettyNetworkTest.readsFramesOnlyAsTheInputBudgetIsReleased` and `OutputBudgetTest.batchCountsAsInputUntilItCommitsOrTheTermEnds`.

## Reading a large object log ended the shard's leader

**Found by** a model testing the operator's tools.

**How it showed.** With an object of 90 MiB whose log had 165 MiB, `audit` and `deploy --dry-run` ended two of three store nodes. With
150 MiB, `audit` failed with "closed".

**Cause.** One response held the whole log. Above the frame limit the transport threw, which was fatal. Below it, the worker's response
could exceed its gateway thread's buffer budget, which closes the connection.

**Fix.** `ImageReader` returns a log in pages of about 4 MiB, and keeps the version of the first page until the last is read. Continuing by
offset alone was rejected, because a live object can be compacted between two pages. A response above the frame limit becomes a
failure. One segment can still be as large as a state, also in a backup, so responses to admin requests do not count against the
gateway's budget.

**Cost.** One more request per 4 MiB of a log. An election during such a read fails the check of `deploy` with `unavailable`.

**Test.** `OutputBudgetTest.largeLogIsReadInPagesOfOneVersion`.

## A checkpoint had all outboxes in one value

**Found by** a model reading [the journal](../../decisions/store/flat-spill.md).

**How it showed.** In a unit test, an outbox of 12 MB made the shard's metadata as large. With a large heap it can reach 256 MiB,
which a node with a small heap loads whole, and which a backup cannot send in one frame. It was not run at that size.

**Cause.** A checkpoint wrote every chunk in memory into the metadata.

**Fix.** Above 8 MiB, a checkpoint gives each chunk the key of a spilled one, and counts it as stored. The running replica keeps its copy
in memory, and deletes the key when the chunk is trimmed. The format is unchanged.

**Cost.** Such a checkpoint copies the new chunks on the sequencer. After a restart the outbox counts as congested until they have drained.

**Earlier formats.** Format 2 has all messages in one value. If that exceeds half of their memory limit, a starting node moves them to disk, decoding one batch
at a time. The encoded value must still fit into the heap once, because RocksDB's Java API returns it whole. So must the outboxes of 0.3.0 and earlier, which are also decoded.

**Tests.** `OutboxTest.checkpointKeepsALargeOutboxOutOfTheMetadata`. `SmallHeapTest` covers the conversions at a node's start.

## One turn of 90 MiB ended the shard's leader

**Found by** a model reading the code, and then shown on three store nodes with heaps of 512 MiB. A single node ended under repeated turns of 94 MiB.

**Cause.** A leader holds three copies of an entry, and two more for each follower. One of those is inside JRaft, so even without the
avoidable ones, five replicas or a smaller heap would not fit.

**Fix.** The leader tells each executor the largest turn whose copies fit into three quarters of the smallest heap among the replicas. A larger
turn is undone, and fails with a message that names the limit. The [input budget](store.md#a-store-node-read-all-the-input-that-arrived) admits one such turn at a time.
A model testing this fix ended nodes with `object edit` and `import`, which now have the same limit. An import writes a large object [in parts](import-and-export.md#import-refused-some-objects-that-were-within-the-limits).
Models reading the fix found that an edit was measured as JSON, which can be shorter than its stored form, and that a deployment checked migrations without the limit. Both now use it.

**Cost.** With heaps of 512 MiB, a turn may have 55 MiB, even if it compresses well and used to fit. 1 GiB allows the whole state.
Three such nodes survived three rounds of four concurrent turns of 52 MiB, and a restart.

**Open.** A follower can receive such turns from the leaders of several shards at once. 

**Test.** `OutputBudgetTest.turnFailsIfTheHeapsOfTheStoreCannotTakeIt`, and its counterparts for an edit and an import; `ScriptObjectCopiesTest`.

## One slow clock set the world's time

Found by a model testing the store. With one store node stopped and another an hour behind, `Date.now()` went back an hour, and a
timer of 30 minutes fired when the stopped node returned.

**Cause.** The leader counted an unknown clock as 0. That gives a safe lower bound for the expiry of call IDs, but workers took it
for the time.

**Fix.** `StoreTime` is the interval in which the median lies for any value of the unknown clocks. A worker keeps its time,
corrected or not, while that is inside the interval.

**Cost.** `Renewed` has one more field.

**Test.** `ClusterClockTest.keepsItsTimeWhileTheRemainingStoreClocksDisagree`, its neighbor, and `StoreTimeTest`.

## A lagging replica refused every pre-vote of a newer voter

**Found by** a model reading JRaft, in search of the cause of a group that once stayed without a leader after `node recover`.

**How it showed.** With scripted peers, a replica without a leader refused a candidate with a longer log. JRaft adds a voter that is up to
1,000 entries behind. If an election needs that voter, and its log does not list the only possible winner yet, the group never gets a leader.

**Cause.** JRaft grants a pre-vote only to the voters of the local log. Its real vote has no such rule, and neither has Raft.

**Fix.** A pre-vote depends on the term, the log and the absence of a leader. A removed voter is still refused, for its shorter log. It costs nothing.

**Test.** `RecoveredVoterTest.grantsPreVoteToVoterThatItsLogDoesNotListYet`.

**Not explained.** In the observed run the survivor had been a voter from the start, so this was probably not its cause. It had just added a
second voter on a machine where a start took 30 s, before [slow elections](store.md#elections-that-never-ended-on-slow-disks) were corrected.

## A shard discarded its events for settings that it refused

**Found by** a model testing recent fixes, by reading.

**Symptom.** After a recovery, the control group can send outdated settings with a higher event number offset, every 100 ms. Each request discarded the
shard's retained events and woke its objects with sessions.

**Cause.** The offset was compared before the version.

**Fix.** The version is compared first.

**Cost.** None.

**Test.** `CommandApplierTest.keepsEventsWhenItRefusesOutdatedSettings`.

## `node remove` waited for a node with a full disk

**Found by** a model reading the code, and then shown on five store nodes in one JVM.

**How it showed.** The placement's next choice could not write its replica. The removal timed out, although another node had room.

**Cause.** A removal chose new voters among all running nodes.

**Fix.** It prefers nodes that have a current replica or at least a tenth of their disk free. If those are too few, it chooses as before.

**Cost.** The replica moves a second time once the preferred node can take it.

**Test.** `StoreNodeTest.removalDoesNotWaitForANewVoterWithAFullDisk`.

## `node remove` waited for another node that was down

Found by a model testing changes of membership. With five nodes and three replicas, one holder was down. The removal of another
was accepted and never finished.

**Cause.** The placement included the node that was down, and a voter is removed only when all targets are current.

**Fix.** While a group has a removed voter, its targets are chosen among the running nodes. The ordinary placement applies again
afterwards.

**Cost.** A replica may be copied to a substitute, and back when the other node returns.

**Test.** `StoreNodeTest.removesNodeWhileAnotherVoterIsDown`.

## Retries with large saved replies ended store nodes

**Found by** a model testing node faults.

**How it showed.** One player resent 150 calls with 4 MB results, or one call ID 190 times with other arguments. Store nodes with
512 MiB heaps exited with `OutOfMemoryError`.

**Cause.** Each request kept its whole saved row from the read-ahead, and each reply was copied and queued. Congestion was checked once per
batch, before any of that. Answers to a gateway that did not read, and replayed events, had no bound either.

**Fix.**

- A lookup needs only a `CallSummary`: the digest and the reply's length. The reply is loaded when it is sent.
- Every response and event counts against the node's `OutputBudget` from the moment that the sequencer queues it. A reply that does not fit
  becomes the verdict `REPLY_DISCARDED`. `OVERLOADED` would be wrong, because it says that the attempt was not executed. The gateway reports
  `outcome_unknown` for a call and `overloaded` for a query. A replay of events waits instead.
- Answers that wait for a commit have a limit, and the limits on waiting arguments follow the heap.
- An exception on a thread that serves clients closes that connection. It used to end the process.

**Cost.** A burst of large results can need another retry. A saved reply above 2 KiB is read from storage twice, once on the sequencer.
Below 1 GiB of heap per shard, fewer arguments can wait. Each response updates two atomic counters; the effect on speed was not measured.

**Tests.** `OutputBudgetTest.burstOfRetriesLoadsOnlyTheRepliesThatFit`, `LinkWriterTest` and `NodeResourcesTest`.

## After an upgrade from 0.1.0, new sends could overtake old ones

**Found by** a model reading the code.

**How it showed.** In the simulator, a worker registered while part of a backlog of 40 MB had not reached its receiver's queue.

**Cause.** Format 1 passed messages within a shard through an outbox. The new leader drains it 16 MiB at a time, and new messages bypass it.

**Fix.** No executor registers until that outbox is empty. It drains even while the shard refuses the messages of others.

**Cost.** The first start after such an upgrade serves no call until the backlog is copied.

**Test.** `Format1BacklogTest`.

## Elections that never ended on slow disks

Found by a model testing the store. With syncs of 1.5 s on all three nodes, no leader served for the 75 s after a pause of the
leader.

**Cause.** `ReplayHandover` took a leader that waited for its first commit for one that was still replaying, and handed over after
1 s; so did each successor. `Elections` also abandoned a candidacy after a constant 4 s, while a vote takes up to three syncs.

**Fix.** A leader hands over only if it has committed entries left to apply. A candidacy's timeout starts at four times the
candidate's own sync and doubles after each failure.

**Cost.** On slow disks a split vote takes longer to repeat. A request between store nodes still times out after 10 s, so a voter
must finish its syncs within that.

**Test.** `RecoveredVoterTest.winsAndKeepsLeadershipWithVotersThatSyncSlowly`.

## One chunk of a snapshot had no size limit

**Found by** a model reading the code.

**How it showed.** In the simulator, an object with 6 MiB of keys wrote them in one record. A state may have 96 Mi characters of up to three
bytes each, so such a record can exceed the frame limit of 160 MiB, which fails the executor. It was not run at that size.

**Cause.** `SnapshotWriter` ended a chunk only between two values, and the keys of an object are part of its header.

**Fix.** A chunk ends at most 1 MiB after its requested size, at any byte. Readers already concatenate the chunks.

**Cost.** None in the format. Such a snapshot takes more records.

**Test.** `OutputBudgetTest.snapshotSplitsTheKeysOfOneObjectOverSeveralRecords`.

## Sending a snapshot allocated 500 times its size

Found by a model testing the rebuild of a node. Sending 25 MB made the leader collect 18 GiB.

**Cause.** SOFAJRaft grows a chunk's buffer by 1 KiB at a time, and chunks have 1 MiB.

**Fix.** `bin/node.options` sets `jraft.byte_buf.size` to the size of a chunk. In 1.4.1 only the file service allocates a buffer
of that default size.

**Cost.** A small file also allocates 1 MiB.

**Test.** `SnapshotTransferTest.readsChunkWithAllocationNearItsSize`, which measured 537,476,224 bytes without the setting.

## Leadership did not move while a new voter caught up

**Found by** a model reading [the journal](../../decisions/store/leadership-and-reachability.md).

**How it showed.** With a voter that never counts as caught up, a leader ignored every request to hand over. Calls wait for that long if
workers cannot reach the leader. A drain and a slow disk moved nothing either.

**Cause.** JRaft refuses a transfer during a change of the voters, which includes copying the replica. The node therefore did not try.

**Fix.** When JRaft refuses, the leader itself asks the successor to start an election, after its proposals have committed. It leads again
if its term still lasts after 1 s. A move for balance alone still waits.

**Cost.** The new leader starts the copy again.

**Test.** `LeadershipTransferTest`.

## `node remove` lowered the turn limit until the next election

**Found by** a model testing the operator's commands.

**How it showed.** On store heaps of 512 MiB, a turn of 49 MiB ran before the removal of the shard's leader, and failed afterwards.

**Cause.** Executors learned the limit only when they attached. The new leader had computed it while the group had a fourth replica.
Conversely, a replica with a smaller heap that joined later did not lower it.

**Fix.** The leader computes the limit periodically, and sends each executor a change. A review found that this raised the limit whenever the replica with
the smallest heap was stopped, so [a stopped voter counts too](../0.5.0/after-0.4.0.md#a-new-leaders-turn-limit-ignored-a-stopped-replica).

**Cost.** One more message type. The limit is still lower while a group has the extra replica.

**Test.** `OutputBudgetTest.turnLimitFollowsTheReplicasWithoutAnElection`.
