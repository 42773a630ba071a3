# Retries with large saved replies ended store nodes

**Found by** a model testing node faults.

**How it showed.** One player resent 150 calls with 4 MB results, or one call ID 190 times with other arguments. Store nodes with
512 MiB heaps exited with `OutOfMemoryError`.

**Cause.** Each request kept its whole saved row from the read-ahead, and each reply was copied and queued. Congestion was checked once per
batch, before any of that. Answers to a gateway that did not read, and replayed events, had no bound either.

**Fix.**

- A lookup needs only a `CallSummary`: the digest and the reply's length. The reply is loaded when it is sent.
- Every response and event counts against the node's `OutputBudget` from the moment that the sequencer queues it. A reply that does not fit
  becomes the verdict `REPLY_DISCARDED`. `OVERLOADED` would be wrong, because it says that the attempt was not executed. The gateway reports
  `outcome_unknown` for a call and `overloaded` for a query. A replay of events waits instead.
- Answers that wait for a commit have a limit, and the limits on waiting arguments follow the heap.
- An exception on a thread that serves clients closes that connection. It used to end the process.

**Cost.** A burst of large results can need another retry. A saved reply above 2 KiB is read from storage twice, once on the sequencer.
Below 1 GiB of heap per shard, fewer arguments can wait. Each response updates two atomic counters; the effect on speed was not measured.

**Tests.** `OutputBudgetTest.burstOfRetriesLoadsOnlyTheRepliesThatFit`, `LinkWriterTest` and `NodeResourcesTest`.
