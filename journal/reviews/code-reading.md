# Reading the code against the promises and the libraries

Version: 0.1.0.

A model that wrote none of the product read the shard, router, transport, replication, log, storage, executor, exchange,
gateway forwarding and script-step code before the first cluster ran. A [third reading](library-assumptions.md) used the
exact library versions, and supersedes the library rows here.

## Findings

| Defect | Cause | Result |
|---|---|---|
| Dead letters were lost | `CommandApplier` ignored the record's field, so `DeadLetterTable.put` had no caller | Fixed |
| A leadership transfer would leave a group without a serving leader for good | The transfer waited for the closure of a barrier task. In JRaft 1.4.1, `FSMCallerImpl.doCommitted` runs the closures of other entry types, but leaves those of data entries to the state machine | Fixed |
| No replica could be elected until a restart | The minimum log position from the recovery gate was fixed, although the uncommitted tail that set it could then be lost | Fixed: recovery repeats while there is no leader |
| Three bad calls to one object failed that method for all objects of the executor for 10 s, with a final error | The circuit breaker counted per function | Fixed: it counts per object first |
| A worker that could send but not receive kept its objects for about 10 s without running them | It went on renewing until the transport's timeout | Open; it costs time only. The 10 s are derived, not measured. Pausing unanswered renewals would fix it, but could expire healthy workers during a store stall |
| A send could overtake an unawaited `create` with a holder | The creation first needs a reservation round | Documented in `docs/execution.md` |
| Suspected: a stale read during a membership change | `NodeImpl.readLeader` counts a majority of the new voters only, not of both configurations | Not reachable: voters change one at a time, so those majorities intersect |

The reading missed a lost item in the exchange protocol, when two initiators' settlements reach one holder in the wrong
order. `ExchangeInterleavingTest` found it minutes later. It also missed a call that a deposed leader delivers under the old release, which the simulator found, and that JRaft throws unchecked exceptions for damaged snapshot metadata, which `chaos` found.

## Assumptions about libraries

| Library | Assumption | Checked against |
|---|---|---|
| SOFAJRaft | Term and vote are stored before a vote request or a grant is sent | Source: `electSelf`, `handleRequestVoteRequest` |
| | An append is acknowledged only after the log storage has returned, and never after an error | Source: `AppendBatcher.flush`. **Wrong** for a resent entry, as the third reading found |
| | A task with another expected term is refused. A full disk queue drops a task and accepts later ones, so the caller must bound its proposals | Source: `executeApplyingTasks` |
| | A read index needs a heartbeat majority and a commit in the current term | Source: `readLeader` |
| RocksDB | A flush syncs its table file | Source: `BuildTable` |
| | A checkpoint links the table files, syncs what it copies or creates, and syncs its directory. File deletion is disabled meanwhile | Source: `CreateCheckpointImpl`, `CopyFile`, `CreateFile`. `Snapshots.saveSnapshot` moves the files and syncs their new directory itself |
| | A truncated manifest does not restore an older state unnoticed | RocksDB is not relied on: `log::Reader::ReadRecord` can accept a truncated tail. `Snapshots.verifyMetadata` compares the last key written with the snapshot's metadata |
| Netty | Nothing is sent after a failed socket write | Source: `AbstractChannel.handleWriteError` closes the channel or its output |
| | Any other failed write closes the channel | **False**: an encoder's or allocator's error fails only that write's promise (`AbstractUnsafe.write`, `notifyOutboundHandlerException`). See the second reading |
| GraalJS | The job queue is newest first, so clearing it discards a failed step's jobs | Source: `JSAgent`, `PromiseReactionJobNode` |
| | A script cannot catch `StoppedError`, and runs no `finally` block for it | Source: `TryCatchNode`, `TryFinallyNode`. Both do handle `StackOverflowError`, which `Transaction.reserveStack` allows for |
| | The replacement nodes for async bodies and array destructuring treat exceptions and the iterator's end as the originals do | Source: `AsyncFunctionBodyNode`, `IteratorGetNextValueNode` |
| | A private field is a property with a `HiddenKey` | Source: `NewPrivateNameNode`, `PrivateFieldAddNode` |

## Second reading

Another model that wrote none of the product made the RocksDB, Netty and GraalJS rows above. It ran nothing, so no finding
below was reproduced. It found no way to lose stored data.

| Defect | Cause | Result |
|---|---|---|
| A WebSocket subscriber can miss an event without a `gap` when direct memory is exhausted | Netty's frame encoder allocates a buffer. If that fails, only the write's future reports it, and `WebSocketConnection.sendFrame` ignores the future. Later frames are sent, and neither client checks that event IDs are consecutive | Open. Closing the connection after a failed write in `ClientConnection.write` would fix it |
| Suspected: `FramedConnection` can send frames after one that Netty refused | The void promise reaches `exceptionCaught`, but `close` only schedules the closing, and `writeQueuedFrames` continues. The omitted frames are whole, so checksums pass | Reproduced and fixed in the third reading |
| `Map.prototype.set.call(map, key, value)` changes a module-level map. The change is neither saved nor undone, and other objects see it | `SharedData.disableMutators` shadows the methods on the instance only, and `JSMapSetNode` does not check for freezing. Sets and dates are protected in the same way | Open. `map.set(key, value)` is refused, so a mistake is unlikely to cause it |

### The benchmark's wait for respawns

`WorldBenchmark` now waits 11 s before its final snapshot. No assertion changed, and the tick bounds are fixed before the
wait. One case is no longer covered: every orc is alive in the snapshot, and its `enter` overwrites the room's entry, so a
lost `leave` of a dying orc is invisible. Before, that was visible only for orcs still dead at the snapshot. A lost respawn
timer passes, as it did before. Requiring positive `health` of every orc would now detect it.

### Not checked

| Library | Source that was read | Not read |
|---|---|---|
| RocksDB 11.8.1 | Upstream files at several commits, some old; none confirmed to be this release | The JNI layer, syncing of compaction output, manifest recovery, range deletions, snapshot isolation, iterator bounds and what `verifyChecksum` covers |
| Netty 4.2.21 | An old upstream frame encoder, and excerpts of third-party copies of unknown versions, some decompiled | `SslHandler`, the epoll transport, write order in the outbound buffer, and moving a channel between loops in `PreambleHandler` |
| GraalJS 25.0.3 | This release's sources | Safepoints, interruption of regular expressions, async generators, shape caches and context options. Of the calling code: `ArrayView`, `RecordView`, `ViewFactory`, `ViewTable`, `ModuleLoader` and the `ctx` functions. Whether `reserveStack` reserves enough was not measured |

The ignored WebSocket write and the prototype mutators were fixed afterwards. The second has a test; the first has none.
