# Recovering a worker in 0.6 s

Version: 0.2.0. Partly superseded by [One prepared handoff for moves and failovers](prepared-handoff.md).

**Problem.** Seen from clients, 65e9703 needed up to 4.7 s after a worker went silent and 4.1 s after the auction house's
worker was killed. The targets are 0.6 s (killed), 1 s (auction house) and 1.5 s (silent). Reading the code gave four
serial parts: a lease of 1 s, or 2 s of silence; reading 15,000 logs; sending them; and decoding them on the executors,
where loading had four visits for each one of an input.

The changes landed together. Their single gains were not measured, and the costs below are estimates unless stated.

## Renewals

| Option | Verdict |
|---|---|
| 400 ms, renewed every 50 ms with a quorum round, as designed | 40,000 frames/s on 1,000 workers, of about 100,000 that a leader can send and receive. A renewal also crosses the sequencer's queue three times, so overload would let leases lapse |
| Expire at once when the connection closes | A middlebox can reset one end only, and two workers would run one object |
| Answer on the socket thread, bounded by the latest quorum round | Built |

No lease ends later than 1 s after the start of its leader's latest successful quorum round, and a new leader expires nothing
in its first second. A renewal then needs one uncontended lock and no other thread. It is sent four times per lease.
Leases grow above 500 registrations (800 ms at 1,000), which holds renewals at 5,000/s. A worker also asks for four
times its recent round trip: with a fixed 400 ms, a slow link or a saturated machine would never have a valid lease.

A lapse costs only a pause, but an expiry reloads objects, so the two have different timeouts. A registration expires
with its lease only if both of its connections have closed. Silence takes 1 s. A late renewal raises that to four times its
delay, up to the former 2 s, since saturation usually grows gradually. Time does not count while the sequencer or the link's socket
thread is stalled, or while a renewal waits for a quorum. The last was a false failover in the old code: a worker sends no
third unanswered renewal, so a slow quorum looked like a silent worker.

The price: the leader and a worker lost together cost the election plus 1 s, and losing more than half of the workers at
once costs 2 s, because the leader first suspects its own network.

## Preloading

The design has the grant carry the rest of the log. A dead worker writes nothing more, so we wait for its last batches
(one barrier), send whole logs, and grant by header if the version is unchanged. Otherwise the whole log is sent again.
That needs no code to extend a decoded log.

Decoding moved to at most two background tasks per executor. A busy auction house always has suspended handlers, whose
replay needs the engine, so the task builds the state up to the oldest of them. Frames under 16 KiB are decoded in place.

Reading the arena off the sequencer was rejected: its pages are recycled at checkpoints, so readers would need pinning.
Steps of 256 objects with prefetching were enough on paper. The expiry itself is still one step over all of the worker's objects.

## Placement

"Fewest objects first" sends a whole failover or drain to the worker that restarted last, whose JVM is cold. Weighting
recent grants into the count was rejected, because rebalanced objects would then return to their peers. An executor is now
preferred for 1% of a share per 500 ms, and the rest is spread evenly.

After a restart of everything, background decoding would let the first worker load the world much faster than it can run
it. For 6 s it takes at most 1.2 shares of the previous number of executors. Load was rejected as the signal: it is averaged over 2 s.

Limits that applied per shard were raised: credit from 512 to 1,024 objects, shedding from 250 to 1,000 per round, and the
timer scan from 50,000 to 300,000. Due timers now load 64 headers per step; before, all were read in one.

## Results

| Simulated time, `FailoverTest` | Until every object of the victim has acknowledged a write |
|---|---|
| Killed, with one object of 3 MB | under 450 ms |
| Paused | 900 to 1,050 ms |
| Killed with the leader | 1,000 to 1,100 ms after the election; other workers' objects under 100 ms |

One run of `bench --workers 3 --scale 0.003` on 2 saturated cores (calm p99 113 ms), without a violation:

| Fault | Writes acknowledged | With reconnected players |
|---|---|---|
| Auction house's worker killed, 357 objects | 0.65 s | 0.83 s |
| Worker paused, 516 objects | 1.38 s | 2.16 s |
| Store leader killed | 0.35 s | 0.41 s |

## A failure on the way

`CrashLoopTest` failed: 53 innocent objects were late. The first guess was a lost wake-up, since one life of the worker lasted 6 s.
The cause was that an idle session's batches are acknowledged by a timer, after 20 to 40 ms. An isolated probe waits for two
acknowledgements, and about 80 probes ran in a row. An executor that waits for a commit now requests the acknowledgement.
