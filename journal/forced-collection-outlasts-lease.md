# A forced collection outlasts the lease (open)

**Found by** a model reading `HeapUsage`.

**How it showed.** On a worker with 6 GiB and 8 processors, 2.2 GiB of state and 26,000 handlers with 4 MB of garbage each forced no collection.
Once suspended handlers had retained enough to fill 60 to 80% of the heap, six forced ones took 0.9 to 1.1 s each. That exceeds the lease. The only
worker kept its registration, but a leader waits only 1 s for one of several.

**Cause.** Only a full collection tells whether [a script is filling the heap](memory-bombs.md).

| Option (none was built) | Drawback |
|---|---|
| `-XX:+ExplicitGCInvokesConcurrent` | The watchdog waits for the cycle while the script allocates, and garbage in partly used regions still counts |
| No forced collection on a large heap | Garbage then fails correct turns, which is worse than a failover |
| Announce the pause to the leaders | Changes the lease protocol, and delays the failover of a worker that dies in the pause |

**Test.** `ForcedCollectionTest` is expected to fail. It shows the full collection but not its duration, which needs a heap of many GiB.
