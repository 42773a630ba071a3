# Load and recovery on separate machines

The question was whether local delivery, one renewal per worker, time shares and logs from followers give the leader enough slack for
the full load and its faults. They do for the steady state and for a worker's death. They do not for a leader's death, a restart of
everything, or the mesh workload.

The machines had 8 vCPUs on shared hosts, with TLS and a round trip of 3 ms. Every figure is a single run. No run violated a guarantee.
Latencies are p50 / p99 / p99.9 in ms.

## One 32-core machine, alternating

Scale 1 with 515,000 stored objects. The hosts were contended; the first two runs of 9aac7f0 had steal figures of 6.6 and 1.1.

| Commit | Commands | Held | Worker kill | Idle chain of 5 |
|---|---|---|---|---|
| 9aac7f0 | 15,991 / 33,554; 446 / 23,462; 37 / 430 | 1 of 3 | 19.8; 17.4; 2.45 s | 6.9 to 9.9 ms |
| c03e863 | 31 / 163; 45 / 346; 28 / 238 | 3 of 3 | 2.04; 2.38; 1.34 s | 3.1 to 3.7 ms |

The comparison with 5a5a833 and 65e9703 was not repeated.

## 20 workers

f46fc2c with 2,000,000 objects ran at 41 / 123 / 189 on 25.9 cores. 9aac7f0, with only 515,000, ran at 157 / 430.
Times are seconds from the signal.

| Fault | Lease expired, or leader elected | Writes succeed | No stalled command | 9aac7f0 | Target |
|---|---|---|---|---|---|
| Worker killed | 0.33 | 1.18 | 1.32 | 2.52 | 0.6 |
| Worker silent | 0.97 | 1.65 | 1.97 | 2.67 | 1.5 |
| Worker paused | 0.89 | 1.39 | 2.00 | | 1.5 |
| Auction house's worker killed | 0.32 | 1.43 | 2.96 | 5.87 | 1 |
| The same, silent | 0.92 | 1.57 | 3.30 | 5.24 | 2 |
| Leader killed | 0.26 | 1.40 | 5.64 | 8.7 | 0.5 |
| Leader silent | 0.57 | 1.90 | 6.61 | 10.0 | 1.5 |
| Leader and two workers killed | 0.23; leases at 1.25 | 2.48 | 5.53 | 10.0 | 2 |

Detection is the smallest part. After a worker's expiry, activation takes 0.5 to 1.1 s. After an election, most of the time goes to draining
the backlog on a leader that has little spare capacity and [cold code](../../decisions/store/cold-nodes.md). Unaffected commands had a p99 of 262 to 285 ms.

A restart of everything had its stores up at 3.6 s, a leader at 9.3 s, the old leases expired at 10.5 s, and the objects placed at about 22 s.
Recovery took 80 s, and 641,809 commands failed or were never sent. On c03e863 with 515,000 objects, the objects ticked at 24.9 s, writes
succeeded at 46.3 s and recovery took 51.7 s, with 1,006,568 such commands. 9aac7f0 ticked at 35 and 42 s.

With 515,000 objects:

- A hot swap failed no call, at a p99 of 545 ms and a tick lateness p99.9 of 2 s. The cause of that p99 is unknown.
- A rolling restart on c03e863, with stores 30 s apart and workers 14 s apart, failed no call and expired no lease, at 195 / 1,106 / 1,868.
  Late in it, ticks fell to between 66,000 and 100,000 a second, and over 60 s behind.
- A burst of 112,000 commands/s got 60,000 useful answers/s and was normal 8.2 s later. Admin commands took up to 2.8 s. One of 228,000
  got 52,000 and was not normal after 20 s. One and three leases expired: **overload causes false failovers.**

An hour on 576bd54, before local delivery, with 2,000,000 objects, held at 78 / 251 / 379 on 27.7 cores. It answered 144 million commands
and expired no lease.

## 200 and 1,000 workers

On f46fc2c, 200 workers with 2,000,000 objects held the load for ten minutes at 100 / 336 / 459 on 59 cores; before, it was 141 / 668 on 48.
The generator's own delay was 19.5 / 155, on a disturbed machine with a steal figure of 3.3. The leader's link carried 76 MB/s in 41,000 packets/s.

| Fault | Recovery |
|---|---|
| Ten workers with 19,176 objects killed | 1.40 s, with no failed command |
| One machine silent | 2.33 s |
| Auction house's worker killed | 3.78 s |
| Leader killed | 10.75 s. Elected at 0.23 s; the new sequencer was fully busy until 1.3 s, for an unknown reason; writes succeeded at 7.57 s |

1,000 workers at scale 0.5 reached the full rates with no failed command, but at 471 / 2,408, which is not held; before, it was
19,399 / 35,652. The commit period was 71 ms, at 53,000 to 58,000 packets/s. A hot swap had a p99 of 1,597 ms. No lease expired under load
or in the deployment; 77 did while the JVMs started.

## Mesh

Neither commit held scale 1, because the leader saturated: 426 / 6,849 with 2,000,000 objects, and on 9aac7f0, 391 / 1,819 with 500,000 and only
87,000 ticks/s. The stored counts differ, so this is no comparison. c03e863 held scale 0.5 at 47 / 166, and a hot swap's p99 was 250 ms.

| Fault at scale 0.5 | Writes succeed | Recovery |
|---|---|---|
| Worker killed; silent | 0.64; 1.24 s | 0.94; 1.77 s |
| Hot object's worker killed | 0.70 s | 1.24 s |
| Leader killed; silent | 1.15; 1.57 s | 2.25; 2.97 s |
| Leader and workers killed | 2.12 s | 3.43 s |

## Failures and changes along the way

- Before local delivery, one run did not hold the load: its leader was saturated, at 126,000 ticks/s. In one pair on the same machines,
  that build was slower than 9aac7f0, with an auction house p99 of 408 ms against 222. Renewals and time shares alone were not enough.
- In the first restart, the benchmark reported "ticking" only at 72.8 s, although the objects had been placed at 22 s: moves by affinity kept
  some objects unplaced at every sample. An executor above 85% load now requests no move, since a move costs it more work at that moment.
- A run on 1,000 workers never began, because the benchmark waited for a sample in which every object was placed. It now also begins once
  99.5% have been placed for 5 s.
- Two shards on one machine carried 1.0 times one shard's 1,280,000 records/s, and 1.16 times with more open calls.

## Not built or measured

Credit for commands, one command that both expires a lease and names successors, hashes in attachments, and lease handles are not built.
The cost of five replicas is not measured. The bursts were about two and four times the useful throughput, not three and ten.
