# A reconnect behind a backlog runs both session hooks

**Found by** a model testing clients, by reading. The simulator reproduced it.

**Symptom.** A player reconnects after 8.5 s, while other objects have queued 4 s of work for the player's object. `onDisconnect` and `onConnect` run, in that order.

**Cause.** The request that attaches the connection waits behind the backlog, and the session's timer does not.

**Fix.** None was built. The options:

| Option | Difficulty |
|---|---|
| Attachments and detachments overtake requests | They would share the window of exchange steps, and a locked object must hold them all. That [deadlocked with service responses](service-responses-deadlock-lock.md) |
| The timer waits while there is a backlog | A session of an object that is always busy would never end |
| The timer sends its object a message, which ends the session when it arrives | It needs another stored phase, and a repetition after a restore, import or recovery. This one seems correct |

**Test.** `SessionReleaseTest.runsNoHookForReconnectBehindBacklog` is expected to fail.
