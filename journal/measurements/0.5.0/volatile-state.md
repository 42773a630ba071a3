# Volatile state

`bench zone` with 3 workers, 3 store nodes and the generator on 8 cores of a 32-core AMD EPYC VM, whose other cores ran builds and tests. Each row is one
phase of 8 to 10 s, measured once. Players move at 10 Hz among three NPCs each, and see about 59 entities. "Delay" is the time from a move until another client
has it, including the wait for the 100 ms frame and for the generator's thread. "Cores" excludes the generator, and includes about 300 commands a second
and the JIT compilers: a cluster of this age with 10 players used 1.5. Times are in ms.

## One gateway with four threads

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

## A crowd

400 players in a 60 m square, each with all 400 in sight, got 15.7 KB/s each. The delay was 89 / 209 with gateways in the workers,
and 96 / 226 with the gateway above. Steal time was not recorded.

## Slower configurations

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

Not measured: 32 cores, separate machines, TLS, and Colyseus.
