# Call tracing

**Problem.** An author could not tell which turn of a chain was slow or failed. A turn costs about 10 µs, so tracing may
not allocate per turn, store bytes, or add work to the sequencer.

| Option | Verdict |
|---|---|
| A sampling flag in `Chain` | Adds stored bytes, and is decided before anyone knows that the call is slow. Not built |
| Each executor keeps its own slow or failed turns | Needs no messages, but loses the rest of the chain. Not built |
| Record every turn in a ring; the gateway selects afterwards | Chosen |

A slot has 56 bytes in three arrays. It holds a hash of the call ID, because the ID is a new string in every message and
would survive young collections. Gateways publish their selection through the control leader's relay, at most four times a
second; that is quadratic in the number of workers, and untested beyond three. Rings are scanned on a background thread.

**A wrong assumption.** Executors do not learn of commits promptly: a shard acknowledges with its next deliveries or by a
timer, so an idle cluster would have shown that timer as commit time. `CommitTimer` uses the existing
`RequestAcknowledgement` only below 100 batches a second.

Exchange messages carry no call ID, and adding one would store bytes, so participants' turns are not traced.
`TurnHistoryTest` checks that recording allocates nothing. The effect on throughput has not been measured.
