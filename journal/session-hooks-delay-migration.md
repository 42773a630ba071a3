# Overlapping session hooks delayed a migration

**Found by** a model testing clients, by reading. The simulator reproduced it.

**Symptom.** One player's sessions ended every 2 s, and `onDisconnect` left work suspended for 5 s. The object did not migrate while that went on. `onConnect` had the same effect.

**Cause.** A waiting migration holds back functions by name. It compared the names of the session's timer and of the request that attaches a connection, not those of the hooks.

**Fix.** A session's timer counts as `onDisconnect`. While `onConnect` is held, a new session is refused, and its gateway retries as it does for a running hook.
Holding the request would also have held the resumptions that follow it from the same gateway, and ended their sessions.

**Limit.** New sessions are refused for at most 8 s of a hold, so overlapping runs of `onConnect` that last longer still delay the migration. A migration needs a moment
without suspended handlers, and a session's requests need its `onConnect`. The only alternative is therefore to lock the player out for as long as a run lasts.

**Cost.** Such a migration delays `onDisconnect` like any other function, and a new session by up to 9 s.

**Tests.** `SessionReleaseTest.migratesAlthoughRunsOfOnDisconnectOverlap`, its counterpart for `onConnect`, and `admitsNewSessionsAlthoughLongRunsOfOnConnectDelayMigration`.
