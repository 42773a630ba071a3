# A backlog of messages must not end a store node

Version: 0.2.0. Partly superseded by [A flat spill, and chunks between shards](flat-spill.md).

In 0.1.0 every undelivered message was on the heap of every replica, and was loaded again at a restart. Three small scripts could
therefore end the store for good.

## Where messages wait

| Option | Result |
|---|---|
| Fail a send when the receiver's queue is full | Rejected: a call inside a chain would fail after its caller's turn was saved |
| Every message in RocksDB | Rejected: 400,000 messages a second are consumed within milliseconds |
| **Recent messages in memory, the rest in RocksDB, and a window per object** | Built: `MessageTable`, `StoredMessages`, `Outbox` |

An object's window is 1,024 messages or 1 MiB, separately for requests and for responses and exchange steps. With one window, requests
that waited for a locked item kept out the message that would unlock it; [the simulator](../testing/simulator-state-checks.md) found that deadlock.
A fan-out stores its content once.

## Who is slowed

Slowing the direct sender moves the backlog one hop up a relay, and deadlocks a cycle. Each message therefore carries the root of its
chain: the object and the command, tick or timer that began it. `Backpressure` stops the roots whose chains reach a congested object.
Each new root passes one chain before it is stopped, so above 4 GiB of stored messages no chain begins at all.

## What failed

- The first run at full load collapsed. Overdue ticks flooded the leader after the import, the table spilled, and the spilled path (55%
  of the sequencer in `TreeMap`) was too slow ever to catch up. Workers now start no tick while 128 KiB of their records are uncommitted.
- `DirectDeliveries` scanned every recent message whenever a lease ended with a message in flight. On 200 overloaded workers that was 19%
  of the sequencer's samples. It now keeps its own list, so the cost is constant per message.

## Evidence and limits

With 160 MiB heaps, the three scripts ended no replica, and a 0.1.0 directory with 58,738 waiting messages opened and drained. In that run,
queries to the relay objects timed out; the cause was not found. Dead letters have no bound on disk. A quarantined object with over 1 MiB of
waiting responses makes new callers wait instead of failing at once.
