# A wrong clock still counted while another store node was down

Found by a model testing the fix of [one slow clock](one-slow-store-clock.md). A host with a store node and a worker was an hour
ahead, and the worker restarted while another store node was down. Its timers fired an hour early, which 0.3.0 did not do. With a
slow clock instead, `ticks resume` was dated before its pause, so the paused ticks ran.

**Cause.** Two clocks that disagree cannot tell which is right.

**Fix.** A node keeps each peer's last reading and advances it with its monotonic clock, so a stopped node still has its vote.

**Cost.** None. If the leader has not heard from the stopped node since its own start, only the interval is known, and both cases
remain possible. That needs five replicas, because with three a restarted node waits for both peers.

**Test.** `PeerTransportTest.extrapolatesClockOfDisconnectedPeer`.
