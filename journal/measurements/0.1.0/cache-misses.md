# The roofline is memory latency

`experiments/memory-roofline/MemoryBenchmark.java` on the 32 vCPU AMD EPYC machine:

| Threads | Dependent load in 256 KiB | 2 MiB | 16 MiB | 256 MiB | Sequential writes | Arithmetic |
|---|---|---|---|---|---|---|
| 1 | 6 ns | 19 ns | 197 ns | 219 ns | 11 GB/s | 1.30 ns |
| 32 | 8 ns | 175 ns | 198 ns | 265 ns | 141 GB/s | 1.68 ns |

Under load there is no usable L3 cache: whatever misses the 1 MiB L2 costs about 200 ns. An object runs once a second, so
all of it is cold. A budget of 16 cores is 26 µs per turn, or 130 misses over one worker and three replicas, code
included. **Wrong guess:** that allocation (8 GB/s) saturates the memory bus. It is 6% of it.

## Changes

| Change | Its own gain |
|---|---|
| Prefetch in groups: one link of 16 or 32 pointer chains at a time, in the shard's and executor's maps and the run queues | Switched at run time at scale 1: executors 8.7 to 8.0-8.6 cores, shard threads 4.2 to 3.8-4.0. Two overloaded runs gave 0.3 and 0.2 cores for shard threads |
| Checkpoints write keys in order | Memtable inserts fell from 5.4% to 1.8% of a store's samples, and sorting took 2.3%. Almost a draw |
| Checkpoints follow 32 arena chains in step | Not measured; reading the chains was 3.8% of a store |
| Mailbox queues exist only while they have inputs | From 2.8% to 1.6% of an executor's samples |
| One encoding buffer per thread; no array for short strings | Not measured; growing buffers were 13% of a store's allocation |
| Lost: RocksDB's universal compaction | 0.54 against 0.45 cores per store |

## The auction house collapsed the world

Three runs at scale 1 never recovered from their cold start. Every eighth command goes to the auction house, and a player
waits for each reply, so its rate limits all players.

- 30% of its executor was `abortExchanges`, which scanned all open exchanges whenever a handler ended. The further it fell
  behind, the slower it became. They are now indexed by handler.
- Its executor kept its other 15,000 objects. Shedding began at 1.8 times the mean load, which a mean above 55% makes
  unreachable. The threshold is now 18 points above the mean, and a hot object counts twice. In the next run that held its
  load, the executor had 3 or 4 objects per shard.

## Ticks were lost under overload

One of those runs reported two objects with 97 ticks instead of 127. They had fallen 60 s behind while still running, and
the rule for a stopped world restarted their schedules. The rule now looks at the time since the last tick.

## A restarted store node never caught up

After a 12 s outage at scale 1, a node was still not ready 143 s later. The log covers only 5 to 14 s at that load, so it
needed a snapshot. The cause was inferred from the code: the leader kept the log during the transfer, but not while the
follower then loaded the snapshot, so it needed another. Leaders now keep 6 checkpoint intervals for an unreachable voter
and 16 for one that is catching up. The same fault then ended in about 20 s.

## What remains at scale 1

Cores by thread: executors 8.4, shard threads 4.0, gateways 2.9, checkpoints and compaction 2.1, Raft and its log 1.6, store
sockets 1.4, collectors 0.7. No function has more than 9% of a shard thread or, apart from `send` (11%), 5% of an executor.
Script steps are 41% of an executor.

Not built, with estimates: unlogged queries between objects (6% of the turns); calls within one batch (1 call in 120 has its
executor and shard in common); twice the checkpoint interval (0.7 cores, but the test disk is full).
