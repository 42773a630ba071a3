# 200 workers on separate machines, with the clocked connection

## The question

On one 32-core machine, 23 JVMs and the load generator use 27 cores, and every thread waits for a core. That machine cannot show whether
one leader's link carries 200 workers, what period the clock chooses over a real round trip, or how long a failover takes when the
survivors have spare cores. 200 JVMs under this load need 20 machines of 8 cores.

## Setup

Three stores, the generator and each machine of ten workers had 8 vCPUs (AMD EPYC, shared hosts), and eight relays had 4. TLS was on. The network is a
tunnel with a 2 ms round trip, whose one thread on the leader takes 0.6 to 0.7 cores. Stores had default options, and workers `-Xmx2g -XX:ActiveProcessorCount=2`.
From run 2 on we touched the stores' memory once beforehand, because the host backs a page only at its first use, at under 1 GB/s. One run each.

| Run | Change | Commands p50 / p99, ms | Held | Ten workers killed |
|---|---|---|---|---|
| 1 | Flat sequencer and clock; 515,000 objects | 1,384 / 7,635 | No | Not measured |
| 2 | [No tick without credit](../../decisions/execution/tick-credit.md), one outbound queue per thread | 217 / 811 | No: ticks over 5 s late | 2.0 s; writes 1.3 s; none failed |
| 3 | Priority, shared compression context, later congestion; 2,000,000 objects for 600 s | 141 / 668 | **Yes**; steal 0.15 cores | 4.2 s; writes 3.0 s; none failed |
| 4 | 1,000 workers at scale 0.5 | 19,399 / 35,652 | No; 550,478 commands failed | |

Runs 2 to 4 passed the final check, and none had a false failover. Run 1 was stopped early.

## The sequencer waited for a CPU

In run 1 the sequencer was saturated at 80% CPU, which we first took for collector pauses. `schedstat` showed it runnable but not running for 20 to 35% of the
time. We changed priorities during run 2, for 12 s each, which also disturbed that run:

| Setting | Waiting | Its queue |
|---|---|---|
| Default | 16 to 35% | 1 to 17 ms |
| Pinned alone to the last CPU, which also took the disk's interrupts | 26 to 33% | 7 to 22 ms |
| The other threads at nice 10 | 15 to 17% | 5 to 12 ms |
| **The sequencer at nice -10** | 12 to 15% | 1 to 2 ms |

The windows differed in their checkpoints and compactions, so this is a hint, not a comparison.

## Cold compression contexts

Outbound compression took 0.67 cores for a few tens of MB/s. Each of 200 connections had its own window and tables, which we took to be cold at every frame. With one context per thread
and no history, the socket threads fell from about 2.6 to 2.25 cores at 18,000 frames a second, and the leader sends 92 instead of 83 MB/s.

## Where run 3's time goes

- **Steady state.** The period is 9 to 15 ms, and 25 ms or more during a checkpoint. The sequencer's queue is 4 ms and a commit takes 20 ms on average. A query of one
  hop takes 67 ms at the median, and a trade 300. An idle chain of five already takes 37 ms through the relays. The leader's link carries 43 MB/s in and 93 out, in 49,000 packets.
  Its machine has 1.2 to 2 idle vCPUs. No single thread is at a hardware limit; shorter chains (local delivery) would gain the most.
- **The kill.** The leases expired after 0.39 to 0.54 s. The reader threads then used up to 1.45 cores for 3 s, presumably for the logs of 19,221 objects, during a checkpoint.
  In run 2, with a quarter of the objects stored, they used 0.6 cores for 2 s. Letting followers send the logs is the next thing to try.

## 1,000 workers

The tunnel was 90% busy and commits took 0.5 to 2.3 s, with the sequencer at 40%. The period was at its ceiling of 100 ms, which still allows 10,000 frames a second each way;
renewals and probes come on top. Tick credit cannot help, since the number of frames does not depend on the ticks. Candidates: a ceiling that grows with the
fleet, probes that share the renewals, and one connection per machine.
