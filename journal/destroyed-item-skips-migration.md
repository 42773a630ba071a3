# The `onGiven` of a destroyed item ran on unmigrated state

**Found by** a model checking histories, and independently by one testing the operator's tools.

**How it showed.** Plans paid out chests and destroyed them while `deploy` raised their `stateVersion`. In 16 of 1,603 chests, the new release's `onGiven` read the old format, and sent a wrong value without an error.

**Cause.** A locked item cannot migrate. Its settlement queues the hook and destroys it in one turn, and the next binding took a destroyed object for one without state.

**Fix.** A destroyed item with a pending hook migrates like any other object. If that fails, the hook waits for a corrected release.

**Cost.** One more migration for such an item.

**Test.** `DestroyedItemMigrationTest`.
