# A forced collection outlasted the lease

**Found by** a model reading `HeapUsage`.

**How it showed.** On a worker with 6 GiB and 8 processors, 2.2 GiB of state and 26,000 handlers with 4 MB of garbage each forced no collection.
Once suspended handlers had retained enough to fill 60 to 80% of the heap, six forced ones took 0.9 to 1.1 s each. That exceeds the lease. The only
worker kept its registration, but a leader waits only 1 s for one of several.

**Cause.** Only a full collection tells whether [a script is filling the heap](memory-bombs.md), and it stops the renewals too.

| Option | Drawback |
|---|---|
| `-XX:+ExplicitGCInvokesConcurrent` | The watchdog waits for the cycle while the script allocates, and garbage in partly used regions still counts |
| No forced collection on a large heap | Garbage then fails correct turns, which is worse than a failover |
| **Announce the pause to the leaders** | Delays the failover of a worker that falls silent in the pause |

**Fix.** Before each forced collection, a renewal announces a pause of 1 s per GiB of heap. The leader adds that, up to 6 s, to the silence that it
tolerates, until the next renewal. The lease itself lapses as before, so fencing is unchanged.

On two workers with 6 GiB and three collector threads each, twelve forced collections then took 2.1 to 3.5 s, and no registration expired.

**Cost.** The worker's objects still wait for the collection, and for the leaders' answers for up to 10 ms per GiB. If its machine fails in the pause, they fail over up to
6 s later; a killed process is noticed as early as before. A leader that is elected in the pause does not know of it. Collections that the JVM begins are not announced.

**Tests.** `RenewalTest` in the simulator, and `ForcedCollectionTest`, which required no full collection and now requires that each is announced.
`WorkerNodeTest` checks that a worker registers for the announcements.
