# Executors attach with hashes of their leases

Version: 0.5.0.

## Problem

With [warm code](leader-warm-up.md), a new leader at the full load was elected at 0.12 to 0.19 s, and its last executor attached 0.14 to 0.26 s later (six kills). At a fifth of the leases that took 0.08 to 0.10 s.
Each executor visited its 20,000 activations five times and encoded their IDs, and the leader decoded and looked up 400,000. Stalled commands end at about 2.5 times the outage, so each part of it counts that much.

## Options

| Option | Assessment |
|---|---|
| **A 64-bit hash of each ID and epoch** | Chosen. Both sides keep them up to date: the executor in a map, and every replica in an array per registration. Neither touches an object to compare them. It costs about 30 bytes per active object on a worker and 12 on a replica, by construction |
| One digest per registration | At 4,000 activations a second, an election nearly always loses some grants, so the list would be needed anyway |
| Digests of 1,024 buckets, and lists for those that differ | 8 KB instead of 200 per executor, but the leader must still mark each object's queue as deliverable. A second format for no gain on the sequencer |
| Replaying each registration's changes since a sequence number | Needs a replicated counter, and is not self-checking |

A collision cannot make an object run twice, because the applier checks the epoch. It could leave one lost grant unnoticed until the next attachment.

The executor now visits its activations once, when the link closes. Followers also start the election 2 ms after the leader's connection has closed, instead of at their next check, up to 20 ms later.

## Result

Scale 0.2 on 8 cores of a shared machine, one kill each; seconds from the signal. The two changes were not measured apart.

| | cd68285d | With the warm-up | Also these changes | Also method profiles |
|---|---|---|---|---|
| Elected | 0.24 | 0.17 | 0.14 | 0.11 |
| Last executor attached | 0.41 | 0.27 | 0.22 | 0.19 |
| Writes | 0.61 | 0.48 | 0.42 | 0.35 |
| Recovery | 1.15 | 0.67 | 0.61 | 0.65 |

In the last run other work disturbed the cores: its steady p99 was 285 ms instead of about 100.

Two later kills in these runs took 2.0 s (a silent leader) and 2.2 s, because the node that had just restarted won the election by its name. Such a node is now ranked last, and its peers' candidacies get a lead of 80 ms.

With that, two kills 17 s apart took 0.54 and 0.90 s (writes 0.31 and 0.43; 437a5266, which also has other changes), against 1.29 and 1.06 s on cd68285d (0.75 and 0.50) directly afterwards. The second election chose the warm node.
The newer run did not hold the load: the start's missed ticks were still catching up, its steady p99 was 367 ms against 139, and its store nodes used 2.7 cores against 2.1. The warm-up ran until 5 s before the first kill, and probably has a part in that.
None of this was measured at the full load.

## What stands in the way

- **A killed process closes its sockets after 0.05 to 0.15 s,** when Linux has ended its threads and freed its memory. A thread with a descriptor table of its own could hold a socket that closes sooner. It was not built: that thread can use
  neither Netty nor TLS nor load a class, and a failed machine closes nothing anyway.
- **Long chains end 0.3 to 0.7 s after the last write** at the full load. The steady state's slowest command takes 0.25 s, and the missed ticks probably compete with those chains.
- **With three nodes, a second failure needs the restarted node for its quorum,** while that is still compiling.
