# A blocked log stopped a worker that kept its objects

Found by a model testing nodes. With its log collector paused, a worker ran nothing for 70 s, stayed ready, and ignored SIGTERM.

**Cause.** Loops wrote to standard error themselves, and so did the shutdown hook. The lease loop renewed an executor's leases
whether or not that executor ran.

**Fix.** Nodes log through a bounded queue. The shutdown hook and the exit after an `OutOfMemoryError` have timeouts. Whatever
stalls an executor, its leases are no longer renewed after 45 s without progress, which is twice the CPU time of the longest
permitted turn.

**Cost.** Lines are dropped while the queue is full, and a killed node loses those that are queued. A drain gets 17 s instead of
20 s, so that the whole exit fits into 20 s.

**Test.** `BlockedLogTest` and `StalledExecutorTest`.

The first fix only bounded the node's own shutdown hook. A real worker still did not exit, although the test did. The test now has
another hook that flushes standard error, and a timer halts the process.
