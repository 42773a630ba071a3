# Quick elections without spurious ones

Version: 0.1.0.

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

## Second design: the replica starts its own elections

### Problem

With one shard, an election stops the whole world. Clients should be served 0.5 s after a leader's death and 1.5 s after
it goes silent, and workers need about 200 ms of that. The design above notices a closed connection only at JRaft's next
random timeout, up to 250 ms later, and silence after 1 to 1.25 s. Its tie-break covers two candidates and one voter. With
five replicas, four survivors can split the vote two to two, which costs 4 s.

### Options

| Option | Assessment |
|---|---|
| Shorten JRaft's timeout to 20 ms | Its random order elects any replica, and the silence is still measured in time, so a follower that resumes from a pause suspects a healthy leader |
| Call JRaft's private `preVote` by reflection | One more dependence on internals |
| Give JRaft timers that expire only on request | Chosen. The timer factory is a public service interface |
| Do not sync votes, since the recovery gate distrusts the disk anyway | Unsafe with five: after a power loss, four replicas that have forgotten a term can elect a second leader in it |

### Decision

The node checks every replica each 20 ms, on the loop that receives heartbeats.

- `LeaderMonitor` gives up a leader whose connection has closed, or after 35 checks of silence. It counts checks, so the
  timeout is 700 ms on a healthy machine and longer on a saturated one.
- After 200 ms of silence the follower probes the leader over its own connection. An entry can have 160 MiB, and
  heartbeats queue behind it. Without the probe, each new leader would be deposed while it replicates the resent entry.
  This was found on paper.
- Replicas start elections one check apart, in the order of `LeaderPolicy`, and retry every 60 ms.
- A voter supports its candidate as if it already led, so slow disks cause no competing election. A candidate that has been
  refused retries after 80 ms, doubling up to 4 s.
- The vote file is overwritten in place. An election waited for six syncs with journal commits, and now for three data syncs.
  This gain was not measured by itself.
- A follower's lag now includes applying. Before, a restarted node counted as current, and could be handed leadership,
  while it was still replaying its log.
- A transfer submits its barrier before the state machine's leader stops, so the two overlap.
- An unanswered ReadIndex round is repeated after 1 s instead of 250 ms. Its heartbeats had kept followers from replacing a leader
  that could send but not receive, until it stepped down after 3 to 5 s. Also found on paper.

### Results

Single runs on two shared cores, at a load of at most 80 operations a second.

| Fault | Setting | Time |
|---|---|---|
| All of a leader's connections reset | Three nodes in one JVM, until a client's change has committed in all three groups | 94, 248, 61 and 54 ms |
| A leader goes silent | The same | 749 ms |
| SIGKILL of the leader, until "leading" | Six or eight processes, shortly after their start | About 0.5 s |
| Planned transfer, from "stopped leading" to "leading" | Six processes | 12 to 55 ms once the code has run; 75 to 240 ms in a JVM that has just started or on saturated cores |

The 248 ms came immediately after the previous fault had been repaired, probably while the third node was still
reconnecting. No run logged an election without a fault, including 40 s of overload with six JVMs on two cores.

### Restart of everything

The store's steps are: start the JVM, open the snapshot, read and verify the whole log (up to twice
`--checkpoint-log-bytes`), pass the gate, elect, and replay up to `--checkpoint-log-bytes`. Gate and election now take about
two rounds of 100 ms. Opening a log of 256 MiB took 440 to 570 ms from the page cache, which suggests at most 4 s for the default
size. I guessed that allocating an array per segment was the cost. One reused native buffer gave 370 to 520 ms, so it was
not kept. Reading every record takes only 120 to 210 ms; the rest is probably the bytewise scan of segment tails, which
that test's 1 MiB batches exaggerate. Both the scan and the replay shrink with `--checkpoint-log-bytes`.

## Third design: heartbeats have their own connection

Leases need a quorum round, whose heartbeats queued behind large entries. Splitting entries into fragments would still leave the
socket's send buffer, up to several MiB, ahead of them. So each peer gets a second connection for heartbeats, votes and statuses. Raft
tolerates the reordering, because a heartbeat names only an index that the follower has acknowledged. JRaft's probes stay with the
entries. A request's timeout of 10 s now starts once it is written; an entry that took longer to send would have been resent forever.

The timeout for silence is now 25 checks: 100 ms between heartbeats, a pause of 300 ms and a margin of 100 ms.

One run with three processes on 2 shared vCPUs:

| Fault | Result |
|---|---|
| 30 pauses of the leader for 300 ms, half of them under load | No election |
| SIGKILL under load, with 385 MB resident, until "leading" | 78 ms |
| SIGSTOP without load, until "leading" | 478 ms |

### A missed catch-up

JRaft 1.4.1 waits for a new voter in periods of 1 s, and checks its position only when a response to entries arrives. If the last one
falls between two periods, an idle group never finishes the change. Its main branch has a fix, but no release does. The leader appends an
empty entry each second while voters change. The test reaches the same state by changing JRaft's catch-up margin.
