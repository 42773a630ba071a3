# A query with large responses reloaded its object for ever

Found by a model running the tests. After handlers were saved in a snapshot earlier on small heaps, a query that collects 5 MB
never finished on a heap of 128 MiB.

**Cause.** The oldest handler's own responses counted as log that a snapshot could drop. The reload for that snapshot restarts a
client's query, which then collects them again.

**Fix.** No suspended handler's own data counts.

**Cost.** None.

**Test.** `ClientRequestTest.logsQueryThatOutgrowsTheLeadersMemory`, unchanged.
