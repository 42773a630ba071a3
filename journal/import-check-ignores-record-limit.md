# `import --dry-run` accepted objects that the store refuses

**Found by** a model reading the import's code.

**How it showed.** Against a mock worker whose shard accepts records of 4 MiB, the check passed a state of 5 MiB, and a line with 10 MiB of timers.
By reading, the shard then refuses the object, after the import has reserved its IDs and written other objects.

**Cause.** Only the shard compared an object with the limit that follows from the store nodes' heaps.

**Fix.** The check reads each shard's limit, and compares the object's record with it. For a line that is sent in parts it compares the timers, which stay in one part.
Splitting the timers was rejected: every later snapshot writes them in one record, so the object would be imported and then exceed the limit.

**Cost.** One status request per shard, and 12 bytes per line in the command's memory. Neither was measured.

**Limit.** The sizes are lower bounds, without the inventory and the history, so the shard can still refuse an object that those take over the limit. Its error says to repeat the import with larger heaps.

**Test.** `ImportSessionTest`.
