# No craft succeeded in some simulator seeds

**Found by** a model running many seeds. Seeds 710886 and 9060153 failed the coverage check.

**Cause.** The workload, not the system. A craft takes one of the six latest consumables, including the products of refused crafts, so
refusals cause further ones. In seed 9060153, 43 of 59 crafts named such a product. The other 16 found their ingredient consumed, used, moved or
not yet created, or were meant to be refused.

**Fix.** The random operations and the check are unchanged. After them, each seed crafts from an item that no other operation names, and fails
unless that succeeds. Before, a seed with fewer than 50 crafts required none. A separate test requires that a contended craft succeeds among faults.

**Tests.** `SimulationTest.completesACraftInEverySeed` and `reachesCraftUnderContentionAndFaults`.
