# A follower's buffers ignored the size of its heap

**Found by** a model reading `AppendRegulator`.

**How it showed.** In a unit test, a group whose share of the heap was 1 MiB accepted 65 MiB of entries that were not synced. By reading, a stalled disk
could thus exhaust a heap of 512 MiB with six shards. No process was seen to exit.

**Cause.** That limit, and the 32 MiB of committed entries that wait to be applied, were constants per group.

**Fix.** They are at most an eighth and a sixteenth of the shard's share of the heap. A larger entry is still accepted while the buffer is below its limit.

**Cost.** With less than 512 MiB of heap per shard, a follower that is behind refuses entries earlier, and its leader retries after 100 ms. This was not timed.

**Test.** `AppendRegulatorTest`, for the first limit.
