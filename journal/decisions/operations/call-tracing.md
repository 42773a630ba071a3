# Call tracing

Version: 0.2.0.

**Problem.** An author could not tell which turn of a chain was slow or failed. A turn costs about 10 µs, so tracing may
not allocate per turn, store bytes, or add work to the sequencer.

| Option | Verdict |
|---|---|
| A sampling flag in `Chain` | Adds stored bytes, and is decided before anyone knows that the call is slow. Not built |
| Record every turn in a ring; gateways broadcast their selection, and workers scan for it | In 0.2.0. Removed |
| Each executor keeps only its own slow or failed turns | Needs no messages, but loses the rest of the chain |
| Record every turn in a ring; keep some on eviction by local rules; collect on demand | Chosen |

**The broadcast was quadratic.** Each gateway sent its selection to all nodes through the control leader, up to four times
a second, and most often when calls were slow. On 20 workers the `control` and `call-tracer` threads took 0.5 cores. On 200,
relaying took over a third of the thread that also ran the sequencer.

The broadcast mattered least where it cost most. The more workers share a load, the longer each ring lasts: by arithmetic,
about a minute on 200 workers, and a second on a saturated executor. For the latter, `RetainedTurns` decides on eviction,
when the commit time is known and the slot is about to be written anyway. A sample by hash gives complete chains without
agreement. A fixed threshold for slow turns would copy every turn under overload, and a token bucket would drop the
outliers, so the threshold rises with each retained turn. The price is that an old slow call may show only its slow turns;
each executor reports how far back it is complete, and the trace says so.

A slot holds a hash of the call ID and a copy of the names, in primitive arrays. 0.2.0 stored two references per turn
into a long-lived array, which dirtied its cards for every young collection. The copies raise an executor's memory from
3.5 to 10 MiB.

**A wrong assumption.** Executors did not learn of commits promptly: a shard acknowledged with its next deliveries or by a
timer, so an idle cluster would have shown that timer as commit time. 0.2.0 requested an
acknowledgement, but only below 100 batches a second.

**Other periodic work** was read, not measured, and is linear in the workers: per worker, one heartbeat with statistics a second,
one idle configuration poll in 8 s, and five probes a second to each store node. Only an operator's request is relayed to all
nodes. The script watchdog's 50 wake-ups a second stay, because that interval bounds how long a script allocates unobserved.

Exchange messages carry no call ID, and adding one would store bytes, so participants' turns are not traced.
`TurnHistoryTest` checks that recording allocates nothing. The effect on throughput has not been measured.
