# One turn of 90 MiB ended the shard's leader

**Found by** a model reading the code, and then shown on three store nodes with heaps of 512 MiB. A single node ended under repeated turns of 94 MiB.

**Cause.** A leader holds three copies of an entry, and two more for each follower. One of those is inside JRaft, so even without the
avoidable ones, five replicas or a smaller heap would not fit.

**Fix.** The leader tells each executor the largest turn whose copies fit into three quarters of the smallest heap among the replicas. A larger
turn is undone, and fails with a message that names the limit. The [input budget](input-without-budget.md) admits one such turn at a time.
A model testing this fix ended nodes with `object edit` and `import`, which now have the same limit. An import writes a large object [in parts](import-of-very-large-objects.md).
Models reading the fix found that an edit was measured as JSON, which can be shorter than its stored form, and that a deployment checked migrations without the limit. Both now use it.

**Cost.** With heaps of 512 MiB, a turn may have 55 MiB, even if it compresses well and used to fit. 1 GiB allows the whole state.
Three such nodes survived three rounds of four concurrent turns of 52 MiB, and a restart.

**Open.** A follower can receive such turns from the leaders of several shards at once. 

**Test.** `OutputBudgetTest.turnFailsIfTheHeapsOfTheStoreCannotTakeIt`, and its counterparts for an edit and an import; `ScriptObjectCopiesTest`.
