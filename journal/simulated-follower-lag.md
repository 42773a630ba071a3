# Simulated followers never lagged

**Found by** a model reviewing changed tests. Since followers [send the logs of granted objects](logs-from-followers.md), simulated ones
were at most one entry behind, so a connected follower never refused a read for being outdated. Before, they lagged by up to 100 ms.

**Fix.** Half of the seeds draw a maximum lag of 4 to 512 ms. The draw follows all others, so the remaining seeds keep their traces.

**Test.** `SimulationTest.keepsEveryPromise`.
