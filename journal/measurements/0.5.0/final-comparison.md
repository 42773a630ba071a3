# 0.5.0 beside 0.4.0 and the baseline

Each comparison ran its two commits alternately, the older first, on 32 vCPUs of an AMD EPYC. The generator of 39d31794 measured both, and that commit's nodes had method profiles. Players connect to the workers' built-in gateways.
"Withheld" is the time for which the machine's CPUs waited for the host's during a run. Every run is listed.

## 0.4.0 at the full load

`bench --installation DIR --scale 1 --warm-up 57 --duration 10 --faults worker-kill,worker-pause,auction-kill,store-kill --fault-duration 4 --repair-duration 2`, with 2,000,000 objects.
**The host withheld several cores in the first three runs,** so only the third pair compares like with like. No run had a violation.

| | 0.4.0 (6ff59446), run 1 | Run 2 | **Run 3** | 39d31794, run 1 | **Run 2** | **Run 3** | Target |
|---|---|---|---|---|---|---|---|
| Withheld, s | 1,962 | 395 | 2 | 550 | 1 | 3 | |
| Steal in the steady state, cores | 1.07 | 2.92 | 0.01 | 1.50 | 0.01 | 0.01 | |
| Load held | No | No | No | No | Yes | Yes | |
| Commands, p50 / p99, ms | 73 / 451 | 3,375 / 19,268 | 46 / 204 | 145 / 934 | 21 / 114 | 19 / 81 | 10 / 40 |
| Ticks late at p99, bucket | 60 s | 60 s | 10 s | 60 s | 0.5 s | 0.15 s | |
| Cores of workers and stores | 22.4 | 21.3 | 23.0 | 22.3 | 21.5 | 21.3 | 13 |
| Memory, GiB | 37.0 | 35.5 | 37.0 | 39.4 | 38.7 | 43.1 | |
| Activations a second | 2,555 | 1,752 | 4,305 | 4,127 | 6,470 | 5,646 | |
| A worker with 20,000 objects is killed: writes; **Recovery**, s | 3.75; 9.34 | 3.01; 36.89 | 1.87; **2.22** | 1.72; 8.01 | 0.56; **1.06** | 0.51; **0.90** | 0.5 |
| Unaffected commands meanwhile, p99, ms | 3,588 | 13,042 | 995 | 3,719 | 426 | 371 | Twice the steady state's |
| A worker pauses for 4 s | 3.37; 9.48 | 3.52; 40.99 | 2.46; **3.32** | 2.66; 16.35 | 1.25; **1.76** | 1.17; **1.67** | 1.3 |
| The auction house's worker is killed | 3.83; 28.20 | 9.75; 43.98 | 2.83; **11.41** | 3.54; 9.38 | 0.58; **1.32** | 0.24; **0.68** | 0.6 |
| The leader is killed | 1.48; 28.48 | 1.59; 23.69 | 0.85; **2.06** | 0.54; 1.73 | 0.40; **1.22** | 0.31; **0.48** | 0.8 |
| Failed commands in the steady state, the faults and their repairs | 33,840 | 56,211 | 0 | 26,103 | 0 | 0 | 0 |

- On a quiet host 0.5.0 holds the load and recovers at least 1.7 times as fast. 0.4.0 was still catching up on the ticks of its start, which also slows its failovers.
- **With built-in gateways, every target for a worker's failure is missed.** The failed worker's players must reconnect: after a pause they end last, and the stalled commands end at 1.54 and 1.34 s. [With separate gateways](../../decisions/execution/short-lease.md#result) a kill takes 0.37 to 0.52 s.
- **Neither version holds this load on a host that withholds cores,** and the recoveries then take many seconds.

## The baseline at half the load

The baseline cannot carry the full load. It is fbb654a with the scope of one dependency corrected, so that it builds. Each version has its default number of shards: 6 and 1.
`bench --installation DIR --scale 0.5 --stored-objects 1 --warm-up 57 --duration 10 --faults worker-kill,store-kill --fault-duration 4 --repair-duration 2`, with 257,500 objects on 10 workers. No run had a violation.

| Three runs each | Baseline | 39d31794 |
|---|---|---|
| Withheld, s | 6, 1, 1 | 1, 1, 1 |
| Load held | No, no, no | Yes, yes, yes |
| Commands, p50, ms | 187, 111, 122 | 5.2, 4.9, 4.9 |
| Commands, p99, ms | 1,573, 1,212, 1,909 | 17.0, 16.1, 16.8 |
| Ticks late at p99, bucket, ms | 75, 75, 250 | 25, 25, 25 |
| Cores of workers and stores | 24.5, 24.3, 24.2 | 20.0, 19.9, 19.6 |
| Memory, GiB | 39.3, 32.9, 39.1 | 24.6, 25.6, 24.9 |
| Disk writes, MB/s | 298, 275, 246 | 43, 53, 49 |
| A worker with about 19,000 objects is killed: all writes, s | 2.97, 3.10, 3.92 | 0.37, 0.31, 0.29 |
| **Recovery**, s | 14.05, 6.72, 15.89 | **0.53, 0.45, 0.45** |
| Unaffected commands meanwhile, p99, ms | 2,818, 2,540, 3,506 | 224, 173, 191 |
| The leader is killed: all writes, s | 2.81, 6.86, 5.78 | 0.20, 0.21, 0.21 |
| **Recovery**, s | 20.93, 17.30, 18.81 | **0.23, 0.23, 0.25** |
| Failed commands | 2,522, 155, 319 | 0, 0, 0 |

The baseline's leader was killed before its latency had become normal after the worker's kill. At half the load, 39d31794 uses almost as many cores as at the full load, and 65 µs per turn instead of 35; this comparison did not examine why.
With 9 idle cores, a worker's kill takes half as long as at the full load, although as many objects move and as many players reconnect.
