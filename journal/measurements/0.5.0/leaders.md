# Leaders: cost per record, slow links and outages

All runs had 8 cores of a shared machine with 32 vCPUs (AMD EPYC), whose load average was often 70 to 190, and no method profiles. Each figure is one run.

## The cost of a message between shards

The mesh had run 600,000 turns a second on one shard, and 300,000 on each of four. The question was whether messages between shards halve a leader's capacity.

`bench store --stores 1 --workers 8 --threads 2 --batch-records 50 --open-calls 20000`, on b70730c5. With four shards, three quarters of the messages cross.

| Shards | Records/s | Sequencers, µs per record | Socket threads | Compression and checkpoints | Channel threads |
|---|---|---|---|---|---|
| 1 | 696,000 | 0.78 | 1.13 | 1.35 | |
| 4 | 665,000 | 1.16 | 1.55 | 1.49 | 0.12 |

| Share of the sequencer's samples, % | 1 shard | 4 shards |
|---|---|---|
| Applying records, with prefetching | 52 | 44 |
| Routing messages, with prefetching | 32 | 25 |
| Appending to outboxes, sending chunks and receiving transfers | | 8 |
| Polling, and waking the compressor and socket threads | 7 | 12 |

**They cost half as much again, and no part of that is large.** The code for other shards is 0.1 µs. The rest is spread over the same functions, whose groups are smaller at a quarter of the rate; that part should shrink toward saturation, which
these runs did not reach. 1.16 µs would allow 650,000 records a second at a load of 75%. The 300,000 were the offered load: on separate machines, [sequencers used 0.5 cores](shard-capacity.md) for it, which is 1.7 µs. Nothing was changed.

A hop between shards took [29 ms there](../../decisions/store/leader-packets.md#what-stands-in-the-way), of which 18 are the tunnel's three traversals and the sender's commit. One machine cannot show that, and it was not shortened.

## Faults

`bench --stored-objects 1 --faults ...` with the world. No run had a violation, and no command failed in the first two columns.

| | Scale 0.1, 3 workers, 900d251c | Scale 0.2, 4 workers, saturated | Target |
|---|---|---|---|
| Steady p50 / p99 | 9 / 45 ms | 181 / 618 ms, with ticks catching up; 1.2 cores stolen | |
| The leader goes silent: Recovery | 1.21, 0.93 s | 3.01, 2.24, 2.42 s (writes 2.02, 1.35, 1.21) | 1.3 s |
| It runs a fifth of the time: normal after | 4.5 s | Not within 7 s | 5 s |
| One of three zones is killed: Recovery | 2.39 s | 4.03 s | 5 s |

The election after silence takes 0.5 s, and the rest is the backlog, which needs idle cores. After a zone's loss, the new leader expired the dead worker at 1.13 s: it waits 1 s for leases that its predecessor may have granted.

**Five replicas** (`--stores 5 --scale 0.05 --faults zone-and-store-kill --fault-duration 60`). A minute after two store nodes and a worker had been killed, the leader was killed and restarted, and then the next one.
They recovered in 0.93 and 0.49 s, both nodes became ready again, and no command failed. The zone's own recovery took 6.15 s, in a cluster whose p99 had been 2.9 s before it.

**A slow leader** in `chaos --scenario slow-leader --seed 1`, as the time until it leads no shard:

| Seconds | 9d1df9cc, quiet cores | 6493f851, quiet cores | Four runs between them, on overloaded cores |
|---|---|---|---|
| It runs a fifth of the time | 2.6 | 2.2 | 2.6 to 3.4 |
| Its round trip gains 600 ms | 3.2 | 3.2 | 2.9 to 4.2 |
| A proxy delays 5% of its writes by 200 ms | 2.2 | 2.8 | 3.4 to 12.6; [one run failed](../../bugs/0.5.0/leaders.md#one-failed-run-of-slow-leader-on-an-overloaded-machine) |

**One of two shards is down for a minute** (`--shards 2 --stores 4 --partition-keys --faults shard-outage`).

| | Scale 0.02, c69bdf9d | Scale 0.04, 875c734e |
|---|---|---|
| Writes to the other shard, p50 / p99 ms: before | 9 / 34 | 148 / 532 |
| During the outage | 6 / 26 | 18 / 91 |
| Ticks a second: before; during | 3,000; 1,171 | 6,240; 2,663 |
| The other shard's share of the ticking objects | Not measured | 55% |

The other shard thus ran about 80% of its ticks. An orc's tick awaits its enemy, and 45% of the players were on the failed shard; that this explains the rest was not measured.

**1,000 synthetic workers on one shard** (`bench store --workers 1000 --batch-records 8`, 875c734e) ran 134,000 records a second for 80 s without a lost lease, and renewals took 0.13 cores.
The [34 false expiries](many-workers.md) were on machines with 25 JVMs for 8 vCPUs, and were not reproduced.
