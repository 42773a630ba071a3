# The limit on loads declined an object within the limits

**Found by** a model testing the [budget of loads](load-exhausts-worker-heap.md). An object of 85 MB with large writes and a sleeping handler stopped answering
on a worker with 512 MiB, which declined each reload for its handler snapshot.

**Cause.** A load holds the log beside the state. With the log that a handler retains, that needed over 72% of the heap, and loads had the limit of scripts, 70%.
A release also kept a discarded object reachable through its oldest suspended handler, so a reload could have the old state beside it.

**Fix.** A load may fill 85% of the heap, and a discarded object is removed from its release's ring of handlers.
Freeing the log during the replay was rejected, because a replay that diverges begins again in another mode.

**Cost.** Other turns have less free heap during such a load. A load that needs between 85 and 100% can still be declined, although 0.3.0 attempted it.

**Open.** With a limit of 96%, a load that needs 90% succeeded in an otherwise idle JVM, and the guard still ended repeated loads in time. That was not kept:
each other executor's turn may allocate a 16th of a nearly full heap, so one correct turn could then end the worker. No limit helps a load above 100%.

**The callers' error.** In the simulator, calls to such an object timed out, mostly with "the call may have been executed". A worker that has been declining an object for 5 s now
fails its waiting calls with `unavailable` and a message that names the heap. The first decline still fails none, because another worker may have room.
A call that times out before the second decline, which took up to 12 s, still gets the general error.
A model reviewing this found that a decline counted for 60 s even after a successful load, so the next one failed calls at once. A successful load now clears it.

**Tests.** `LogLoadMemoryTest`, `MemoryLeakTest` and `WorkerMemoryTest`. `guardAdmitsLoadThatNeedsNineTenthsOfTheHeap` is expected to fail.
