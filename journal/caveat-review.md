# Review of caveats

A model that wrote none of the product reread the warnings, limits and safety options in the README, `docs/` and the
help texts, and searched the journal and the comments for more. For each it asked whether default settings allow a wrong
result, a loss or a leak, and checked the answer in the code. Differences from JavaScript are in
[script-compiler.md](script-compiler.md). The CPU cost of the fixes is not measured.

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

### The log limit during an outage

[Earlier](script-replay.md), holding back new work was rejected because it can deadlock, and because one stuck callee would
close a busy object. Neither applies if the object holds back only while its worker lacks the lease of some shard.

The first version failed its test. When the outage ended, the held calls ran before the delayed response arrived, and
passed the limit. Releasing them later would also have delayed the callbacks that the handler waits for, so the limit is
doubled for 60 s instead. A new owner that finds the log above the limit starts that period again. A long partition between
two shard leaders that the worker can both reach is not recognized as an outage, and can still fail the handler.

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

## Inherent, or left by decision

| Caveat | Why it stays |
|---|---|
| Real worker deaths during both isolated probes quarantine a correct object | A dead worker cannot say why it died, so any finite test has false positives. The last probe lasts about two commits, at a random time. Retrying would end a worker each time for a true one, and a local cluster restarts none. The quarantine is listed, keeps state and handlers, and turns sends into dead letters |
| Paging after an item that left and came back skips the items in between | The cursor is an item ID, so two listings can pass the same one and mean different positions. The latest arrival is the one reading that does not depend on who listed before |
| A handler fails after 128 MiB of other traffic while no shard is down | Its callee is then quarantined, or it is itself a long job. Without a bound, the object could not be loaded |
| Exports have no move history, and versions start over | Only `history` reads the first, and no input depends on the second except `object edit` |
| Two of three disks lost or rolled back; one store node | No copy remains that could reveal it |
| A majority of clocks more than 10 minutes ahead refuses UUIDv7s | The records are deleted by then, so accepting the IDs could repeat a call |
| Ticks are not caught up after 60 s; events can become a gap | The contract says so, and both are visible to the script or subscriber |
| An open circuit breaker fails calls to healthy objects | It takes overruns on five objects, and the error names the cause. The alternative stalls every object of the executor |
| An object whose log cannot be decoded consumes no messages | They stay in the outboxes, and their senders are throttled. Only a defect of the runtime causes it |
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
