# Other handlers' traffic ended a waiting handler

**Found by** a model reading the documented limits against the promises. Once others had logged 128 MiB, an estimated 90 s on the auction
house, a correct handler that slept or awaited a slow callee was ended. Timers, ledger changes and abandoned snapshots did not count, so
those could grow the log without a bound instead.

**Cause.** [Replay](script-replay.md) ran each step against the state at its position in the log, so the log could not be cut past the
oldest suspended handler.

| Option (only the last was built) | Assessment |
|---|---|
| Replace the deltas between two steps by their difference | Gains nothing for a loop, or for many handlers that began at different times |
| Record the result of every read, and return them in order | The sequence of reads differs between the compiler, the interpreter and versions |
| Record reads in every live step | Slows every tick, for a rare case |
| **Record the entries that each step read, during a replay, when the log has grown** | Chosen. It also applies to handlers that earlier versions suspended |

**Fix.** When the log is a 64th of the heap, at most 128 MiB, above four snapshots, counting all of its bytes, the object logs a request and is reloaded. That replay
records, for each step, the original values of the entries that it read (`ReadRecorder`). The next snapshot includes the suspended handlers'
entries, those reads, and the removed containers that the handlers hold (`HandlerSnapshot`), so nothing blocks it.

A load first replays such steps against nodes that have only the recorded entries (`PartialState`). Their deltas and fingerprints are
compared as usual. The snapshot is then decoded into the same nodes, so the handlers' references stay valid.

**Cost.**

- Each time, the object pauses for a reload, a replay and a snapshot. None of these was measured.
- A load that replays such steps decodes the snapshot on the executor's thread.
- Each node has one more reference, which each state access tests.
- A new section type in the object log, and one in the script's sections.

Two limits remain, both on the suspended handlers' own data: 128 MiB of arguments, responses and changes beside the oldest handler's, and
a 16th of the heap, at most 128 MiB, of recorded reads.

The first version reloaded at a fixed 128 MiB. A model testing the script engine found that this load exhausted a heap of 768 MiB, because it
holds the log several times. Hence the heap-relative threshold. So that the earlier attempt ends no handler earlier, one with too many reads is
cancelled only when the log's excess has reached the limit for reads.

**Tests.** `SuspendedHandlerLogTest` through the worker and the store. `HandlerSnapshotTest` compares handlers with random operations
against an object that is never reloaded.
