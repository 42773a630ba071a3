# One renewal per worker, with a ping beside it

Version: 0.3.0.

## Problem

An idle worker cost the leader 52 packets a second: 30 for renewals, 15 for reachability probes and 7 others. An exchange is three packets, because
the next one follows after more than the 40 ms of a delayed ACK. Each renewal also queued a sequencer task, although a socket thread had answered it.
[1,000 workers](../../measurements/0.3.0/fleet-runs.md#1000-workers) saturated the leader's network by packets.

## Options

| Option | Packets at the leader | Result |
|---|---|---|
| Count renewals as reachability | 15 fewer per worker | Rejected: followers get no renewal, and their counts decide where leadership goes |
| **A ping to every store node on the renewal connection, in the same write as the renewal** | 15 fewer per worker | Chosen |
| Renew in the data frames, and on the renewal connection only when that is late | Up to 30 fewer again | Not built. At a period of 100 ms, a round trip through the frames takes most of the renewal interval, and a fallback would have 45% of the lease instead of 70% |

One `Renew` names all of a worker's registrations. That saves no packet, since the transport already wrote them together. But the lease now grows with
the number of workers above 500, and no longer with their executors. The socket thread stores the link and the load in the `LeaseTimer`, so the
sequencer sees only the renewal of an unknown registration, or one that needs a quorum round.

The packet counts after the change are computed, not measured. For 1,000 workers, whose lease is 800 ms, the background falls from 37,000 to 22,000 a second.
Frames at a period of 100 ms add 30,000 with their ACKs, so that fleet remains near the limit of the tested network.
