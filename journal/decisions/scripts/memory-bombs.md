# Memory bombs

Version: 0.1.0.

**Problem.** The watchdog could stop a script that allocates in a loop. Four other kinds ended the worker, which ran with
`-XX:+ExitOnOutOfMemoryError`. Runs below are on 2 vCPU (AMD EPYC), C1 only.

| Kind | Example | Mechanism |
|---|---|---|
| One allocation larger than the free heap | `new Array(1e9).toSorted()`, `1n << 2000000000n` | It fails on the script's thread alone, so the JVM option is gone. The worker exits by itself on any other `OutOfMemoryError` |
| A built-in that allocates without polling | `split("")`, `JSON.parse`, `Object.entries` | The turn is [ended by force](../execution/bad-script-containment.md#a-turn-that-cannot-be-interrupted) |
| Local variables of many suspended handlers | A 4 MB buffer, then `await` | What suspending steps allocate is summed; one read of the thread's allocation counter (26 ns) per step, two if it suspends |
| State, timers or currencies that grow turn by turn | `rows.push({})` | A budget per worker |

## Measuring the heap in time

The first version read the old generation's size. With a 192 MiB heap under G1, `split("")` on 11 million characters then
killed the watchdog thread with `OutOfMemoryError`. The likely cause is that one young collection moved the reading from
under the limit to a full heap. Under the serial collector, suspended handlers exhausted the heap in the same way.
Allocation alone cannot replace the reading, because a correct turn may produce gigabytes of garbage. So the worker forces
a collection, but only on suspicion: one built-in has allocated a quarter of the heap without a poll, or the reading plus
the suspect's allocations passes 80%. That also keeps garbage from failing a correct turn. A forced collection is a full
one; the worker [announces its pause](../../bugs/0.4.0/execution.md#a-forced-collection-outlasted-the-lease).

`MemoryBombTest` runs 13 bombs beside a thread that allocates steadily and must never fail.

## State that grows

The 96 MiB limit counts `{}` as 2 bytes, where the heap needs about 100, so one object within the limit could take 4 GiB.

| Option | Drawback |
|---|---|
| Count containers as larger in that limit | Breaks the promised 64 MB of state, and ignores the number of objects |
| Measure the heap | Includes garbage, and does not say who grew |
| Estimate from the tree | Must assume that nothing is shared, so it is several times too high for ordinary records |
| **The lower of the two for the worker, and the estimate for each object** | |

The estimate is kept in the high half of each node's size, so it needs no field and no further addition. The executor adds
an object's difference once per visit, and publishes it to the other executors every 256 KiB or 100 ms.

A single threshold was rejected: a release that stops the growth leaves the large objects in place, and every other object
would stay limited. Large objects stop at 35% and the rest at 50%.

On a real worker with a 320 MiB heap, four objects that each added 30,000 containers a second stopped at an estimated
129 MB. The same worker survived `split`, `toSorted` and 20,000 multiplying objects, and all continued after a deployment.
Its executor was still 41% busy with the refused ticks, which build their rows before they fail.
