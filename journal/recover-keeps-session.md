# After `node recover`, sessions stayed open without a client

**Found by** a model testing the core.

**How it showed.** 60 s after a recovery, 4 of 8 players still had a session and no `onDisconnect`.

**Cause.** Only its gateway object's message detaches a connection. One shard had lost that message, or the other the object's entry.

**Fix.** A connection stores its gateway object and the shard's event number offset, which a recovery raises. While a session has a
connection with a lower offset, it polls that object, whose absence detaches the connection. A recovery wakes the objects that are
owned and have a timer, or have a connected session. If another timer hides that from the wake time, the flag `CONNECTED` shows it. Ending all older connections at once was rejected, because the offset
also rises while clients are connected: in an election during the recovery, and in an import.

**Cost.** About 70 bytes per connection. A poll is a turn, every 5 s at first and every 10 minutes in the end. The header of an object
with that flag stays in the store's memory.

**Test.** `RecoveredSessionTest`.
