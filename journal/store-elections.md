# Quick elections without spurious ones

## Problem

Commits should resume within 1.5 s of a leader's failure, yet six JVMs on two cores can stall for hundreds of
milliseconds. JRaft derives five intervals from one election timeout T and checks for silence only once per T, so
detection takes between T and more than 2T. The spike's T = 300 ms is too eager; T = 1 s would take over 2 s.

## Decision

`RaftNodeOptions` separates the intervals, through JRaft's public API:

| Interval | Value | Reason |
|---|---|---|
| Heartbeat | 125 ms | |
| Check for silence | every 125 to 250 ms | Bounds the detection delay |
| Tolerated silence | 1 s; none once the leader's connection has closed | A dead process closes its sockets. Pre-vote makes a wrong suspicion harmless |
| Wait for votes | 4 s | A vote takes several syncs in a row; a short timeout would livelock on slow disks |
| Leader without a majority | 3 s | Reads use ReadIndex, not a leader lease, so this is not a safety matter |

A split vote would now cost 4 s, so ties are broken in the pre-vote: of two replicas that grant each other, the higher
name withdraws for 300 ms.

Rejected on paper: sending oneself `TimeoutNow` when the connection closes. It skips the pre-vote, so one follower's
broken connection would depose a healthy leader. JRaft's election priorities were also rejected for spreading leaders:
they delay the election when the preferred node is the dead one. Leaders instead hand over once it is up to date.

## Proposals form a prefix

JRaft may reject one proposal and accept the next in the same term: when its disk queue is full, and during a transfer
that then times out. `LeaderLog` holds proposals back before the queue fills, and a transfer first stops the state
machine's leader and commits a barrier entry.

ReadIndex in JRaft counts only the newest configuration, not both halves of a joint one. Voters change one at a time, so
their majorities always intersect.

## Bug: leadership was handed back to a paused node

Pausing a leader's process showed two stalls of about 1 s each instead of one. The logs had the new leader stepping down
640 ms after its election. The paused node's last status was still within its 2 s lifetime and said that its replica was
up to date, so balancing began a transfer that could only time out. A successor must now have reported the current term.
