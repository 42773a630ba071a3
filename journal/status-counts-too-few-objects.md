# `cluster status` counted too few active objects

**Found by** a model reading the code.

**Cause.** A worker's `activeObjectCount` is the sum of its leases in all shards, and a shard that did not answer counted as 0.

**Fix.** The count is then null, which the table shows as `-`. The console omitted it already.

**Cost.** A program that reads the field must accept null during an outage.

**Test.** `StatusRoutesTest`.
