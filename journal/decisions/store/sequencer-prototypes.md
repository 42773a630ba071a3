# Two prototypes of a faster sequencer

Version: 0.3.0.

With one shard, 5a5a833 (0.2.0) held scale 1 less often than 65e9703 (0.1.0) did with six. Its sequencer was bound by memory
latency: a record cost 1.3 µs, or 80% of the thread, and more once queues grew, so a cluster that fell behind stayed behind.

The options were wider limits, more shards, applying on append, fair timers, a flat data layout ("flat"), and fork-join rounds
over the old structures ("rounds"). Only the last two held the load through a worker kill. Flat was chosen, because rounds reaches
a similar capacity with over twice the CPU. [experiments/sequencer-prototypes](../../../experiments/sequencer-prototypes/README.md) has
the patches and their shortcuts.

## Runs on 32 vCPUs

`bench --scale 1 --stored-objects 1 --warm-up 60 --duration 20 --faults worker-kill`. No run that reached its final check had a violation.

Alternating, on one host. Each version ran its own benchmark, so compare the slowest command, not the recovery figure.

| Commit | Held | p50 / p99 ms | Cores | Kill: slowest command, s |
|---|---|---|---|---|
| 65e9703 | 3 of 3 | 78 / 258; 63 / 221; 77 / 260 | 23.9; 22.5; 24.0 | 2.1; 1.6; 1.9 |
| 5a5a833 | 1 of 3 | 102 / 401; 111 / 356; 71 / 241 | 20.1; 19.6; 20.5 | 6.1; 3.9; 2.6 |

Single runs on a second host, whose speed varied: the import took 12 to 25 s with no steal time. "Wider limits" are
`-Dleasehold.maxEntriesInFlight=128 -Dtrial.maxUncommittedMillis=500` on stores and `-Dtrial.laggingKibibytes=1024` on workers; the rows of that
name also had `trial.interleaveApply`. **Every switch defaults to the old behavior.** The prototypes ran with the wider limits and
`trial.electionChecks=150`, and the final ones with `trial.quantumMillis` (2 for flat, 1 for rounds), which lets timers run. 150 checks are a 3 s
election timeout, set as a precaution against collector pauses during the import; the product must not need it.

| Code | Import, s | p50 / p99 ms | Kill: recovery, s | Finding |
|---|---|---|---|---|
| 5a5a833 | 21; 18 | 332 / 22,151; 146 / 475 | 17.9; 19.5 | Not held |
| 5a5a833, 2,000,000 objects | | 119 / 354 | 6.2 | Still behind 20 s after the kill, and through the next three faults. Three replicas filled a shared 24 GB disk in `restart` |
| Three shards | 25 | 12,452 / 45,351 | 25.7 | Shard threads used 4.1 cores instead of 1.8 |
| Wider limits | 12 | **16.5 / 45** | 17.8 | Sequencer 80% busy; collapsed at the fault |
| Wider limits | 16 | 74,973 / 88,080 | 68 | Collapsed in the warm-up. Tuning is no fix |
| Apply on append | 25 | 518 / 13,304 | 22 | No measurable gain; an election broke the first attempt |
| `timers.patch`, wider store limits | 23 | 25,559 / 39,846 | 23.7 | Expiry on time, but 216,000 turns/s |
| Flat, step 1 only: no costs that grow with the backlog | 24 | | 16.2 | Collapsed at 1.8 to 2.0 µs per record |
| Flat: batches, headers, ring, call slots | 21 | 32 / 101 | 1.56 | Held; sequencer 56% busy |
| Flat, final | 19 | 27 / 87 | 1.54 | Held. Leader killed: writes after 1.27 s |
| Rounds, final | 19 | 33 / 104 | 2.05 | Held; 1.25 cores in shard threads. Three of five earlier runs did not hold |

Two more flat runs injected delays to measure capacity; one of them then did not hold.

| Sequencer, µs per record with calls | Keeping up | Behind | Behind, small batches |
|---|---|---|---|
| 5a5a833 | 1.3 | 1.7 to 2.2 | |
| Flat | 0.70 to 0.87 | 0.46 to 0.62 | 0.77 to 0.84 (8 records) |
| Rounds, 8 threads | 1.3 | 0.31 to 0.48 | 0.51 to 0.68 (13 records) |

For the prototypes, "behind" was produced by delaying frames, so their capacity is extrapolated. The highest rates seen were 708,000
and 865,000 records/s. With the whole machine short of CPU, flat cost 1.0 to 1.3 µs. The small batches of rounds had real-time priority.
With 25 of 32 vCPUs busy, each thread hand-off also waits 0.2 to 0.6 ms in the kernel's run queue.

## Runs on 200 workers

`flat.patch`, TLS, scale 1 with 515,000 objects. Three stores, the generator and 20 machines of ten workers had 8 vCPUs each, and eight
relays had 4. The network is a tunnel with a 2 ms round trip, whose one thread on the leader is the limit. Stores had `-Xms8g -Xmx8g
-XX:+AlwaysPreTouch -XX:+UseTransparentHugePages`, `leasehold.maxEntriesInFlight=128`, and these `trial.` properties: `quantumMillis=2`,
`electionChecks=150`, `maxUncommittedMillis=500`, `roundNanos=4000000`, `itemNanos=0`. Workers had `laggingKibibytes=1024`. One run each.

| `sendIntervalMicros`, `gatewaySendIntervalMicros`, `frameNanos` | Also | Result | Leader |
|---|---|---|---|
| 12000, 20000, 50000 | | Collapsed: p50 16 s | Sequencer 96% busy, over a third of it in the control group |
| The same | `skipTraceBroadcast` | 616,000 turns/s, p50 492 ms, p99 47 s | Sequencer 75%; 103 MB/s in, 135 out; 67,000 packets/s; tunnel 93% |
| 20000, 35000, 70000 | and `compressFrames` | **Steady state held for 60 s:** 145 / 393 / 573 ms, no retry, 48.6 cores | Sequencer 51%; 61 MB/s in, 112 out; 50,000 packets/s; tunnel 74% |

In the last two, one machine's ten workers with 19,000 objects were then killed. Writes succeeded after 1.71 and 2.05 s, but commands stayed
slow for the 15 s observed, and 25,716 failed in the last run. The benchmark therefore reports that load as not held. The sequencer was already 90% busy
just before the kill, probably from listing the victims' objects. Both final checks found no violation.
