# Review of caveats

Version: 0.1.0.

A model that wrote none of the product reread the warnings, limits and safety options in the README, `docs/` and the
help texts, and searched the journal and the comments for more. For each it asked whether default settings allow a wrong
result, a loss or a leak, and checked the answer in the code. Differences from JavaScript are in
[script-compiler.md](../decisions/scripts/script-compiler.md). The CPU cost of the fixes is not measured.

## Fixed

| Caveat | What could happen | Test |
|---|---|---|
| An export has no call IDs, destroyed IDs or dead letters | After a change of the shard count, a retried order ran twice, and a call created a destroyed object again. Not documented: event numbers started over, so a resuming subscriber discarded new events without a `gap` | `ImportTest`, `DataClusterTest` |
| `ctx.state` is the same for all legs of an exchange | Three items entered a container for two | `ExchangeScriptsTest` |
| Await a creation with a holder before sending to it | The send created the object without its arguments and holder | `ExchangeScriptsTest` |
| Paging starts again if the cursor's item left and the object moved | A script handled items twice, without an error | `CustodyTest` |
| A handler fails once others have logged 128 MiB | A store outage of about 90 s (estimate) failed correct handlers on the auction house | `ShardOutageTest` |
| Import phases are not checkpointed | A leader that started from a checkpoint let a call create an object ahead of its line. The phases are now in `ShardMetadata` | `ImportTest` |
| The import phase expires after 6 s | One renewal to a worker that paused meanwhile blocked the next ones for 90 s. Renewals now time out after 2 s | None |
| A message to an unknown ID leaves a header | Disk use without bound, at a rate that players choose | `ImportTest` |
| A server-sent event named `gap` looks like a real gap, and line breaks in names become spaces | Names are now percent-encoded | `HttpApiTest` |
| One future-dated call ID made every later call of its shard read RocksDB | A slowdown until that date | `CallTableTest` |
| A quarantine for worker deaths was recognized by its text | A late report could lift an operator's quarantine with that text. It is now a field | `IsolationTest` covers the unchanged behavior |

### Export and import

| Option (only the last was built) | Drawback |
|---|---|
| Lines such as `{"id", "destroyed": true}` | The interface promises an object with `state` in every line, and any use of `leasehold call` would add other lines |
| A `calls` field in the object's line | Destroyed objects have no line. Call IDs are stored by time, so the command would have to sort up to 24 million |
| Make the new cluster refuse all older UUIDv7s | Does nothing for other IDs, and refuses valid retries in a cluster that is already running |
| **A second file, which `import` finds by its name** | Whoever copies only the first file gets the old behavior. `export` names both |

The records are stored after the IDs are reserved and before the objects are written, and only for absent objects, so a
repeated import does not bring back a discarded dead letter. Three consequences were found by reading:

- A retry that was already waiting for the reserved object would have been delivered, rejected by the state machine and
  delivered again without end. The import now answers it.
- A dead letter's key is its object's version, which starts over. The import raises the version above its letters.
- The call ID of a letter's retry had the same version in it, and now has the letter's time too.

The file's size and the time to write it at full load are not measured.

### A capacity counted in state

Refusing several legs whenever the hook reads state would refuse correct trades. Running all hooks in one step would keep
the writes of a hook that throws. Instead, each earlier leg's `onGiven` or `onReceived` runs as a step that is prepared
and never committed, and these are rolled back in reverse order. An exchange with one leg at the object runs no extra script.

We guessed that the state tree needed only one change for this, to its cached root. But a later preview can change a node
that an earlier one created. An unfinished snapshot then kept a copy under that node's ID, which the rollback freed for a
node of another kind, and a correct turn failed with an internal error. Rereading found it, and `StatePropertyTest`
reproduced it at its second seed. A snapshot now ignores nodes that are newer than itself.

Looking for the whole kind found a second case. `await ctx.create(id, {}, {holder: ctx.id})` resolves in the turn that
queues `onReceived`, so a loop asked `canReceive` about the next item before that hook had run. Pending hooks are now
previewed too.

### Inventory paging

Storing page ends would make queries write. Storing a position only when a page's last item leaves fails if the failover
comes in between. So a holder stores its latest departures, no more than it has items, and one number: the highest
position that it has forgotten. If every item follows that number, starting at the oldest is exact, which covers a loop
that gives each page away. Otherwise `list` throws, where it used to repeat items.

### Returned items

An item that left and returned has two positions. Reading the cursor as the later one skipped the items in between.

| Option (only the last was built) | Drawback |
|---|---|
| A returned item gets its old position | The contract says oldest first |
| Throw whenever the item has two positions | A new listing whose page ends there fails too, each time |
| **Remember the position per listing, and throw without one** | Exact within a handler; across handlers only while the record lasts |

A handler logs the position of a full page's last item as an observation, so replay restores it (`InventoryPagingTest`).
Snapshots therefore restate the last sequence number, which used to start over in an empty inventory. Across handlers, page
ends are keyed by caller and function, and a departure keeps the item's first and last position (`CustodyTest`). A listing
can still skip if its own record is gone, and either the departure is forgotten too or another listing has recorded only the
new position. Throwing in the second case would break a job that lists in a method and continues in a timer.

### An undecodable log

A second failure of a quarantined activation discarded it without releasing the lease, so nothing consumed its inputs. It now
continues on an empty log in memory, and its records have no data and restate the stored header. Calls fail, sends become
dead letters, and reservations and creations are refused. `UnreadableLogTest` covers a log that fails at its load, and a
state tree that fails at its first read.

### The log limit during an outage

[Earlier](../decisions/scripts/script-replay.md), holding back new work was rejected because it can deadlock, and because one stuck callee would
close a busy object. Neither applies if the object holds back only while its worker lacks the lease of some shard.

The first version failed its test. When the outage ended, the held calls ran before the delayed response arrived, and
passed the limit. Releasing them later would also have delayed the callbacks that the handler waits for, so the limit is
doubled for 60 s instead. A new owner that finds the log above the limit starts that period again.

A partition between two shard leaders that the worker can both reach was not recognized at first, and `ShardOutageTest`
reproduced the failed handler. A leader that lacks a link now tells its executors every second, and a report is valid for
3 s. Every executor is registered with every shard, so this also covers a callee that waits for a third shard. Reports
expire, so elections and reattachments need no extra message. Detection takes the connection's timeout plus that second; the second 64 MiB
take about 45 s on the auction house (estimate).

### Headers of objects that never existed

When the lease of an absent object ends, its header is deleted. The shard keeps the highest deleted epoch and version, and
a new header counts on from them, so fencing and dead letter keys stay unique. A lease that expires keeps its header,
because the failure count is what finds an `init` that kills workers.

### Future-dated call IDs

| Option (only the last was built) | Drawback |
|---|---|
| Refuse IDs more than a few seconds ahead | Breaks services with a poor clock, and a few seconds are a whole checkpoint interval at full load |
| The latest stored timestamp per second | One client with a constant offset fills every second |
| **A bound from the replica's clock at each checkpoint, and fingerprints of the stored IDs above it** | Beyond 262,144 such IDs in a shard the bound rises, and calls read storage again |

## Second reading

Another model read the behavior changes of this review and of [script-review.md](script-review.md), the snapshot fix of
[style-review.md](style-review.md) and the clients' changes of [tools-review.md](tools-review.md). It did not read the
commits that split files, or the changes to the command line and the test kit.

| Change | Result |
|---|---|
| `FILE.runtime` | **Data loss:** an imported dead letter replaced one that the target had for the same absent ID and version. It now takes another version, the same one in a repeated import (`ImportTest`) |
| Deleted headers | Epochs and versions still rise: both maxima are checkpointed, and no order affects them. A replica that has evicted the ID numbers its log segments from 0 again, which no command can observe |
| Previewed hooks | No finding in state, effects or replay. A provisional removal stays in the departure table, so it can displace a real one earlier |
| Stored departures | An item that left twice kept only its later position; see [returned items](#returned-items) |
| The pause at 64 MiB, deferred messages, the call filter, the timer snapshot, the clients | No finding |

The tests for the dead letter, the partition, the undecodable log and a handler's paging failed with their fixes disabled.

Every existing test that changed after commit `1711de0` is as strict as before about the code that remains. No fault
test's seed, limit, timing or workload changed.

| Test | Change |
|---|---|
| `HttpApiTest` | Expects percent-encoded names, and checks one more. The assertions on truncated streams went with that unused feature |
| `CustodyTest`, `ExchangeAgentTest`, `TestWorld` | Use `adjustBalance` for the deleted `mint` and `burn`, with the same bounds |
| `MutationTest` | Plants the same defects in the moved code |
| `ReplayDeterminismTest` | 17,000 records of two keys, which still overflow the larger shape cache |
| `LanguageTest` | Its reference context now shares the Truffle option, which removes a defect from it |
| `ShardTarget`, `FrameTarget` | The same checks with other fixtures |
| The others | Renames, signatures and added cases |

## Inherent, or left by decision

| Caveat | Why it stays |
|---|---|
| Real worker deaths during both isolated probes quarantine a correct object | A dead worker cannot say why it died, so any finite test has false positives. The last probe lasts about two commits, at a random time. Retrying would end a worker each time for a true one, and a local cluster restarts none. The quarantine is listed, keeps state and handlers, and turns sends into dead letters |
| A cursor that crosses handlers can lose the position of an item that returned | The cursor is an item ID, a query cannot write, and a holder's memory is bounded. See [returned items](#returned-items) |
| A handler fails after 128 MiB of other traffic while no shard is down | Its callee is then quarantined, or it is itself a long job. Without a bound, the object could not be loaded |
| Exports have no move history, and versions start over | Only `history` reads the first, and no input depends on the second except `object edit` |
| Two of three disks lost or rolled back; one store node | No copy remains that could reveal it |
| A majority of clocks more than 10 minutes ahead refuses UUIDv7s | The records are deleted by then, so accepting the IDs could repeat a call |
| Ticks are not caught up after 60 s; events can become a gap | The contract says so, and both are visible to the script or subscriber |
| An open circuit breaker fails calls to healthy objects | It takes overruns on five objects, and the error names the cause. The alternative stalls every object of the executor |
| An object whose log cannot be decoded holds responses and settlements | Consuming them would lose a decided move. If it is an item, each move of it takes effect at the holders, but its promise waits. Only a defect of the runtime causes it |
| `--omit-open-work`, `--accept-data-loss`, `--allow-plaintext` | Off by default, and the default refuses instead. A call that the first one interrupts is now exported with a final error, so that its retry does not run again |
| `/metrics` and `/guest-token` need no token | Nodes listen on loopback by default. Metrics have no object data, and a guest token names a new player |

### What still grows

| Data | Why |
|---|---|
| Call IDs that are not UUIDv7s, and destroyed IDs | The contract keeps them for good. Players cannot use such call IDs |
| Dead letters | Each is the only copy of a saved send. They are discarded one at a time, which is slow after a bad release in a large world |
| A blocked SOFAJRaft thread | One per election that coincides with a failed log write. Not fixed |
| Releases; `corrupt/` | One per deployment, for `rollback`; one per damaged replica, which may be the last copy |
| Logs of a local cluster | They are not rotated. Script output is rate-limited, and systemd rotates the logs of a real deployment |

## Review for 0.3.0

A model that wrote none of these pages reread the README, the help texts and `docs/`, apart from the pages on benchmarks and contributing. It judged
each caveat from its text, and read the code only for the first table.

| Admitted fault | Fix | Test |
|---|---|---|
| A failed turn's cleanup refunds a delivery that succeeded, or an awaiting `catch` that rethrows keeps a mint | [Withheld or undone](../decisions/scripts/failed-turns.md#a-flag-that-is-undone) | `FailedTurnTest`, `CleanupTest` |
| With `mutableModules`, a replay does not compare proxies, weak collections and packages' instances | It does | `MutableModuleReplayTest` |
| `deploy` only warns if a package or a renamed `ctx.send` can name a removed method | [It refuses](../decisions/operations/rollback-scope.md#handlers-that-outlast-a-release) | `RemovedMethodsTest` |

| Caveat | Kind | Why it stays |
|---|---|---|
| A `finally` after a cancellation or a limit sees the variables of the last saved turn, so a refund there can be wrong | Semantics | The last turn is required to release locks, and the awaited call's outcome can be unknown. After a cancellation or the retained-log limit there is no dead letter |
| A change before an awaiting cleanup's `try`, or before an error that a `catch` may handle, stays although the call fails later | Semantics | Waiting saves a turn |
| A withheld change can be a refund that was due | Inherent | Two programs with the same steps need opposite results. The dead letter lists the change |
| A flag in the state is undone with its turn. A cleanup that reads it after an `await` of its own is not compared, unless local variables differ too | Semantics | Every later turn sees the saved state |
| `rollback` and `dev` do not check removed methods; code that indexes a renamed `ctx` with a computed key evades the search; queued messages are not checked | Semantics | A rollback must work in an incident. The call fails with an error to its caller or a dead letter |
| Event numbers reveal how many private events there were | Semantics | One sequence lets a client resume and detect gaps |
| A member who is removed without `revokeSubscriptions` keeps the admission for up to two days | Semantics | The runtime cannot see the membership |
| A removed provider key works until the next fetch, within a minute, or for an hour while the provider is unreachable | Inherent | Providers do not announce removals |
| A feed drops unread entries at 16 GiB or on a nearly full disk; a subscriber gets a `gap` | Inherent | Storage is finite, and each loss is reported |
| A service handler can run after `timeoutMs` | Inherent | It is another process. The late response is a dead letter |
| Keys that 0.1.0 saved wrongly and then compacted; a single node's directory replaced by an older copy; two lost disks | Inherent | No evidence remains |
| `--force`, `--skip-runtime-check`, `--omit-open-work`, `--accept-data-loss` | Opt-in | The default refuses |
