# `inspect` refused an object within the limits

**Found by** a model testing each documented limit with the operator's commands.

**How it showed.** `inspect` of a holder with 1,000,000 items, whose IDs had 256 characters, failed with `too_large`. `object edit` needs
the version that it prints.

**Cause.** The description had 259 MB, and a reply may have 64 MiB.

**Fix.** Such a description lists the first 1,000 items and timers, and counts the others in `omittedItemCount` and `omittedTimerCount`.
`import` reads such a holder from a cut.

**Cost.** Only `export` and queries show the whole lists.

**Test.** `OutputBudgetTest.inspectionTruncatesListsWhoseJsonIsTooLarge`, with timers. The case of items was not run again.
