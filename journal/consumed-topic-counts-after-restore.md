# After a restore or an import, a topic that was only consumed counted toward `maxQueueCount`

**Found by** a model reading the queues' code.

**How it showed.** In the simulator, a restored world had 990 topics, and consumers polled 20 others that had no entries. A script's next new topic failed with the limit of 1,000.

**Cause.** The flag `UNUSED_FEED` meant both that a feed does not count and that an import may replace it. A feed's first turn after a restore cleared it, to prevent the
replacement. An export did not keep it.

**Fix.** Only an entry clears the flag. The shard refuses the replacement if it has a restore ID, which is the rule that the manual states. The runtime file keeps the flag.

**Cost.** In a restored cluster, an import now also refuses to replace a feed without entries that no consumer has called since the restore. In an edited export, every feed counts, because its line may have got entries.

**Tests.** `QueuesTest.feedWithoutEntriesDoesNotCountTowardTheQueueLimitAfterARestore`, the one that follows it, and `ObjectLineTest.feedWithoutEntriesStaysUnusedUnlessItsExportWasEdited`.
