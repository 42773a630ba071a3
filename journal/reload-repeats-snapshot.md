# Each reload appended another snapshot

**Found by** a model testing the core. An object had 16 MB of state and a sleeping handler. Every refused call with a `finally` reloaded it
and added 16 MB to its log, until a store node and the worker ran out of memory.

**Cause.** A snapshot cannot end while an older handler is suspended, and only memory recorded that it was written. After any load,
also by a failover or a move, the log was still too long, so the next one began.

**Fix.** A load reads the handler ID in the first chunk of the latest unfinished snapshot, and begins no other while a handler
with a lower ID remains. Resuming that snapshot was rejected: a shard ends only a snapshot of the current lease.

**Cost.** The state is written once more when the handler has ended. The format is unchanged.

**Test.** `SuspendedHandlerLogTest.reloadDoesNotRepeatBlockedSnapshot`.
