# What the code assumes of its libraries

Version: 0.1.0.

[Two earlier readings](code-reading.md) ran nothing, and used RocksDB and Netty sources of unknown versions. For this one,
a model that wrote none of the product read the versions in `pom.xml`: the source jars of SOFAJRaft 1.4.1 and GraalJS
25.0.3, and the Git tags of RocksDB 11.8.1 and Netty 4.2.21.Final. Most refuted assumptions concern what a library does
*after* an error. The first reading had marked the first row below as confirmed, from the main path alone.

## Refuted

"Reproduced" means that a test or probe showed the defect before the fix.

| Library | Assumption | What the source does | Effect | Fix and test |
|---|---|---|---|---|
| SOFAJRaft | No append is acknowledged after a write error | `checkAndResolveConflict` removes entries that are already in memory. `StableClosureEventHandler.onEvent` answers the empty request with OK, without reading `hasError` | A follower whose write stalled and then failed acknowledged the resent entry, so a commit could rest on one disk. Reproduced | `RaftEndpoint` answers with an error once the log has failed. `RecoveredVoterTest` |
| | Waiting for the log always ends | After a failed write, `AppendBatcher.flush` returns null, `onEvent` throws, and `getLastLogId(true)` waits forever | An election at that moment takes one of the shared timer threads, of which there is one per core. With all taken, no group of the node campaigns. Derived, not reproduced | Timeouts run on a growing pool. The thread still leaks. `NodeResourcesTest` |
| | Verifying the working database verifies the snapshot that peers copy | `LocalSnapshotCopier` copies every file unchecked, and the working database shares only the table files that are still live | The leader resent a damaged snapshot until its next one, and the peer moved each copy to `corrupt/`. Reproduced: no recovery in 30 s | `ReplicaFiles.verifySnapshot`. `DiskFaultTest` |
| | A copied file was written completely | `CopySession.onFinished` ignores an error from the last flush and sync | A short file is published | None needed: every received snapshot is verified before use. A failed sync alone would show at a later start |
| | A term is stored before it is used | `stepDown` only logs a failed write | | None needed: `VoteStorage` stops the replica, and the recovery gate takes the term from the peers |
| Netty | A failed write ends the stream | `AbstractUnsafe.write` fails one promise, and `safeSetFailure` ignores a void one altogether | `FramedConnection` delivered the frame after a refused one, with valid checksums. Reproduced with an injected failure | Each write has a promise that closes the channel. `FramedConnectionTest` |
| | Pausing reads is the only limit on pipelining | `HttpServerCodec` throws at 128 unanswered requests | The connection closed without a response. Derived; the old test sent 100 | The limit is lifted. `HttpApiTest` sends 1,000 |
| GraalJS | Freezing what a module's scope reaches freezes all shared data | `JSModuleRecord.getImportMeta` creates an object on first use | `import.meta.n = 1` was visible to other objects, and was neither saved nor undone. Reproduced | It is frozen. `BadScriptTest` |
| | A frozen regular expression is constant | `JSRegExpCompileNode` replaces the pattern before it writes `lastIndex` | The same leak. Reproduced | `compile` is removed. `BadScriptTest` |
| | Only a deletion removes a forwarding property | Observed, not traced in the source: redefining a key replaces the property | `Object.defineProperty` on an existing key of state saved the value, but moved the key to the end | Fixed in `RecordView.flush`; `LanguageTest` compares 8,000 sequences of key operations with a plain object |

## Confirmed

| Library | Assumption | Source |
|---|---|---|
| SOFAJRaft | A vote is stored before it is granted or requested | `handleRequestVoteRequest`, `electSelf` |
| | A follower acknowledges nothing if its term changed during the write | `FollowerStableClosure` |
| | Two followers can commit an entry that the leader has not synced | `BallotBox.commitAt` |
| | A commit index of 0 in a request is ignored, so followers can apply in batches | `BallotBox.setLastCommittedIndex` |
| | A leader goes back when a follower's log has become shorter | `Replicator.onAppendEntriesReturned` |
| | A request's buffer is recycled only after its response | `Replicator.sendEntries` |
| | A proposal is dropped only for a full queue, another term or a transfer | `NodeImpl.apply`, `executeApplyingTasks` |
| | A read index needs a fresh heartbeat majority and a commit in the term | `readLeader` |
| | Entries, snapshots and leadership changes reach the state machine in one order | `FSMCallerImpl.runApplyTask` |
| | A snapshot is renamed and its parent directory synced before the log is cut, and only up to the previous snapshot | `LocalSnapshotStorage.close`, `onSnapshotSaveDone`, `LogManagerImpl.setSnapshot` |
| RocksDB | Flushes and compactions sync their output | `BuildTable`, `CompactionOutputs::WriterSyncClose` |
| | A checkpoint suspends file deletion and syncs its directory, and its errors reach Java | `checkpoint_impl.cc`, `rocksjni/checkpoint.cc` |
| | A working copy never modifies a table file that it shares with a snapshot | `MaybeUpdateNextFileNumber` skips every number on disk. `DeleteScheduler::DeleteFile` only unlinks unless a rate is set |
| | `verifyChecksum` reads the metadata, index and data blocks of all live tables, and reads check checksums by default. It does not cover the manifest | `VerifyChecksumInternal`, `BlockBasedTable::VerifyChecksum`, `options.h` |
| | A damaged footer is reported as corruption, not as an unsupported format | `Footer::DecodeFrom`; the `snapshot` [fuzz target](fuzzing.md) |
| | A view sees the last published write and no later one | `GetSnapshotImpl` |
| | Range deletions and iterator bounds exclude their end. The bound's memory stays referenced, and `status()` throws | `db.h`, `options.h`, `ReadOptions.java`, `rocksjni/iterator.cc` |
| Netty | A socket error closes the channel or its output | `handleWriteError` |
| | A failure to encrypt is fatal to the connection | `SslHandler.flush` |
| | A channel moves to another loop only after the current read, and its handlers follow | `AbstractUnsafe.deregister`, `register` |
| | A task that resubmits itself starves the sockets for up to 1 s; a scheduled one does not | `SingleThreadIoEventLoop.run`, `runAllTasks` |
| | `100 Continue` does not consume a pipelined request's method | `HttpServerCodec.isContentAlwaysEmpty` |
| GraalJS | Loops and returns poll for a stop request, which may throw | `DefaultLoopNode`, `DefaultCallTarget`, `ThreadLocalAction` |

GraalJS has many fast paths for arrays and properties, so those were probed instead of read. Fifty operations, such as
`sort` with a comparator that truncates the array, inherited setters and async generators, ran on state, on a plain value
and on frozen module data. None lost a write or changed frozen data. The only difference without an error was key order.
The result was the same after scripts began to be compiled to bytecode.

## Not read

RocksDB's manifest recovery and compaction of range deletions; Netty's native epoll code and WebSocket decoder; the
interruption of GraalJS's regular expressions, which `BadScriptTest` covers; and what the bytecode compiler assumes of GraalJS.
