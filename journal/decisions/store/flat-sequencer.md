# The flat sequencer

Version: 0.3.0.

## Problem

At scale 1 the sequencer of 0.2.0 was 85 to 91% busy, so a fault left the cluster behind for good. Its profile had no hot
method: the time went to cache misses in small objects (`StoredObject`, inputs, map entries), and grew with the queues. A
prototype ([`flat.patch`](../../../experiments/sequencer-prototypes)) showed that primitive arrays and prefetching help, but it used
`sun.misc.Unsafe`, and was a cache in front of the two old delivery paths.

This work began while the known wrong results were still being fixed, and reached main after those fixes.

## Options

| Option | For | Against | Result |
|---|---|---|---|
| Finish the prototype's ring of messages | Measured | A message that must wait leaves the ring and becomes an object, so there are two paths, and the slow one runs exactly when the leader is behind | Not built |
| A message stays in the arrays of the batch that sent it (`MessageBatch`), and is named by batch and index | One path. The collector frees the batch, so no lifetime error can corrupt data, and no ring size exists | One waiting message retains its whole batch, so the spill must count batches | **Chosen** |
| Eight threads in rounds (`rounds.patch`) | Keeps the old structures | Twice the CPU, on a leader that has eight vCPUs | Kept as an experiment |

The other parts:

- Socket threads parse a batch into `RecordBatch` and look up handles in `ObjectIndex`. A handle carries a generation, so one that
  was reused meanwhile is looked up again.
- An object has one cache line in `HeaderTable`, and one in the leader's `QueueTable`. Inputs are rows of `InputPool`.
- `BatchPrefetcher` and `Inbox` load what the next 256 items need, one level of indirection per pass.
- `ObjectQueues` is the only delivery path, for calls, messages and stored messages.
- Followers and a replay parse on other threads.

## Runs

32 vCPUs (AMD EPYC, shared host), scale 1 with 515,000 objects, one run each. On this host a dependent cache miss took about
170 ns, and 0.2.0 needed 1.66 µs per turn, where the prototype's host had needed 1.3.

| Build | Sequencer | Commands p50 / p99, ms | Worker kill | Held |
|---|---|---|---|---|
| 0.2.0 | 0.91, at 549,000 turns/s | 156 / 541 | 3.7 s | No: 129,000 ticks/s, 60 s late |
| First flat build | 0.85 | 134 / 397 | | No, see below |
| With the checkpoint fixed | 0.79 | 166 / 655 | 19.1 s | Yes |
| With the [clocked connection](clocked-connection.md) | 0.75; 0.74 | 213 / 1,278; 557 / 30,409 | 27; 25 s | No |
| With aligned rows, fewer reference stores and default inlining | 0.65, or 1.1 µs per turn | 140 / 489 | 22.4 s | No |

The sequencer got cheaper at each step while the cluster got no better, because the whole machine was out of CPU: 22 cores of nodes and
4 of the generator, on 32 hardware threads. 0.2.0's short recovery came from its starved ticks. The later runs are in
[tick-credit.md](../execution/tick-credit.md) and [fleet-runs.md](../../measurements/0.3.0/fleet-runs.md). The changes of the last row were not measured one by one.

## Wrong guesses and defects

- **"Flat arrays will give the prototype's 0.5 µs at once."** They gave 1.4. Messages were no longer the largest part: 40,000 commands a
  second took 36% of the thread, in three hash lookups each and in objects that another core had just written. `OpenCalls` now holds the
  leader's state of a call, and can be prefetched.
- **G1's write barrier has a fence.** Storing a reference into an old array waits for all earlier stores, which turns their overlapped misses
  into serial ones. `SourceTable` stores one reference per batch instead of one per message.
- **With compact object headers, an `int[]` starts at byte 12,** not 16. Rows padded for 16 each spanned two cache lines.
- **The inlining limits that shorten a hot swap on workers** also applied to stores, and kept the accessors of the tables from being inlined.
  They moved to `worker.options`.
- **A profile without `-XX:+DebugNonSafepoints`** charged all of this to the nearest loop.
- **The first capture chained its copies through the arena,** so each prefetch followed the whole chain, and a checkpoint took 20 to 35 s.
  The arena filled and turns stopped.
- That run also reported a wrong tick count. The benchmark's check was wrong for objects that are over 60 s late.
- **A fixed window of 1 MiB per object** limited the hottest object to that much per commit. Its backlog then took 25% of the sequencer in
  `bench store`. The window now follows the object's rate.
- **One outbound queue per link** cost 9% of the sequencer with 200 workers: each item went to a cold cache line. There is now one queue per
  socket thread.

## What limits it now

The profile is still flat: no method has over 6%, and the prefetching passes together have 35%. A prefetched line costs 30 to 60 ns
on these hosts, so only three to five misses overlap; the likely cause is the page walk of a virtual machine, which we could not measure.
A record touches about 20 lines. The next gains need fewer lines per record, or fewer records (local delivery).

## Capacity

`bench store`, 200 synthetic workers and 300,000 objects on 32 vCPUs, one run each. The target is 1.8 million records a second at 50.

| Build | 8 records per batch | 50 |
|---|---|---|
| Fixed windows per object | 649,000 | 689,000 |
| Windows by rate, one queue per thread, raised priority; another host | 875,000 (1.12 µs) | 1,194,000 (0.81 µs) |

A follower's sequencer needed 0.36 µs per record at 50. Both runs with `--backlog` (4 million messages) **failed**: the leader was replaced before the
measurement. In the one whose logs we kept, a full collection of its 3.6 GB heap took 1.2 s. Only 256 MiB of messages stay in their batches. The
spill writes four `TreeMap` entries for each further one, and the sequencer reads them back from RocksDB itself, so that path is not flat.

## Against 0.2.0, alternately

Commits 5a5a833 and 3bb5c2c on another 32-vCPU machine, each with its own generator, in the order of the rows. `world` has 2,000,000 objects and
60 s of warm-up. The host's wait covers a row's two runs, of about 10,000 vCPU seconds.

| Seed | Build | Host's wait, s | `world` p50 / p99, ms | Tick p99 | Held | Cores | Kill (writes), s | `mesh` p50 / p99 | Held |
|---|---|---|---|---|---|---|---|---|---|
| 41 | 0.2.0 | 1,927 | 13,828 / 40,370 | 60 s | No | 18.4 | 21.4 (6.5) | 7,766 / 18,874 | No |
| 41 | New | 115 | 95 / 4,850 | 3 s | No | 21.0 | 2.3 (1.5) | 39 / 198 | Yes |
| 42 | 0.2.0 | 2 | 75 / 266 | 5 s | No | 20.9 | 3.0 (2.4) | 68 / 352 | No |
| 42 | New | 4 | 50 / 185 | 0.1 s | Yes | 21.4 | 3.7 (2.2) | 39 / 176 | Yes |
| 43 | 0.2.0 | 26 | 103 / 342 | 10 s | No | 20.8 | 2.7 (2.0) | 85 / 532 | No |
| 43 | New | 389 | 46 / 187 | 0.1 s | Yes | 21.3 | 2.2 (1.3) | Passed our time limit, with ticks behind | No |

The first and last rows are disturbed. The sequencer is still 76 to 78% busy, but its queue is 1 to 3 ms: batches are small when it keeps up.

On a slower virtual machine the new code never held, although it reached the full rates with no failed command in three runs of four: p99 was 457 ms
with 515,000 objects, 2,032 ms with TLS, and 1,802 ms with 2,000,000. In the fourth, with 40 s of warm-up, commands fell a minute behind. 0.2.0
collapsed there to 293,000 turns a second. Its kernel left about four vCPUs idle while 70 threads were runnable.

## Against 0.1.0, alternately

Commits 65e9703 (six shards) and 619747a, `world` with 2,000,000 objects, each with its own generator; that of 0.1.0 uses two cores fewer. We kept only the
end of each summary, which lacks the overall latency. The first row is disturbed.

| Seed | Build | Held | Auction p50 / p99, ms | Cores | Commands during the kill, p99 / max, ms |
|---|---|---|---|---|---|
| 51 | 0.1.0 | No | 172 / 2,458 | 22.8 | 623 / 1,802 |
| 51 | New | Yes | 53 / 237 | 21.2 | 840 / 1,614 |
| 52 | 0.1.0 | Yes | 67 / 326 | 22.4 | 504 / 1,868 |
| 52 | New | Yes | 50 / 218 | 21.3 | 1,012 / 1,966 |
| 53 | 0.1.0 | Yes | 83 / 983 | 21.7 | 590 / 1,966 |
| 53 | New | Yes | 51 / 202 | 21.4 | 1,155 / 2,425 |

The steady state is better, but a killed worker still disturbs players more than in 0.1.0.

## More shards

Messages between shards are still objects, and are logged twice. On the slower machine, one run each:

| Case | Result |
|---|---|
| `bench store`, two shards on six nodes | 941,000 records/s on 22 cores, against 1,196,000 on 11 for one shard |
| Scale 1 on six shards, 0.2.0 | Not held: 474,000 turns/s; ticks at the full rate; 693,722 commands failed |
| The same, new | Not held: 384,000 turns/s; 98,000 ticks/s; 12,097 commands failed |

So a cluster with six shards may have lost capacity. Its stores take 12.2 cores instead of 10.8.
