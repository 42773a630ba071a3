# Reading the code against the promises and the libraries

A model that wrote none of the product read the shard, router, transport, replication, log, storage, executor, exchange,
gateway forwarding and script-step code before the first cluster ran.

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
| | An append is acknowledged only after the log storage has returned, and never after an error | Source: `AppendBatcher.flush` |
| | A task with another expected term is refused. A full disk queue drops a task and accepts later ones, so the caller must bound its proposals | Source: `executeApplyingTasks` |
| | A read index needs a heartbeat majority and a commit in the current term | Source: `readLeader` |
| RocksDB | A flush and a checkpoint give synced files; nothing else is relied on after a restart | Only the calling code. The C++ source was not read. The power-loss run and the disk faults exercise it |
| Netty | Writes on a channel keep their order; a failure closes it | Only the calling code. Every frame has a checksum |
| GraalJS | Promise jobs of a failed step can be discarded; a running step can be interrupted | Only the calling code, which uses internal classes and one private field. The script module's tests exercise both |
