# The release of idle objects abandoned their snapshots

**Found by** a model testing the fixes of the worker. On a worker at its memory limit, the log of a 40 MB object grew by 11 MB with each small call.

**Cause.** The [early release](idle-objects-limit-growth.md) took an object 1 s after its last use, also during a snapshot. The chunks stayed in the log, and the next activation began again.

**Fix.** An object is not idle while it writes a snapshot.

**Cost.** For that time it counts toward the limit on the growth of others.

**Test.** `WorkerMemoryTest`. With the fix, the log in the original case stayed at 42 MB from the second call to the eighth.
