# A failover that does less work

Version: 0.5.0.

## Problem

At the full load, a worker's failover took [1.2 to 1.5 s](../../measurements/0.5.0/first-full-load.md), on a machine with few idle cores. Its longest step was
reading logs from the followers' RocksDB. A run with three workers also showed a cliff: the sockets closed late, most objects had no successor at the expiry,
and the placement of unowned objects, which waits for credit, took 2.4 s.

## Changes

Times are those of the last object. Only the fourth and fifth rows compare two builds that differ in nothing else.

| Change | Evidence | Steady cost |
|---|---|---|
| Followers keep the saved logs of resident objects in memory (`SavedLogCache`) | From the last request to the last log: 0.45 s before (2,000,000 objects); 0.02 to 0.18 s in four kills (515,000). Readers took about 6 µs per object in one profile | Up to an eighth of a follower's heap, and twice that during a checkpoint, which copies it all. Its CPU was not measured |
| One `Failover` command, encoded while the lease runs out. An incomplete plan is completed at the expiry | With three workers, writes took 0.79 s instead of 2.67, together with the cache and the next row but one (one run each; the slower had more steal). From proposal to application it **gained nothing** at first: 60 to 130 ms against 90 | None |
| The failover's prefetching is code that every grant runs. Its own loops are interpreted, and so overlap no cache misses | Proposal to application is now 30 to 70 ms. Less contention has a part in that | One more pass over each grant |
| Ticks restart with the smallest window in a large failover | Recovery 1.52 and 1.28 s against 2.93 and 1.90; unaffected p99 680 and 553 ms against 1,540 and 827. Those clusters were still catching up on ticks | None. See the next row |
| The store's sockets get a duplicate at a high descriptor, because Linux closes those first (`CloseOrder`) | 3 to 6 ms instead of 47 to 60 behind 2,000 clients, in `experiments/close-order`. At the full load, suspicion came at 0.06 to 0.10 s instead of 0.10 to 0.35, with other changes | One descriptor per socket |
| That window is then held for up to 0.2 s, at the suspicion and at the expiry. A failed object's missed tick runs when it loads | Not measured alone | The shard's other ticks and timers are late: their p99.9 in the fault's phase is in the bucket up to 1 s, twice up to 2 s |
| A new leader's socket threads prepare what is resent, which its sequencer had done; it announces itself before it starts; ticks yield to it | **No demonstrated gain**: writes took 0.77 to 0.90 s against 0.99 in one earlier run, and Recovery is no better | A thread handoff when a link opens |

Not built: undecoded copies of all objects on their successors. They would need each log again after every snapshot, about 3,000 reads a second.
Also rejected: committing the expiry before the lease has ended and withholding the grants. A new leader would not know to wait.

## Result

`bench --scale 1 --duration 8 --fault-duration 4 --repair-duration 6`, three runs of each setup, alternately, on 32 vCPUs of an AMD EPYC. All held the load, without a
violation or a failed command. They include the planner and this version's changes to the hop. Seconds from the signal.

| | 07bc7c77: 2,000,000 objects, built-in gateways, `--warm-up 70` | 69cb86a6: 515,000 objects, `--gateways 4 --warm-up 55` |
|---|---|---|
| Steady p99, ms | 99, 90, 114 | 227 (the host withheld 90 s of CPU), 65, 78 |
| **A worker is killed: Recovery** | **0.74, 0.78; 0.85, 1.31; 0.94, 0.95** | **1.01, 0.66, 0.64** |
| Suspected | 0.06 to 0.10 | 0.08 to 0.11 |
| Expiry proposed; applied | 0.21 to 0.26; 0.24 to 0.31 | 0.23 to 0.27; 0.27 to 0.31 |
| Grants sent; copies prepared | 0.26 to 0.33; 0.29 to 0.38 | 0.29 to 0.33; 0.26 to 0.33 |
| Loaded; all writes | 0.39 to 0.54; 0.55 to 0.68 | 0.37 to 0.47; 0.50 to 0.58 |
| Unaffected commands, p99, ms | 244 to 401 | 549, 210, 196 |
| A worker is silent: writes; Recovery | | 1.19 to 1.20; 1.41, 1.32, 1.36 |
| A leader is killed: elected; executors attached; writes; Recovery | 0.14 to 0.15; 0.50 to 0.52; 0.77 to 0.90; 2.99, 2.40, 2.07 | |
| A leader is silent: the same | | 0.53 to 0.57; 0.89 to 0.98; 1.35 to 1.46; 3.20, 2.99, 3.35 |

## What stands in the way

Later changes to the leader are in [leader-warm-up](../store/leader-warm-up.md) and [lease-hashes](../store/lease-hashes.md). Until then, every target was missed: 0.5 s for a worker, 0.8 s for a leader, 1.3 s for silence, and twice the steady p99 (it is 2.3 to 4.1 times).

- **The lease is now the first half:** copies are mostly ready by their grants. The sequencer then needs 50 to 90 ms for the command and the grants.
- **Executors take 0.1 to 0.2 s from the grants to the last load,** for about 1,100 objects each at 25 µs. The guess is their wait for a processor, deoptimized code and a young collection on one of 19.
- **Stalled commands end 0.14 to 0.43 s after the last write.** Even the steady state's slowest command takes 0.16 to 0.25 s. Reconnecting players ended last in three of six kills.
- **A new leader runs cold code.** Attaching 20 executors takes 0.35 s, because each lists its 20,000 leases; a digest per range of IDs would avoid that. The backlog then takes 1.2 to 2.1 s more.
  Which commands end last was not examined. Followers could rehearse the leader's code.
- **A killed process frees its memory before it closes any socket.** With 1.3 to 1.7 GB, 85% of it in huge pages, that took 0.2 s on contended cores. We had guessed that the order
  of descriptors explained late suspicions; it is the smaller part. A thread with a descriptor table of its own could close a socket within milliseconds.
- [The auction house's successor](standbys.md#result) is overloaded.

## With a warm leader

b338d2e4 at scale 1 with 515,000 objects and built-in gateways, on 32 vCPUs: `--warm-up 52 --faults store-kill,worker-kill,auction-kill`. The worker was killed 5 s after a store node's restart, so one follower had no cached logs.
Three runs had C2's uncommon traps turned off on the store nodes (marked *). None had a violation.

| Seconds from the signal | Six runs |
|---|---|
| **A worker is killed: Recovery** | **0.97, 0.95, 1.17; 0.78\*, 1.06\*, 1.05\*** |
| Suspected; expiry proposed | 0.05 to 0.15; 0.22 to 0.25 |
| Grants sent | 0.27, 0.30, 0.27; 0.30\*, 0.28\*, 0.34\* |
| Copies prepared: half of the workers; the last | 0.27 to 0.31; 0.30 to 0.39 |
| Loaded: half; the last | 0.37 to 0.44; 0.49 to 0.59 |
| All writes | 0.57 to 0.72 |
| Unaffected commands, p99 | 299 to 442 ms |
| **The auction house's worker is killed: Recovery** | **1.01, 0.71, 0.82; 8.14\*, 4.06\*, 4.14\*** |
| Loaded; its first write | 0.21 to 0.25; 0.46 to 1.39 |

**A worker's failover gained nothing.** Its leader's part is short either way, and the rest waits for processors: 50 threads were runnable on 32 cores, against 20 to 28 in the steady state. The copies are ready no sooner than the grants, so a shorter lease would not help on one machine.
At scale 0.2, young collections of 80 to 120 ms fell into each failover, which probably explains the last worker. The house's successor refused calls in four runs; it had no [reserve](placement-planner.md#a-hot-objects-successor) yet. Why the starred runs were worse is not known.
