# The console showed no active objects when it did not know

**Found by** a model testing clients.

**Symptom.** During a store node's restart, the console showed "Active objects 0" for 2 s.

**Cause.** By reading, it summed the leases of the shards that had answered, over the nodes that were last known.

**Fix.** The total shows a dash unless every shard and the control group have answered. So does a worker's count unless every shard has.

**Cost.** None.

**Test.** `console.test.js`, the case without an answer of the control group.
