# Bugs of volatile state

## A flood of signals made the gateway refuse its sender's call

**Found by** `views.test.js`, which sends 1,000 signals and a call on a new connection.

**Cause.** Until `onConnect` has started, a connection's requests wait in a bounded queue. The signals filled it before the rate limit applied.

**Fix.** Signals may use only half of that queue.

## A player stayed frozen at a zone's border after a worker's kill

**Found by** the final check of `bench zone`: 12 of 3,750 views were wrong.

**Cause.** The signal that removed the player from its previous zone was lost, as signals may be. Of two records of an entity, the gateway showed the one that it had created later, and a snapshot had made that the stale one.

**Fix.** It shows the record that changed last. `SpatialViewsTest` covers this.

## A service's flood of signals delayed the other clients of its gateway thread

**Found by** the flood phase of `bench zone`: clients got 27% fewer bytes, and the median command took 83 ms instead of 23.

**Cause.** Signals have no response, so nothing limited a trusted connection, and it took most of the thread.

**Fix.** A connection is read at up to 50,000 signals a second.
