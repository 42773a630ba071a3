# Each reload for a handler snapshot restarted a long query

**Found by** a model reading the fix in [handler-snapshots.md](handler-snapshots.md).

**Cause.** A client's query runs again under each new epoch. If other calls filled the log faster than the query ran, it never finished.

**Fix.** The reload waits for the queries that were suspended when it became due. It stops waiting when the log's excess reaches a 16th of
the heap, at most 128 MiB, so a query that outlasts that much traffic still starts again.

**Cost.** A longer log meanwhile.

**Test.** `SuspendedHandlerLogTest.reloadForHandlerSnapshotWaitsForQuery`.
