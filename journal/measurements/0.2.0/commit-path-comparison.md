# The new commit path against version 0.1.0

At scale 1 of the world workload, `d6408e9` has the same p99 as 0.1.0 (`65e9703`), and uses about one core less. At scale
0.5 of the mesh workload, its p99 is about a third, in one run each. An idle chain takes about half the time.

All runs used virtual machines with 32 vCPUs of an AMD EPYC and 128 GiB, on shared hosts, and each version's defaults:
0.1.0 has six shards and pins its nodes, and the new version has one shard. No completed run had a violation. Latencies are
p50 / p99 / p99.9 in ms. Steal is in cores, during the steady state. Host wait is the time that the vCPUs waited for the
host during the whole run, as the host measured it.

## World, scale 1

```sh
bin/leasehold bench --installation DIR --scale 1 --stored-objects 1 --seed SEED --warm-up 60 --duration 20 \
  --faults worker-kill --repair-duration 5
```

The versions were meant to alternate, but did not. On the first machine, `9613f5f` failed to start, because the codec of
`ControlRequest` could not be created; its other two runs were skipped. `d6408e9` then ran on a second machine. The
generator was that of `9613f5f` on the first and of `d6408e9` on the second.

| Commit, seed | Held | Commands | Hot object | Cores, workers + stores | Tick lateness p99 | Idle chain p50 | Worker kill: recovery, p99 | Steal | Host wait, s |
|---|---|---|---|---|---|---|---|---|---|
| `65e9703`, 7201 | **No**; 401,843 failed | 38,797 / 51,118 / 51,905 | 38,797 / 50,332 / 51,905 | 15.39 + 10.06 | 60,000 | 9.9 | 26.08 s, 25,428 | 0.67 | 486 |
| `65e9703`, 7202 | Yes | 54.8 / 176 / 258 | 55.8 / 220 / 344 | 12.39 + 8.83 | 25 | 9.3 | 2.31 s, 766 | 0.00 | 0.8 |
| `65e9703`, 7203 | Yes | 57.3 / 180 / 251 | 49.7 / 216 / 274 | 12.57 + 8.95 | 25 | 9.2 | 2.60 s, 799 | 0.00 | 0.7 |
| `d6408e9`, 7201 | **No**; 124,197 ticks/s | 148 / 481 / 647 | 147 / 573 / 664 | 12.84 + 6.21 | 60,000 | 5.3 | 5.36 s, 1,581 | 0.03 | 38 |
| `d6408e9`, 7202 | Yes | 45.3 / 172 / 260 | 53.2 / 226 / 272 | 14.16 + 6.22 | 50 | 4.3 | 2.61 s, 913 | 0.01 | 2.5 |
| `d6408e9`, 7203 | Yes | 51.5 / 174 / 258 | 56.1 / 217 / 276 | 14.15 + 6.40 | 50 | 5.2 | 2.69 s, 901 | 0.01 | 1.3 |

Both runs that did not hold were the first on their machine, and had by far the most host wait. That is a possible cause,
but it was not isolated.

| `d6408e9`, seed | Leader's cores | Its `store-group` thread | Frames per turn, received + sent | `sequencer_queue`, ms | `frame_pacing`, ms |
|---|---|---|---|---|---|
| 7201 | 3.39 | 0.91 | 0.044 + 0.011 | 11.5 | 6.3 |
| 7202 | 3.46 | 0.84 | 0.051 + 0.034 | 2.7 | 1.6 |
| 7203 | 3.57 | 0.86 | 0.049 + 0.030 | 3.1 | 1.8 |
| 7301 (mesh, below) | 3.25 | 0.65 | 0.124 + 0.085 | 0.12 | 0.88 |

The stores save 2.6 cores, and the workers use 1.7 more. The leader's single thread is close to saturation while 7 cores are
idle, so it is the likely limit; no profile was taken. At [scale 0.4](compiler-and-jit-options.md), an earlier commit had
0.6 cores in that thread, 0.1 ms in its queue, and a p99 of 25 ms.

## Mesh, scale 0.5

One run each on the second machine, the new version first, with 10 workers, seed 7301, 45 s of warm-up and 15 s measured.
Both held the load. Scale 1 was not run.

| Commit | Commands | Hot object | Events | Cores, workers + stores | Idle chain p50 | Steal | Host wait, s |
|---|---|---|---|---|---|---|---|
| `65e9703` | 19.2 / 98.8 / 123 | 23.0 / 113 / 138 | 14.8 / 28.2 / 36.4 | 7.11 + 8.16 | 10.2 | 0.01 | 1.8 |
| `d6408e9` | 11.2 / 35.8 / 43.5 | 12.4 / 39.9 / 48.6 | 11.2 / 19.7 / 24.7 | 7.58 + 4.82 | 6.2 | 0.02 | 6.2 |
