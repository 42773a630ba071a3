# Many large query results failed their executor

**Found by** a model reading the code, and again by a model testing the core.

**How it showed.** Concurrent queries whose results had over 160 MiB together failed the executor, so all its objects failed over.

**Cause.** An executor put every answer that waited for a frame into one message, and the transport throws above the frame limit.

**Fix.** A shard's turns stop while 4 MiB of answers wait, as they do for uncommitted records. Splitting the message would have left the
worker's memory unbounded.

**Cost.** After a large result, that shard's turns on the executor wait for the next frame.

**Test.** `OutputBudgetTest.executorSendsLargeAnswersAFewAtATime`.
