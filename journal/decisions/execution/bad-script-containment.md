# Containing bad scripts

Version: 0.1.0.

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

Any completed call reset both counts, so overruns mixed with correct calls could still take the whole
executor. The breaker now also keeps a leaky bucket of stalled time, which nothing resets. In a unit
test that alternates the two for 400 s, on one object or on many, overruns take at most 126 s.

## Self-multiplying messages

| Option | Why not |
|---|---|
| Depth limit | The contract promises depth 64, which is 2^64 messages for a doubling script |
| A budget in the message, divided among its children | Exact, but a loop that sends one notification and continues itself halves it each round, and ends after 20 |
| A cluster-wide count per chain | Needs coordination on the call path |
| **A count per chain on each executor** | The bound is the limit times the number of executors |

The last is used. It costs a 5-byte chain ID per request, and no map entry for chains shorter than 8
hops whose turns send fewer than 4 messages, which is all usual traffic.

## Objects that multiply through ticks and timers

Each tick, timer or hook begins a new chain, so the chain count never sees this growth.

| Option | Why not |
|---|---|
| Continue the creator's chain in the new object's ticks | A correct orc would use up its spawner's budget by living long enough |
| Limit the generation | Each object that creates one child per tick still gives t^n/n! objects, and breeding animals reach any generation |
| Limit the live objects that descend from their own type | An orc's tick kills an orc, whose spawner creates a new one. In time the whole correct population qualifies |
| **Limit their net growth: creations minus destructions, in a leaky bucket** | A correct population that gains 20,000 such objects on one executor within minutes is stopped too |

With finitely many types, exponential growth needs a type that is its own ancestor. A chain carries
the ancestor types as up to three 21-bit hashes: 1 byte for a command and 3 for an ordinary tick.
Growth that passes through state, such as a counter that a spawner's tick reads, has no such ancestry,
so other ticking objects count a fifth. In `examples/bulwark` only shops create from ticks, and items
neither tick nor descend from items, so the count stays 0 at any scale (by reading).

Refusing creations is not enough: 20,000 objects would keep failing on every tick. So their ticks and
timers pause too. The state belongs to the release, so a deployment heals it. On one real worker
(2 vCPU, C1 only), objects that tripled every second stopped at 20,209; a correct object of the same
type had run 43 of 43 ticks, the latest 1 s late.

Two related defects were found by reading: timers ignored the shard's throttle for congested
receivers, and an object could have any number of timers. The first limit on timers made a test hang.
Doubling timers reached the memory budget before it, stayed there, and wrote a dead letter as fast as
they could run. Either limit now pauses the object.

## An input that kills the process

Counting deaths per object is not enough: all 15,000 objects of the worker have the same count, and
after a restart of everything, all 300,000. Probing those one at a time, at two commits each, would
take minutes (estimate). So there are two stages. After one death, each object commits a mark before
its first turn and removes it afterwards, all in parallel, which adds one commit to a failover. Only
objects whose mark survives a second death are probed singly. Quarantine needs two more deaths, since
one unrelated kill during the serial probes would otherwise always convict some healthy object. In
the simulated test, 1 fatal object among 300 is quarantined after exactly 4 deaths, and the other 299
lose no tick. The price is those 4 deaths, so workers need a supervisor that restarts them.

A shard sees lease expiries, not deaths, so pauses and partitions could convict a correct object. Only
the worker knows that it survived. It now reports that for an isolated probe, which resets the count
and lifts this one kind of quarantine. The last probe and the quarantine each wait a random 5 to 7 s.
A test cuts the worker off during six runs of one tick, and nothing is quarantined. A false
conviction still results if unrelated workers are really lost during both isolated probes, each about
two commits long. Retrying quarantined objects would repair that, at the price of killing workers
again and again for a true conviction; it was not built.

## A turn that cannot be interrupted

The first design quarantined the object, abandoned the thread and started a new executor. That leaked
a core for good, and did nothing about a built-in that allocates without end.

| Option | Why not |
|---|---|
| Exit the process | A bad `tick` ends every worker at once |
| Lower the thread's priority | It still spends a container's CPU quota, and keeps its memory |
| Check lengths in wrappers around built-ins | A cost on every array method, and never complete: `**` on a `BigInt` is an operator |
| Add polls to GraalJS's bytecode | Needs an agent, and does not reach `BigInteger` |
| **`StopThread` of the JVM Tool Interface** | See below |

`Thread.stop` is gone from Java, but debuggers still have it. `ThreadStopper` calls the JNI and JVMTI
function tables through the foreign function API, so there is no native library to build. It relies on
one HotSpot detail: a JNI local reference stays valid between two downcalls if no `native` method runs
between them. That code runs only for a stuck turn, where the design allows the loss of the worker.

The error can strike inside a change to the state tree, so the step is not undone. The activation is
discarded and the object quarantined. The script context is kept: it already has to survive a
`StackOverflowError` at any call. Replacing executors and disabling functions could be deleted. Of the
two cases that the engine comparison could not stop, recursion through `finally` ends at an inserted
check, and `indexOf` over 2^40 holes ends by force, as does `7n ** 700000000n` (`BadScriptTest`).

Rereading showed that a release would not heal a handler that stuck after an `await`: it would resume
on its own, defective release. The quarantine now names that handler, and the next owner fails it.

[Memory bombs](../scripts/memory-bombs.md) continues this.

## One budget mechanism

The circuit breaker had four rules, seven constants and two policies. `OverrunBudget` replaces it with two token buckets,
one per object and one per function. In the unit test with a manual clock, 400 s of endless ticks on ever new objects
stall the executor for at most 103 s, as before; endless calls for at most 110 s (before: 126); one bad object for 8 s.
Two things are worse: one bad object stalls its executor once a minute and not every 640 s, and ten objects that overrun at
once fail the function for 4 s even if other calls complete.

We planned to charge measured time, so that a function that always takes 0.99 s would count. That was dropped on paper.
A turn's wall time includes pauses of the process, so correct calls would fail after a long collection; and a turn within its limit
is legal. A token is therefore one overrun.

The population limit uses the same bucket, with unchanged numbers. We could not drop its creator types. Counting every
creation from a tick refuses shops and loot, which grow without multiplying. Counting an object at its own first tick
needs only one bit, but notices a fan-out of 1,000 after 20 million creations. The doubling pause stays too: without it a defect
adds 120,000 objects an hour to each executor.

## No probe in an ordinary failover

The probe after every lease expiry cost each object two records and one commit of delay. It also harmed a job of 100 ms
turns: such an object always has work, so it stayed in its probe for 64 visits, or 6.4 s, in the queue with priority.
Other objects' calls timed out, and four unrelated kills within those windows convicted it.

| Evidence that a turn ended the process | Verdict |
|---|---|
| A mapped file that names the running turn | A store per turn, lost with the machine, and a job that is always running is always named |
| The worker says so before it exits | Exact, but only for a turn that cannot be stopped. Built: one death instead of four |
| The object did not get past its pending work between two deaths | Free: the shard already counts expiries, and ordinary records reset the count. Built |

A probe now begins only after the second such death, lasts at most 4 visits, and has no priority. A silent killer is
quarantined after 5 deaths, not 4. Keeping 4 meant either one isolated probe in place of two, which convicts innocent objects
after one coincidence fewer, or serial probes after every double failure. In the simulator, three failovers add no record
to an object's ticks, and a job whose worker dies inside every tenth turn is not quarantined after 8 deaths.
On a real worker (2 vCPU, C1 only) that ran a job of 30 to 60 ms turns and was killed four times in 17 s, the job continued, and
other objects answered in 31 to 476 ms.
