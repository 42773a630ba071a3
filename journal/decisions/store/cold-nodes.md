# Cold nodes: a new leader, and a restart of everything

Version: 0.3.0. Partly superseded by [Executors attach with hashes of their leases](lease-hashes.md) and [Followers compile the leader's code in advance](leader-warm-up.md) and [Nodes start with method profiles](../operations/method-profiles.md).

## Problem

At scale 1 with TLS on separate 8-vCPU machines, a killed leader was replaced after 0.17 s, but writes resumed after 2.8 s and stalled commands ended
after 8.7 s. We had expected the lists of leases in `Attach` to be the cause, and planned to send hashes. They were 9% of the new sequencer's first 3 s.
The JIT compiler took 2 to 3 cores for 7 s, because a follower never runs the leader's code, and that code was slow meanwhile.

## Options

| Option | Result |
|---|---|
| **Less inlining on store nodes, as on workers** | Chosen. In one run, the compiler was done after about 2 s on the node with it, and after about 4 s on one without. Their recoveries took 2.7 and 4.1 s |
| Method profiles in the start-up cache (JEP 515) | See below; [adopted in 0.5.0](../operations/method-profiles.md). Not measured for an election |
| Followers rehearse with a private shard and synthetic workers | Not built. Real traffic would take branches that the rehearsal did not, and invalidate that code |
| Attach with hashes of the leases | Not built. It could save at most 0.2 s |

32 vCPUs, scale 0.8, commit 9aac7f0, one run each. A run with default options was disturbed by 2 cores of steal time, so there is no baseline.

| | Profiles | Profiles, eager compilation, 1,100 MB young generation | 1,100 MB young generation |
|---|---|---|---|
| First p99 of the warm-up | 606 ms | 166 ms | 1,212 ms |
| Steady p99 | 88 ms | 64 ms | 64 ms |
| Pauses of 16 workers in 30 s | 145 | 47 | 47 |
| Hot swap, p99 | 848 ms | 725 ms | 569 ms |
| Restart, until all tick | 27.5 s | 24.9 s | 19.1 s |
| Memory of all nodes | 24 GiB | 40 GiB | 42 GiB |

Profiles helped only the first warm-up, and training adds two minutes to a build. The larger young generation costs 1 GiB per worker, and is not the default.
No other collector was compared.

## A restart

Workers began to load the release only after the shard had a leader, 10 s after the kill, and needed another 6 to 9 s. They now initialize the script engine
at their start, and load the release when the control group names it. A starting gateway delays WebSocket handshakes instead of refusing them after TLS.
With all three, and a start-up cache that the first run lacked, objects were granted from 13 s on instead of 17 s. None was measured by itself.

What remains is the workers' CPU. In its first 20 s a worker spent 10.0 CPU seconds compiling, 5.6 in its executor, 2.9 in its gateway, 1.8 loading the
release and 1.0 decoding logs. The cause of a hot swap's p99 is not known; the profile missed the swap.
