# Loading objects exhausted a worker's heap

**Found by** a model testing the script engine. A worker with 512 MiB ran four objects of 20 MB with large writes and sleeping handlers.
After a restart it exited with `OutOfMemoryError`.

**Cause.** Each log had 65 MiB, and nothing limited what loads took:

| Memory | Fix |
|---|---|
| Each executor read logs for each shard, and preloads needed no credit | Logs that are loading share an eighth of the worker's heap. A larger one loads alone (`WorkerMemory`) |
| A slow read was repeated at other replicas, and all copies were kept | One copy of a large log is kept (`LogFetcher`) |
| A load held the log as segments, sections and entries, and the snapshot in a buffer that doubled | Each form is freed as the next is made |
| Every container that the log had ever defined stayed until the end, at up to 40 times its encoded size | A scan finds the last delta that names each, and the others are freed (`NodeUses`) |
| A log could reach four times the state, whatever the heap | A snapshot begins after an eighth of the heap at the latest |
| A snapshot that began before a replay decoded a second state | It waits for the replay |
| The timer wheel kept a discarded object's state for 5 s, beside its reloaded one | The state is dropped at once |

A log's length does not tell how much heap its state needs. So a large load also measures the heap before it reads the log, and after each MiB that
it decodes (`HeapGuard`). If reachable data would pass 85%, the worker releases its idle objects and gives the lease back, and the shard places
the object again. A quarantine was rejected, because another worker may have room.

**Cost.** Large objects fail over one after another. Deltas beyond a 512th of the heap are parsed twice. An object of over a 16th of the heap
writes snapshots more often. An object that fits no worker does not answer, and is tried again every few seconds. None of this was timed.

**Tests.** `LogLoadMemoryTest` in a small JVM, and `WorkerMemoryTest` in the simulator.

On real processes, a large object's successor was paused 12 times between its grant and its first answer, for 0.7 or 3 s. All 22,038
acknowledged increments took effect once, no read was stale, and the sleeping handler remained.
