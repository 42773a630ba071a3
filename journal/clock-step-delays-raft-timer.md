# A backward step of the clock postponed replication

**Found by** a model that saw a shard stall for 72 s after a store's clock had stepped back on a saturated machine.

**Cause.** The store's own timeouts use the monotonic clock. SOFAJRaft 1.4.1 reads the wall clock when a response arrives, and again when it schedules the next
heartbeat or the retry after an error. A backward step between the two readings is added to the delay, and until a retry is due, that follower gets no entries. A saturated machine
widens that interval. This fits the stall, but that run was not examined.

**How it showed.** On three nodes, both replicators were given a retry whose first reading was 20 s ahead. The next write took 20.1 s, and 1.1 s with the fix.
No real clock was stepped.

**Fix.** `BoundedScheduler` limits every delay to 1 s, the longest that the library intends with these options. A forward step only makes a timer early.

**Cost.** None. A step in that interval can still delay one heartbeat or retry by 1 s.

**Test.** `RaftSchedulerTest`.
