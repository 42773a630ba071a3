# One shard and 200 workers on separate machines

## The question

On one 32-core machine the new commit path holds the full load, but 23 JVMs and the load generator share its cores, caches and disk.
The full deployment has 200 workers on machines of their own. Does one leader carry 600,000 turns/s when it has 400 busy links instead of 40,
TLS, and a real round trip? 200 JVMs do not fit on the 32-core machine under this load, so only more machines can answer that.

## The answer: not yet

26 virtual machines of 8 vCPUs: 3 stores, a load generator with one worker, 2 for relays, and 20 with 10 workers each. TLS, a minimum round
trip of 2 ms, one shard, `--stored-objects 1`. The machines' network is a tunnel that costs about one core on the leader even when the
cluster is idle, with 22,000 segments a second of probes and renewals. Each row is one run.

| Seed | Scale | Change | Result | Leader |
|---|---|---|---|---|
| 121 | 1 | 6 relays on 2 machines | Not held. The relays' tunnels saturated | Sequencer 95%; its queue 79 ms; commits 113 ms; 76,000 segments/s in and 135,000 out |
| 122 | 1 | 8 relays on 8 machines | Not held: all 150,000 ticks/s, 170,000 calls/s falling to 140,000. Steal at most 0.5 cores | Sequencer 95%; queue 46 ms; wait for a frame 62 ms; commits 150 ms; TCP round trip 14 ms |
| 123 | 0.5 | Constant cost of a lease's end | Latency still growing after 60 s, p50 1.7 s; stopped. Steal 0.01 | Not read |
| 124 | 0.5 | [A wider frame budget](../../decisions/store/frame-pacing.md#a-wider-budget-did-not-help) | Not held: 46% of commands sent, p50 24 s. The final check found no violation. Disturbed: steal 2.9 cores | Queue 46 ms; wait for a frame 35 ms; 0.21 frames in per turn; idle chain of five 31.5 ms |

In run 122, 75% of the sequencer's samples were in applying commands, of which 19 points were [a scan that is now fixed](../../decisions/store/message-backlog.md#what-failed),
and 11% in early routing.

## What to try next

1. Fewer frames toward the leader: 0.21 per turn here, against 0.05 with 20 workers. An executor sends a frame for nearly every tick,
   and a gateway for nearly every command. One connection per process, and ticks that wait for the next frame, would both cut that.
2. Early delivery stops when a commit is 20 ms late, and commits averaged 30 ms even at scale 0.5.
3. The pacer's timer shares the sequencer's queue and saves at most 2 ms of budget, so a long queue may also starve the links.
4. Two shards on six store nodes, which has not been measured.
