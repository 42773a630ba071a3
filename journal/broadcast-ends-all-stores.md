# A broadcast and an election ended each leader in turn

**Found by** a model testing the store.

**How it showed.** With 256 MiB heaps, 1 MB sent to 900 objects, and an election, each new leader exited with `OutOfMemoryError`.

**Cause.** A new leader refills every executor's window of 48 MiB at once. The shared content was copied for each receiver and encoded,
however little the sockets took. `LogServer` did the same with a whole object log.

**Fix.** Each sender has a `SendWindow`, which counts its unsent bytes against the node's `OutputBudget`. Deliveries wait as references while
the window or the budget is full, and logs are read one frame at a time. Three rules keep a peer that does not read from stopping others:
a link always gets 64 KiB, its deliveries get at most a sixteenth of what is free, and the upper half of the budget is granted in order of
arrival. A message of any size passes while the budget is not used up, so none waits for ever.

The first version let each link's events take a third of the budget. A model testing the store pointed out that one paused worker, with a link
to each of four shards, can then hold all of it. Now they get only the lower half (`LinkWriterTest.stalledSubscribersLeaveRoomForOtherLinks`).

**Cost.** A link with over 64 KiB unsent is polled every millisecond. Large messages can wait for up to 8 s, until silent connections are
closed, if those hold the whole budget. The effect on speed was not measured.

**Tests.** `OutputBudgetTest.broadcastIsEncodedAsTheConnectionDrains` and `largeLogIsReadAsTheConnectionDrains`.
