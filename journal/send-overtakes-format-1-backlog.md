# After an upgrade from 0.1.0, new sends could overtake old ones

**Found by** a model reading the code.

**How it showed.** In the simulator, a worker registered while part of a backlog of 40 MB had not reached its receiver's queue.

**Cause.** Format 1 passed messages within a shard through an outbox. The new leader drains it 16 MiB at a time, and new messages bypass it.

**Fix.** No executor registers until that outbox is empty. It drains even while the shard refuses the messages of others.

**Cost.** The first start after such an upgrade serves no call until the backlog is copied.

**Test.** `Format1BacklogTest`.
