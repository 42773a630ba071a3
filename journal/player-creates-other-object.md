# A player created objects other than its own

**Found by** two models, testing clients and the core.

**Symptom.** A player sent a query that looked at a missing chest, and at once called the chest's `loot`. The chest was created, and its
`init` minted 100 gold. That worked for 71 of 80 invented IDs.

**Cause.** Only the shard distinguished a call that may create its object from one that may not. It must deliver the latter whenever
another input, a planned creation or an import might create the object first. The executor then checked only `autoCreate`.

**Fix.** The executor answers `not_found` to a player's call to an absent object other than its own, in the turn that would run `init`.
That covers every reason for which the shard delivers such a call. The call ID stays unused.

**Cost.** None.

**Test.** `PlayerCreationTest`.
