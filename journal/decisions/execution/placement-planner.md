# One planner, and health judged by service

Version: 0.5.0.

## Problem

Three sets of rules moved objects: `Rebalancer` by count and load, `ExecutorSelector` for unowned objects, and the moves to peers. Each had
tolerances that were tuned not to undo the others'. None knew memory, single hot objects or groups. A worker that renewed its lease counted
as healthy, however slow. With a round trip of 1.2 s its objects answered nothing, and no node logged a warning.

## Design

[Architecture](../../../ARCHITECTURE.md#one-planner) has the parts, and [execution](../../../worker/README.md#placement) the rules.

| Question | Chosen | Rejected, without being built |
|---|---|---|
| What is planned | Ordinary objects as a count with a mean cost; costly ones by themselves. The plan grows with the executors only | Every object, or hash buckets with reported costs: a scan on each executor, and 64,000 items |
| Finding hot objects | A sample per 0.5 ms of turns | `CostCounter`, which lags 4 to 8 s and restarts with each move |
| Groups | A key in the object's header, set by one command per 50 ms. It survives elections and restarts | Keeping an expired registration's objects together, which fails after a drain. A field in each record, which touches the hot row |
| Successors | A weighted hash of the group key | A stored successor per object |
| A worker's health | Probes from the leader on a data connection, answered by the lease loop | Answers by the executor: a long turn would evict one worker after another |

Thread CPU time of one round, with 300,000 objects, on a shared machine. Only the first column is on the sequencer; it was measured on the tests' model of that step.

| Executors, hot objects | Input | Plan | 20,000 successors |
|---|---|---|---|
| 20, 0 | 0.09 ms | 0.16 ms | 1.6 ms |
| 1,000, 0 | 1.7 ms | 2.5 ms | 1.4 ms |
| 1,000, 100 | 1.8 ms | 8.3 ms | 1.5 ms |
| 8,000, 100 | 13 ms | 69 ms | 2.4 ms |

## The full world

`bench --scale 1 --stored-objects 1 --gateways 4 --warm-up 50 --duration 12 --faults worker-slow --fault-duration 9`, alternately, on 32 vCPUs of an AMD EPYC.
The planner lacked the remedies for steal time and cold starts of the next table. No run had a violation.

| | Before (8bd72d9f) | With the planner |
|---|---|---|
| Cores stolen | 0.08, 0.01, 0.57 | 0.05, 0.02, 1.37 |
| Load held | No, yes, yes | Yes, yes, no |
| Local turns, thousands a second | 268, 297, 296 | 305, 315, 293 |
| Cores of workers and stores | 21.5, 21.1, 21.3 | 21.3, 21.5, 21.5 |
| Commands, p50 | 36, 20, 33 ms | 22, 21, 60 ms |
| Commands, p99 | 225, 80, 215 ms | 120, 133, 709 ms |
| Activations a second | 5,607, 3,910, 4,995 | 5,503, 4,091, 9,837 |
| A worker runs a fifth of the time: normal after | Never, in 9 s | **2.0, 1.5, 1.0 s** |
| The p99 of those 9 s | 3,228, 2,638, 2,654 ms | 330, 239, 397 ms |

In the last run the planner probably moved objects because of the steal time, and may have made the tail worse.

## Wrong guesses

| Guess | What happened | Now |
|---|---|---|
| The count is one more pressure, equal to a load of 0.3 | Busy time is largely fixed overhead. New executors stopped at 4,400 objects against 5,500, for 90 s. A weight of 0.5 instead pushed objects onto hot executors | Counts are evened out only below the load that the objects need |
| An executor should ask for objects by its highest recent load | One spike in 10 s blocked it | By its median, and only up to the mean count |
| A destination's reports, scaled by count, predict its load | Zero stays zero, so 19 of 20 overloaded objects moved to one executor | A transfer carries its load. A saturated executor takes none, and gives half of its excess per round |
| Moving an overloaded object is harmless | The new executor had to detect the overload again, and its callers were released meanwhile | A root that is stopped stays so while its messages are late |
| A standby's copy counts as used memory | Its executor looked full, and objects could not grow | Copies count only toward the limit of 70% |
| Two seconds of round trips above three times the peers' mean a slow worker | On 20 virtual machines without a fault, workers lost their objects 26 times in 9 minutes, at 26 to 66 ms against 5. A throttled worker has the same mean | Such a delay must last 20 s, unless the worker itself measures that it hardly runs. Not run on those machines again |
| Load is always worth balancing | During a cold start, objects moved back and forth at 1,500 a second between saturated executors | Not above a level of 0.8 |
| Ten probes a second show packet loss | On a connection of their own, after 22 s | Up to 50 follow a late one, 10 ms apart: 3.1 s. Only `chaos` shows this gain; the simulator's test passes without it |

## Leaders

The earlier rule compared the upper quartile of round trips. A leader that had lost half of its cores stayed, and under load another group moved three times in 50 s,
because an idle follower always answers sooner. Each new leader then ran cold code. The rule now uses only figures that a leader's load does not raise: the shortest
round trip, stalls that look like retransmissions, and the processor time that is withheld (`StallMeter`). The latter is averaged over 20 s, unless it exceeds 65%.
In the same 9 minutes on virtual machines, three of four shards and the control group moved once each. On 8 shards at three times the mesh's load, one group
still moved three times in 160 s, twice to the same node, and the last move preceded a collapse. The log does not say which figure caused it.

Packet loss and steal time do rise with a leader's load, though: the tunnel dropped packets of busy machines, and an idle vCPU has no time to lose. A node cannot tell that from its own figures, but its successor can. If that shows
the same kind of symptom at once, it stays (`SlownessHistory`). Latency and throttling still move a leader every time. The log now names each node's figures. Only unit tests show this; it has not run on noisy hosts.
Its cost: a successor whose own link begins to lose packets within 10 s of such a transfer stays too.

In a zone's loss on virtual machines, the follower with 64% steal time won the election against one with 38%, and handed over 0.9 s later, so the wait for the dead workers' leases began again: 4.3 s instead of 0.5 on the other shards.
Such transfers now wait for the recovery. A follower that has granted a pre-vote also postpones its own candidacy by 80 ms, since the tie-break by name could otherwise undo the ranking; that this happened there is a guess.
The follower with the longer log still wins, whatever its rank. A new leader cannot expire the workers that died with the old one sooner than after 1 s: closed connections do not prove that the old leader has stopped renewing.

## A hot object's successor

The auction house takes about two thirds of an executor, and its successor had a full share of other objects. The planner now lowers that executor's level until the house fits at 1.6 times its load, a guess for its backlog and cold script.
The successor keeps at least a fifth of its objects, so that the runtime's code stays compiled, and all reserves together take at most 6% of the executors: in a small cluster the others could not take the load.

| Rejected, without being built | Why |
|---|---|
| Running sampled calls on the standby's copy, to compile the script | A standby runs nothing, by the design's rule. It would also need a second copy, since the tail must apply to an unchanged one |
| Moving the object to its successor and back | Each move would cause the cold period that a failure only may cause |
| A reserve that depends on the cluster's load | The successor would shed and fill whenever the load crosses the threshold |

The first version refilled the successor with 559 objects after 38 s: its few objects give a poor estimate of their load. It now asks for objects only far below its target.

## Workers that are slow only under load

With 1,000 workers on virtual machines, objects were taken from a worker 93 times in 8 minutes, 57 times on one host with constant steal time. An empty worker answers its probes in time, so it got objects again after 10 s.
After a moderate delay it now waits 150 s, doubling. That is shown in the simulator only.

## Faults

One run each, on a machine that other tests shared.

| Case | Before | After |
|---|---|---|
| A worker's round trip is 1.2 s | Its objects stop | They move; no call is lost |
| Heaps of 1 GiB and 256 MiB | Half of the calls fail in round 5 | None fails in 7 rounds; 146 and 54 objects |
| A sweep over 40,000 stored objects | Logins take up to 25 s | Up to 0.21 s |
| Five hot objects on one executor | Three executors, at 84, 86 and 49%; p50 77 ms | One each, in two runs: at 37 to 42% with a p50 of 17 ms, and under steal time at 69 to 82% with 162 ms and refusals |
| `chaos`: a worker is throttled; gains 600 ms; loses 5%; gains 1.2 s | | Empty after 2.2; 2.7; 3.1; 3.1 s |
| `chaos`: a leader is throttled; gains 600 ms; loses 5% | | Replaced after 2.4; 3.2; 2.6 s |

With three workers added to three, at scale 0.1 on 8 idle cores, the p99 fell from 168 ms (1c8fbdd1) to 69 ms, and the longest call from 1,884 to 506 ms. In another run the
executors were within 1% of each other between 22 and 33 s after the processes' start. `bench` reports `NOT even` there: it compares workers, and the added ones had one
executor instead of two. Three of six drained in 8.9 s, and the longest call took 184 ms. At scale 0.15, a restart of everything gave writes after 19.5 s, and the last client had reconnected after 43 s.

`bench` now exempts the hot object's owner and successor from that comparison. With one executor on each worker (437a5266, scale 0.1, no method profiles, on 8 cores of a busy machine), three added workers were ready after 7.2 s and even after 39.6 s.
The p99 was 169 ms and the longest call 1,606 ms; the calls over 0.5 s fell into the 3 s in which the new JVMs ran their first turns. An earlier run, at a load average of up to 250 on that machine, had a p99 of 5.6 s, took 53 s, and left 242 commands unsent after a scale-in and the workers' return.

## What remains

- **Adding workers misses its target** of 250 ms on that machine, and was not measured at full size. Neither were a restart or a cold start, for which the compilers are the limit.
- Packet loss was only emulated, by delaying 5% of a proxy's reads for 200 ms.
- A hot object's successor has not compiled that object's script.
- Leaders of different shards plan the same executors without knowing of each other.
- A group is a star around one peer. Chains, cliques and partition keys form none.
