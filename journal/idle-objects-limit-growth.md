# Idle objects made correct handlers fail with "cannot grow"

**Found by** a model running an overloaded world with small heaps.

**Cause.** An object stays in memory for 30 s after its last use, and counted toward the limits on growth meanwhile.

**Fix.** Near those limits, each executor sums once a second its objects that have no work and were unused for 1 s. Growth is allowed if it
fits without them, and all executors then release them. Releasing them ahead of need was rejected: a world of small objects between 35% and 50% of
its heap would reload them for nothing.

**Cost.** A scan of the active objects each second above 22% of the heap, and more activations while a worker is at a limit.

**Test.** `WorkerMemoryTest.releasesIdleObjectsInsteadOfRefusingGrowth`.
