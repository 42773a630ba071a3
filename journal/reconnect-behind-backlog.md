# A reconnect behind a backlog ran both session hooks

**Found by** a model testing clients, by reading. The simulator reproduced it.

**Symptom.** A player reconnected after 8.5 s, while other objects had queued 4 s of work for the player's object. `onDisconnect` and `onConnect` ran, in that order.

**Cause.** The request that attaches the connection waits behind the backlog, and the session's timer did not.

**Fix.** The timer sends its object a message, and the session ends when that arrives. The message names the grace period, so it has no effect after a further attachment.
The timer repeats it every 10 s, in case a recovery has lost it. If the object can start no hook on arrival, the timer ends the session later.

| Rejected option | Reason |
|---|---|
| Attachments and detachments overtake requests | They would share the window of exchange steps, and a locked object must hold them all. That [deadlocked with service responses](service-responses-deadlock-lock.md) |
| The timer waits while there is a backlog | A session of an object that is always busy would never end |

**Cost.** One more turn per session. `onDisconnect` waits for the object's backlog.

**Tests.** `SessionReleaseTest.runsNoHookForReconnectBehindBacklog`, and the two cases after it.
