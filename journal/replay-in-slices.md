# One handler's replay stopped its executor

**Found by** a model testing scripts. A handler computed for 100 s in short turns and then slept. After a restart, calls to the other
objects of its executor took up to 177 s, while the executor kept their leases.

**Cause.** The first step after a load replayed all saved steps within one turn. Only each step had a CPU limit.

**Fix.** `HandlerReplay` applies one log entry per call. `ActivationDriver` calls it before the object's first turn, until the scheduler's
slice ends, and then queues the object with the other resumptions, which get at most half of the time. No message is delivered locally to
such an object. A limit on a handler's total CPU time was rejected, because it would end correct handlers.

**Cost.** An object now replays when it is loaded, not at its first step, so `inspect` waits for that too. The object itself is still
unavailable for as long as its replay takes.

**Test.** `SuspendedHandlerLogTest.otherObjectRunsDuringReplay`.
