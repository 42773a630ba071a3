# Followers compile the leader's code in advance

Version: 0.5.0.

## Problem

At the full load, a killed leader was replaced after 0.15 s, and the stalled commands ended after [2.1 to 3.0 s](../execution/failover-cost.md#result). A follower never runs the
leader's code. In the first 2 s after an election at scale 0.2, the new leader's JVM loaded 154 classes, compiled 824 methods with C1 and 347 with C2, and discarded 139 compiled ones.

## Design

Once a node has applied 5,000 records a second for 5 s, `LeaderWarmUp` runs production shards and leaders with synthetic executors and a synthetic gateway, in the memory of one thread.
It takes 12,000 steps of at least 1 ms, with 8 elections and 8 failovers of 3,000 objects, and is then discarded. It shares no state, file or socket with the node. Leaders run it too, for the failover's code.

| Question | Chosen | Rejected, without being built |
|---|---|---|
| When | Once, under load. A small cluster does not need it, and compiled code stays | At the start: every node of every test would compile for seconds. Continuously: nothing to gain |
| With what | The real event loop, clocked connections and meter registry, because C2 specializes each call on the classes that it has seen | A simulated clock, which would invalidate every method that reads the time |
| Raft and sockets | Left out. Their code runs once per entry or frame, and followers run most of it | A real cluster in the process, with ports and files |
| The input | Synthetic | A shadow leader on the real log: a leader marks the replicated state's messages and pins its handles |

An [earlier decision](cold-nodes.md) rejected this, because real traffic would take other branches. It does: about as many methods are invalidated as before, half of them in Netty, JRaft and the JDK.
But those are recompiled one by one, while their callers and callees stay compiled.

## Result

| A leader is killed | Before | With the warm-up | Also without C2's uncommon traps on store nodes |
|---|---|---|---|
| Scale 0.2 on 8 cores, one run each: writes; Recovery, s | 0.61; 1.15 | 0.48; 0.67 | 0.37; 0.60 |
| The new leader's C1 and C2 compilations; invalidations | 824, 347; 139 | 364, 188; 141 | 466, 169; 59 |
| Scale 1, 515,000 objects, 32 vCPUs: writes, s | 0.77 to 0.90 | 0.86, 0.52, 0.51 | 0.45, 0.60, 0.50 |
| Recovery, s | 2.99, 2.40, 2.07 | **1.22, 1.21, 0.93** | 1.20, 1.28, 0.81 |

The last two columns at scale 1 alternated (b338d2e4); the first is from other runs, with 2,000,000 objects. In the first run with the warm-up, ticks were still catching up, and the load was not held.
`PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0` gained nothing that three runs show, and are not used.

On a saturated machine the warm-up ends about 25 s after it began. A leader that is elected earlier is partly cold. Its processor time was not measured, and competes with a cold start.
Whether it still pays beside [method profiles](../operations/method-profiles.md) is open: the one comparison ran on an overloaded machine. With profiles, it halved the new leader's compilations (C1 512 against 974; C2 88 against 185).
