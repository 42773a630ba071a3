# A group that started before a topic's first entry was not stored

**Found by** a model testing clients.

**Symptom.** A consumer polled an empty topic and stopped. More than the retention was then published. On its return it got 10 of 40 entries and a gap.

**Cause.** A consumer could not create the feed, because `import` would then refuse an export with that topic. So its group was recorded nowhere.

**Fix.** A consumer creates the feed, which has the status flag `UNUSED_FEED` until its first entry. An import treats such a feed like an
absent object: it holds its inputs while it checks the file, and reserving the ID makes it absent. A feed that has reported a restore stays, because its
consumers have deleted their rows. An unused feed does not count toward `maxQueueCount`, so a consumer's topic names fail no script.

**Cost.** Each topic that is only consumed is an object. An import replaces the groups of such a feed with those of its line; a running consumer
creates its group again.

**Tests.** `QueuesTest.storesGroupThatClaimsBeforeTheFirstEntry`, and the three that follow it.
