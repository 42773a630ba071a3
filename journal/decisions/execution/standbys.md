# Standbys for objects with long logs

Version: 0.5.0.

## Problem

A failover prepares its copies between the suspicion and the expiry, about 0.1 s. The auction house's log takes several times that
to read and decode, so it was loaded last, and its worker's failover took 3.0 s.

## Design

A standby is the first step of [the handoff](prepared-handoff.md), repeated. Every 250 ms the leader sends the object's reserved successor the position of
the log if that has changed, and the successor reads the tail from a follower. It needed no message of its own, and nothing replicated.

| Question | Chosen | Rejected, without being built |
|---|---|---|
| Which objects | A log of 1 MiB, and 3 s of activity. It is kept down to 256 KiB, because a snapshot shortens the log | A measured load time, which an object that has grown while active does not have. All objects: twice the heap, and every delta decoded twice |
| How the tail arrives | The successor reads it, as in a move | The leader forwards records: work for the sequencer in every turn |
| After a snapshot | The log is read again. That also frees the nodes which an open copy must keep | Continuing across the cut, which would never free them. Meanwhile there is no standby, for the time of one load |
| Memory | Only while the worker's objects take under 25% of its heap, so a standby never keeps one from growing. A decline suspends it for 30 s, doubling to 16 min | A budget of its own |
| A copy that ends its process | A second loss of the standby's worker within a minute suspends it in the same way, so it cannot end one worker after another | |
| Suspended handlers | Replayed on the copy, which has no host and so can publish nothing | |

## Cost

Measured in the simulator, for 120 s of writes of 2 KB every 20 ms or so. Heap is the workers' own estimate at the end. The standby reads about what the owner writes, snapshots included.

| State | Sent by the owner | Sent by the followers | The owner's heap | The standby's |
|---|---|---|---|---|
| 0.2 MB, without a standby | 21.2 MB | 0.02 MB | 1.6 MB | None |
| 1.2 MB | 22.5 MB | 21.9 MB | 3.6 MB | 5.0 MB |
| 3 MB | 20.6 MB | 20.1 MB | 7.2 MB | 12.5 MB |

A standby has no lease, so it causes no failover. The sequencer visits 65,536 headers a second. In the simulator, an unchanged object's log is not read again, and a failover of 1.2 MB moves under 100 KB.

## Result

`bench --scale 1 --stored-objects 1 --faults auction-kill` on 32 vCPUs, in the four runs from which the host withheld no CPU (before the planner, and with ticks still catching up): all objects of the auction
house's worker were loaded at 0.23, 0.24, 0.24 and 0.26 s, about 20 ms after their grants.

**The Recovery figure did not follow: 2.4, 4.0, 4.3 and 11.6 s.** The house had an executor almost to itself (about 100 objects). Its successor
had 15,000 others and no machine code for the house's functions, and clients got `overloaded` for seconds. We had assumed that the load was the
whole problem. A standby cannot warm that code, because the log has the deltas of finished handlers but not their inputs.
