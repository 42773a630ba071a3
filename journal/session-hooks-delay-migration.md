# Overlapping session hooks delay a migration

**Found by** a model testing clients, by reading. The simulator reproduced it.

**Symptom.** One player's sessions ended every 2 s, and `onDisconnect` left work suspended for 5 s. The object did not migrate while that went on. `onConnect` has the same effect.

**Cause.** A waiting migration holds back functions by name. It compared the names of the session's timer and of the request that attaches a connection, not those of the hooks.

**Fix.** A session's timer counts as `onDisconnect`.

**Open.** `onConnect` is not held, and no fix was built. Holding the request would also hold the resumptions that follow it from the same gateway, for up to twice the migration's wait,
so their sessions would end. The object keeps working on its old release, and migrates once the runs no longer overlap.

**Cost.** Such a migration delays `onDisconnect`, like any other function.

**Tests.** `SessionReleaseTest.migratesAlthoughRunsOfOnDisconnectOverlap`. Its counterpart for `onConnect` is expected to fail.
