# Containing bad scripts

**Problem.** About 15,000 objects share an executor thread. The engine stops one turn at its CPU
limit, but it cannot stop a defect that repeats, multiplies or takes the thread or process with it.

## Repeated overruns

A tick with an endless loop costs the whole CPU limit every interval, so two such objects fill an executor.

The first design had one circuit breaker per function: three overruns in a row, and the function
failed at once for 10 s. The independent check found its defect by reading: three bad calls to one
object gave final errors to every healthy object of the type. The breaker now opens per object first,
with a doubling pause, and for the whole function only after overruns on several objects. For ticks
it opens early, because a delayed tick catches up; for calls late, because a failed call is final.
With any number of objects in an endless tick, overruns take 25% of the executor (unit test with a
manual clock).

Still open: calls that overrun on many objects, mixed with calls that complete, cost two CPU limits
per object before they fail fast. `method disable` is the remedy.

## Self-multiplying messages

| Option | Why not |
|---|---|
| Depth limit | The contract promises depth 64, which is 2^64 messages for a doubling script |
| A budget in the message, divided among its children | Exact, but a loop that sends one notification and continues itself halves it each round, and ends after 20 |
| A cluster-wide count per chain | Needs coordination on the call path |
| **A count per chain on each executor** | The bound is the limit times the number of executors |

The last is used. It costs a 5-byte chain ID per request, and no map entry for chains shorter than 8
hops whose turns send fewer than 4 messages, which is all usual traffic.

## An input that kills the process

Counting deaths per object is not enough: all 15,000 objects of the worker have the same count, and
after a restart of everything, all 300,000. Probing those one at a time, at two commits each, would
take minutes (estimate). So there are two stages. After one death, each object commits a mark before
its first turn and removes it afterwards, all in parallel, which adds one commit to a failover. Only
objects whose mark survives a second death are probed singly. Quarantine needs two more deaths, since
one unrelated kill during the serial probes would otherwise always convict some healthy object. In
the simulated test, 1 fatal object among 300 is quarantined after exactly 4 deaths, and the other 299
lose no tick. The price is those 4 deaths, so workers need a supervisor that restarts them.

## A turn that cannot be interrupted

Java cannot stop a thread. Exiting would free the core, but a bad `tick` would then end every worker
in turn. The worker instead quarantines the object, abandons the thread, stops renewing that
executor's leases and starts a new executor. The second time the same function sticks, it is disabled
in that process, so one defect leaks about two threads per worker.
