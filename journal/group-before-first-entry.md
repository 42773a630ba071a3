# A group that starts before a topic's first entry is not stored

**Found by** a model testing clients.

**Symptom.** A consumer polled an empty topic and stopped. More than the retention was then published. On its return it got 10 of 40 entries and a gap.

**Cause.** A claim cannot create the feed, so the group is recorded nowhere.

**Not fixed.** If a claim created the feed, a waiting consumer would make `import` refuse an export with that topic. A fix needs an import
that can replace a feed without entries, which has not been attempted.

**Test.** `QueuesTest.storesGroupThatClaimsBeforeTheFirstEntry` is expected to fail.
