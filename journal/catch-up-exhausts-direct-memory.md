# A restarted store node exhausted its direct memory

**Found by** a model testing the store's fixes.

**How it showed.** A node with six shards and a heap of 512 MiB missed 300 turns of 3 MiB. It exited during or after its catch-up.

**Cause.** Unsaved changes had a budget of a third of the direct memory. They can reach twice their budget, and the page pool adds a
quarter as a reserve. A catch-up drives all shards there at once, which left 17% for sockets, events and the entries already queued.

**Fix.** The budget is a sixth.

**Cost.** Checkpoints that memory triggers are twice as frequent. That was not timed.

**Test.** `UnsavedBudgetTest`.
