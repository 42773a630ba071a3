# Volatile state

Continued in [Signals wait a tenth of a frame](../../decisions/gateway/signal-batching.md).

## 15,000 players, and Colyseus

Three alternating pairs on an idle 32-core AMD EPYC VM, which also ran the generators (6 cores for Leasehold, 12 for Colyseus). Every view was correct at the end of every run. Times are in ms.

```sh
LEASEHOLD_STORE_JAVA_OPTIONS=-Xmx2g LEASEHOLD_WORKER_JAVA_OPTIONS='-XX:ActiveProcessorCount=6 -Xmx4g' LEASEHOLD_GATEWAY_JAVA_OPTIONS=-XX:ActiveProcessorCount=16 \
  bin/leasehold bench zone --players 15000 --workers 4 --gateways 2 --warm-up 34 --duration 6 --phases steady,zone-commands,flood,slow-clients,moves-only,kill
node benchmark/colyseus/run.js --players 14976 --processes 16 --warm-up 10 --duration 8
```

| | Cores | Bytes/s per client | Move to another client, p50 | p99 | Commands, p50 | p99 |
|---|---|---|---|---|---|---|
| Colyseus 0.18 | 13.3, 13.5, 13.0 | 5,690 | 61, 60, 58 | 138, 131, 124 | | |
| Moves only | 15.4, 15.5, 15.3 | 2,740 | 58, 59, 58 | 111, 112, 111 | | |
| Commands to other objects | 15.7, 15.9, 16.0 | 2,750 | 59, 58, 58 | 111, 111, 112 | 5.2, 4.8, 4.8 | 23, 17, 16 |
| Commands to the zones | 16.2, 15.8, 16.0 | 2,740 | 59, 58, 58 | 112, 111, 111 | 5.2, 4.7, 4.7 | 20, 15, 17 |
| A flood of 47,000 signals/s, and commands to its zone | 16.1, 15.8, 15.8 | 2,730 | 60, 58, 58 | 113, 111, 112 | 6.7, 5.8, 5.0 | 24, 24, 15 |
| A tenth of the clients read nothing | 16.0, 16.2, 16.0 | 2,470 | 59, 59, 58 | 112, 112, 111 | 5.2, 5.3, 4.8 | 22, 18, 16 |
| One of four workers is killed | 16.0, 16.1, 15.8 | 2,750 | 61, 61, 60 | 253, 214, 210 | 5.0, 5.2, 4.5 | 28, 39, 26 |

- After the kill, the longest delay of any timed move was 668, 643 and 553 ms, and of any client's own move 644, 628 and 543. Whole views are compared only at the end.
- The flood adds 0.3 to 1.5 ms to the median command of its own zone.
- In 6 s a slow client's 16 KB stay in the kernel's buffers, so that row shows little. In the crowd below, each left 190 KB unread.
- The zones get about 250 commands a second in all, so under 2 each. The flooded zone gets all of them.

**Twice Colyseus's players per core is missed: Leasehold has 0.86 times as many.** Colyseus's rooms have the same population, but no neighbors, and it has no store, replicas or separate gateway.
It uses 16-bit fields, binary moves, a grid, `StateView` and one patch per frame. Its transport is `ws` with `bufferutil`; its faster uWebSockets.js transport comes from GitHub, which was not reachable.
With 3,744 players on 8 cores, rooms of 52 players took 2.74 cores and rooms of 104 took 3.05, once each. Its SDK decodes the messages of 15 clients in 16 only at the end, since it saturated the generators otherwise.

What stands in the way, from a profile of 3,750 players on 3.7 cores. The target would be 1.5.

| Part | Cores |
|---|---|
| Gateway: system calls and wake-ups, of which 0.63 for one read and one write per player and frame | 0.95 |
| Gateway: finding and encoding each client's changes | 0.40 |
| Gateway: parsing and routing signals, and the rest | 0.60 |
| Executors: frames, and encoding the zones | 0.40 |
| Executors: signals | 0.35 |
| Executors: sockets, wake-ups and scheduling | 0.50 |
| Idle store nodes, leases and other threads | 0.45 |

No part is large, and a move crosses two processes where Colyseus has one. Holding signals until just before their zone's frame might save 5 to 15%. It was not built, because a call would then usually overtake its client's last move.

## Steps at 3,750 players

3 workers, a gateway with four threads and the generator on 8 cores, once each, while the machine's other cores were overloaded. The same build varied by more than most steps, so only the profile's shares are reliable.

| Build | Gateway threads, cores | Move, p50 / p99, by phase |
|---|---|---|
| An object per entity | 2.40; 2.77 with a profiler | 101 / 208, 123 / 261; 112 / 244, 127 / 287 |
| Entities by column, also in the generator | 1.95 with a profiler | 76 / 145, 75 / 141 |
| Frames sweep along x | | 76 / 150, 74 / 139, 74 / 136 |
| A client waits only for the zones near it | | 85 / 201, 84 / 184, 91 / 220, 72 / 139 |

With columns, applying the zones' updates fell from 8.8 to 1.7% of the gateway's samples, and updating clients from 35 to 21%, of a total that was a quarter smaller.
Each thread applies every zone in sight of its clients, so the first part grows with the number of threads.

## The crowd and the guild

Once each, on 8 cores shared with other work.

| Workload | Result |
|---|---|
| 400 players in a 60 m square | 91 / 213, and 15.8 KB/s per client. The same with slow clients, when commands took 6.3 / 18, against 5.7 / 20 |
| `bench views --repetitions 3`: calls to a guild with 500 watchers, as a share of the unwatched rate | 50, 96 and 72% for a shared view; 90, 73 and 85% for a private one; 73, 82 and 79% for a computed one. The unwatched rate itself varied from 4,300 to 9,200 a second |

Not measured: separate machines and TLS.

## Before the columns and the sweep

`bench zone` with 3 workers, 3 store nodes and the generator on 8 cores of a 32-core AMD EPYC VM, whose other cores ran builds and tests. Each row is one
phase of 8 to 10 s, measured once. Players move at 10 Hz among three NPCs each, and see about 59 entities. "Delay" is the time from a move until another client
has it, including the wait for the 100 ms frame and for the generator's thread. "Cores" excludes the generator, and includes about 300 commands a second
and the JIT compilers: a cluster of this age with 10 players used 1.5. Times are in ms.

### One gateway with four threads

`LEASEHOLD_GATEWAY_JAVA_OPTIONS=-XX:ActiveProcessorCount=8 bin/leasehold bench zone --workers 3 --gateways 1 --warm-up 40`, with up to 1,500 players per generator thread.
Steal time was below 0.1%. All views were correct at the end.

| Players | Phase | Signals/s | Cores | Generator | Bytes/s per client | Delay, p50 / p99 / max | Commands, p50 / p99 |
|---|---|---|---|---|---|---|---|
| 1,500 | Steady | 15,038 | 2.73 | 0.83 | 2,661 | 69 / 135 / 241 | 3.6 / 17 |
| 1,500 | Commands to the zones | 14,999 | 2.46 | 0.78 | 2,648 | 67 / 135 / 169 | 3.3 / 15 |
| 3,750 | Steady | 37,588 | 3.94 | 1.73 | 2,701 | 81 / 153 / 248 | 5.6 / 32 |
| 3,750 | Commands to the zones | 37,521 | 3.85 | 1.75 | 2,693 | 80 / 150 / 253 | 4.4 / 42 |
| 3,750 | Flood, and commands to its zone | 81,837 | 4.07 | 1.84 | 2,672 | 81 / 156 / 261 | 5.4 / 32 |
| 3,750 | A worker is killed | 37,586 | 3.88 | 1.78 | 2,703 | 80 / 224 / 545 | 4.6 / 30 |

That is 950 players, or 9,500 signals a second, per core. A signal alone costs much less than a client: the flood added 44,000 a second for 0.1 to 0.2 cores,
which is close to the noise. With 10 players, a flood of 49,400 signals a second ran on 1.35 cores in all, and commands to its zone took 3.2 / 6.0.

### A crowd

400 players in a 60 m square, each with all 400 in sight, got 15.7 KB/s each. The delay was 89 / 209 with gateways in the workers,
and 96 / 226 with the gateway above. Steal time was not recorded.

### Slower configurations

The first three runs preceded the batching of signals for 3 ms. The first also preceded the limit on a connection's signals, and had a profiler attached.

| Players | Gateway threads | Steal time | Delay, p50 / p99 | Commands, p50 / p99 | Longest delay of an own move after a kill |
|---|---|---|---|---|---|
| 3,750 | 3, in the workers | Not recorded | 123 / 279 | 23 / 74 | 2,032 |
| 3,750 | 2, in a gateway | 15% | 193 / 444 | 42 / 124 | 627 |
| 1,000 | 3, in the workers | 24% | 69 / 152 | 6.4 / 54 | 640 |
| 3,750 | 4, in a gateway | 19% | 172 / 457 | 64 / 241 | 803 |
| 1,500 | 4, in a gateway | 29% | 85 / 169 | 26 / 79 | |

The last two repeat the runs above with 500 players per generator thread. Their steal time hides any effect of that, so the generator keeps 1,500.
While one zone of the 3,750 players moved to another worker once a second, the delay was 153 / 334. Only the first run had wrong views.

In the first, the kill also made 1,250 clients reconnect to the two remaining threads, and 12 views ended [wrong](../../bugs/0.5.0/volatile.md).

A gateway thread was 63% busy with 1,250 players: 24% of its time went to writes to clients, 11% to reads, 29% to finding and encoding each client's changes,
9% to writes to executors and 7% to applying the zones' updates. All zones end their frames together, so the delay beyond the frame is the length of that burst.
