# A leader's packets and wake-ups

Version: 0.5.0.

## Problem

On 200 workers and one shard, the world's commands took 111 / 406 ms, against 66 / 291 in 0.4.0. The period was 20 ms, a round trip to a worker 11 ms and a commit 12.8, on a network whose idle
round trip is 1.5 ms. That network is a tunnel, which uses the leader's cores. With 1,000 workers on four shards, commands took 206 / 672 ms.

The nodes' metrics from before the load began showed that **an idle leader had already filled its tunnel.**

| A leader of 250 workers, with a control replica | Idle | Under load |
|---|---|---|
| Kernel time, cores | 2.1 | 2.1 to 2.5 |
| Mean round trip of a frame | 11 ms | 13 to 19 ms |
| Sent | 7 MB/s | 18 MB/s |

## Background traffic

Packets per second are calculated for that leader. An exchange is three packets, since its ACK has nothing to travel with.

| Source | Before | Change | After |
|---|---|---|---|
| Probes, all in one burst each 100 ms | 7,500 | A round probes 50 workers in turn, and those that were late | 1,500 |
| Each worker polled the names of all others five times a second: 6 MB/s, and half of the idle sequencer's samples | 3,750 | Counts alone, unless the worker wants to leave. The interval grows with the cell, to 0.8 s | 900 |
| Pings of the 750 workers of other shards | 12,000 | The answer asks for a pause of 1 ms per sender, less 250 ms | 2,400 |
| Heartbeats of about 1,250 idle connections | 5,000 | Every 2 s, which was already the longest gap | 2,500 |
| Renewals | 12,000 | None | 12,000 |

Nothing but the heartbeats and the names changes up to 50 workers per shard. In a cell of 250, a slow worker is noticed up to 0.4 s later, a lossy link five times later, and an empty cell of another shard up to 0.6 s later.

## Socket threads

They woke for every second frame. Now they wake in slots, four to eight per period, read all sockets, send the frames that are due, and then wake the sequencer. That replaced the timer with which they polled the sequencer's output.

[A patch](../../../experiments/leader-settings/README.md) switched the settings every 4 s within one run of `bench store --tls --batch-records 8 --open-calls 3000` with 200 workers on 8 cores. Each row has two windows, at 29,000 to 34,000 frames a second,
except one at 15,000 in the first row and one at 42,000 in the last.

| | Socket threads, cores | Their wake-ups/s | Sequencer, cores |
|---|---|---|---|
| Before | 1.76, 1.57 | 16,400, 9,000 | 0.45, 0.43 |
| The sequencer is woken after the reads | 1.74, 1.85 | 15,100, 16,300 | 0.40, 0.41 |
| **And four slots** | 1.42, 1.44 | 4,200, 4,600 | 0.31, 0.29 |
| **And Zstandard's level -1 for the store's frames** | 1.32, 1.21 | 4,800, 4,000 | 0.31, 0.27 |
| Two slots, at level 1 (not kept: a read waits twice as long) | 1.47, 1.25 | 2,600, 2,000 | 0.29, 0.25 |

With four workers and a period of 2 ms, on 8 overloaded cores, none of this changed anything measurably.

On frames of about 3 KB that were recorded from both workloads, level -1 took 37 to 42% less time to compress and 41 to 54% less to decompress, for 10 to 16% more bytes. Log entries stay at level 1: there it
would save 5 to 9% of the time, for 10 to 15% more bytes on three disks.

## A period per connection

A command waits twice for its gateway's period, and ten gateway threads carry as many commands as 200 workers. For a given number of frames, the total wait is least if a period falls with the square root of
its connection's rate. That is the fixed point of a rule without rates: the period is the shard's, times the mean frame size, divided by the connection's own. Its gain was not measured alone.

## Results on separate machines

Each figure is one run, with TLS; the earlier mesh run had 16 workers and the later 12. The later ones contain other changes too, and went through the settings of the next table.

| | Before | After |
|---|---|---|
| World, 200 workers, one shard: p50 / p99 | 111 / 406 ms | 93 / 406 |
| Its frames a second; socket threads' cores | 12,000 to 14,000; 1.93 | 17,000 to 20,000; 1.72 to 1.84 |
| Mesh at scale 1 on one shard | Not held, 204 / 1,147 ms | Held, 116 / 492 |

| Windows of 10 s, two or three each | World: p50; period; round trip; commit, ms | Mesh: p50; commit; acknowledgement |
|---|---|---|
| Defaults | 76, 110; 10.5, 14.5; 9.0, 12.0; 12.9, 15.6 | 114, 98; 14.6, 15.8; 40, 40 |
| Half the period per delay | 98, 81; 8.9, 8.1; 11.6, 11.0; 15.2, 12.7 | 133, 137; 20.4, 22.0; 54, 55 |
| A quarter | 85, 101; 5.8, 7.0; 12.9, 13.2; 17.0, 18.8 | 151, 131, 110; 19.0, 13.9, 15.8; 52, 43, 42 |
| Half, and two slots | 96, 92; 8.3, 9.4; 11.4, 10.6; 15.3, 15.4 | 121, 85; 16.1, 10.5; 42, 27 |
| An entry leaves at 128 KiB | 77, 101; 11.9, 14.6; 9.1, 10.2; 10.6, 14.6 | 127, 77; 23.3, 11.2; 42, 25 |

The hosts' steal moved the figures more than any setting did. **The period is at a flat optimum:** a shorter one lengthens round trips and commits by as much.

## Two changes whose gain is not shown

- **An entry leaves at 128 KiB.** Compression and sync took turns, so at the mesh's rate an entry grew to about a megabyte, and then passed each later stage whole. The windows above are slightly better, within their noise.
  On 8 saturated cores that shared one disk, the commit took 12 to 32 ms instead of 5 to 19, but it now includes the wait before the entry; frames fell by under 10%.
- **Leaders use clocked connections to each other.** They sent a packet to up to eight shards per entry, at 900 to 1,500 entries a second, which the period could not slow. By calculation that saves a quarter of a leader's packets
  at eight shards, for half a period per hop. On one machine, old and new took 154,000 and 173,000 against 135,000 and 177,000 records a second, with equal packets, but there all channels of a leader shared one connection. At a period of 0, six shards sent 15% more segments.

## Wrong guesses

- **That the period fed on the hosts' noise.** It follows real queueing; see above.
- **That handoffs make a lone call slow.** A trace of context switches showed one call of 1.84 ms, from the gateway's read to its write: 0.29 ms between threads, 0.41 in a follower's write and sync, and 1.15 ms of running, in 14 steps of 30 to 190 µs. The code is
  cold in each core's caches, whichever thread runs it. JRaft's two threads on the leader took 0.16 ms of that.
- **That `O_DIRECT` would shorten a small sync.** With three writers, 300 bytes took 274 and 350 µs through the page cache, and 276 and 337 without. It did save 17 to 33% of the time and 35 to 50% of the CPU at 16 and 200 KB, which is 0.04 cores per replica. Not built.
- **That RocksDB's copy of Zstandard is slower.** The binding resolves to it in some processes. It has the same version and speed.

## What stands in the way

- **The tunnel.** A leader's kernel time stops at about 2.1 cores whatever the load, and its round trips then grow with each further packet. A fifth of the packets at 200 workers are renewals, whose rate the failover's time fixes.
- **A hop between shards** took 29 ms on four shards: three traversals of 2.9 ms, a commit of 9, two half periods of 1.6, and 3 ms of queues; 5 ms are not explained. The commit followed the steal of the leader and its followers (5.4 to 12.1 ms), not the frames.
  Only running a message before its sender's commit would halve it, which the design rejects.
- **A leader compresses three times:** it expands each frame, compresses each entry, and compresses its own frames. That is 0.9 of its 3.4 cores. Storing the workers' bytes needs a shared dictionary, since a frame alone shrinks 1.9 times and an entry 3.4.
- **A gateway has a connection per thread to every leader,** so the period grows with the gateways.
- **Not built:** unlogged queries from methods and ticks to other shards, and any change to the gateway's system calls. It reads and writes once per command, which is the least for a client with one command in flight.
