# Bugs in flow control

## Slow syncs stopped the ticks of idle executors

**Symptom.** With 280 ms added to each sync, 491 of 2,000 ticks a second ran, and they were 24 s late after 32 s.

**Cause.** `TickCredit` counted every commit over 500 ms as congestion. A smaller window cannot shorten a delay that does not depend on the load, so it fell to 2.

**Fix.** `CommitDelayProbe` halves the window and looks at the result. If the commits are not a quarter shorter, it tolerates twice that delay until it ends. The same reproduction then
ran 2,568 ticks a second, and was on time at its end. Ticks were up to 7.7 s late meanwhile, because the window grows by a fifth per commit. Calls took 436 ms instead of 683, since a log entry now waits for
the previous sync in the leader and not at each disk (inferred; the two changes were measured together).

**Rejected without a run.** Counting only a rising commit time: a commit waits for one sync or for two, so a third of them would look like a rise. A limit on uncommitted bytes needs a model of the disk.

**Tests.** `TickThrottlingTest.slowSyncsStopNoTicks` and `TickCreditTest`. Two tests had used this bug to take a shard's credit away.

## An overload by chains was noticed only after 5 s

**Found by** `TimeShareTest.eightfoldOverloadByChainsOfAnotherExecutorFailsNoOtherMethod`, which failed once the [hop's timing](../../decisions/store/hop.md) and the planner had changed.

**Cause.** `LateChains` stopped the roots when a message had waited 5 s. At eight times the capacity, 40 s of work had arrived by then, and an unrelated call behind it timed out. The test had
passed only because moves happened to divide that backlog.

**Fix.** It also counts the wait of a message that would arrive now: the queued calls and sends of commands, times their mean turn. Their share of the executor is measured from the first late one, and not over the
last 4 to 8 s. That alone did not fix the test. The twentyfold case still fails.

## A malformed frame after a link's opening left its connection open

**Found by** `ContractClusterTest.keepsServingAfterMalformedRequestsAndFrames`, before any release had it.

**Cause.** Frames that wait for their link were handled in a task of their own, outside the listener's error handling. An exception dropped the following frames without a close, and kept their input budget.

**Fix.** `GroupHost.releaseHeldFrames` returns the budget of all, and closes the connection.
