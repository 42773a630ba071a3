# Signals wait a tenth of a frame

Version: 0.5.0.

**Problem.** A zone served 0.86 times Colyseus's players per core, against a target of twice. Each gateway thread wrote to each executor every 3 ms, so a write and its wake-up carried few signals.

## Options

[A prototype](../../../experiments/signal-batching/README.md) switched the intervals within one run of `bench zone --players 3000`, in phases of 5 s and then in the opposite order. It had 8 cores of a loaded machine, whose host withheld 0.5 to 1.2 of its 32.

| A signal waits | A gateway thread sleeps | Cores | Move, p50 in ms | Commands, p50 in ms |
|---|---|---|---|---|
| 3 ms | 0 | 3.99, 4.02, 3.82, 3.70 | 66 to 69 | 7.8 to 9.0 |
| 10 ms | 0 | 3.82, 3.50 | 69 | 6.8, 8.6 |
| 3 ms | 1 ms | 4.02, 3.86 | 69, 70 | 9.5, 9.6 |
| 10 ms | 1 ms | 3.62, 3.49 | 71 | 9.2, 9.3 |
| 10 ms | 2 ms | 3.49, 3.50 | 71, 72 | 10.1, 10.9 |

**Chosen:** a tenth of the type's frame interval, from 3 to 10 ms, which saves about 6%. The first signal after a pause still leaves at once, and a watch no longer waits behind signals.
A sleeping gateway thread saves 3 to 5% more, but signals must not delay commands.

Cheaper [copies of the entities](view-cost.md) and faster parsing of fractions came first. The build without them used 4.28 to 4.37 cores directly after the run above.

## Result

Later, on the same 8 cores: the new build, the old one, and the new one twice more.

| Build | Cores, moves only | Move, p99 in ms | With commands to the zones | Longest delay of a move after a worker's kill |
|---|---|---|---|---|
| Before | 3.72, 3.77 | 156, 154 | 195 | 655 |
| After | 3.44, 3.39; 3.41, 3.45; 3.54, 3.32 | 125 to 136 | 145, 140, 137 | 599, 511, 700 |
| Colyseus, with 3,120 players, 7 minutes later | 2.67, 2.80 | 138, 237 | | |

So the changes save 9% together, less than their single runs suggested. At this size Leasehold has 0.77 times Colyseus's players per core, and had 0.70; about 0.5 of its cores are idle store nodes and leases.
15,000 players were not measured again.

In a crowd of 400 the p99 was 224, 225 and 231 ms, at 15.8 KB/s per client. After the kill of its worker, the longest delay was 1.10 s, in one run on cores that builds also used.
These delays stand for "consistent again": every client times its own moves, but whole views are compared only at the end of a run. None was wrong.

## What stands in the way

Twice Colyseus is 44 µs per player and frame, for everything. In a profile of the old build, gateway threads had 47% of the nodes' CPU time, executors 30%, and store nodes 17%.

| Part of a gateway thread | Share |
|---|---|
| The kernel's write to a client, with its delivery on loopback | 25% |
| The kernel's read of a move. Over half of it sends a bare acknowledgement | 17% |
| Finding and encoding a client's changes | 21% |
| Decoding, checking and routing a move | 16% |

At 114 µs per player and frame, the first two alone are about 22 µs, half of the target. Removing all script and encoding work from the executors would not reach it either.
