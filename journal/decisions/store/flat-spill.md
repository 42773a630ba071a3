# A flat spill, and chunks between shards

Version: 0.3.0.

[The flat sequencer](flat-sequencer.md) left two paths that made objects for each message: moving a backlog to disk, and sending to
another shard. A backlog of 4 million messages ended the leader, and two shards were slower than one.

## Profiles

Commit ac68a91, one run each, on 2 cores that the generator shared, with async-profiler and a 3.6 GB heap:
`bench store --stores 1 --workers 20 --objects 100000 --batch-records 50`. The shares are of the sequencers' samples in the last three 10 s profiles.

| Run | Result | Shares |
|---|---|---|
| `--backlog 10` (4 million messages) | No result within 115 s. Young collections took up to 1.8 s | `spillMessages` 69%. RocksDB reads 33%, `TreeMap.put` 29%, `reportCongestion` 8% |
| `--shards 2` | The sequencer, which both shards shared, used 0.49 cores for 234,000 records/s | `throttleRoots` 20%, `reportNextRoots` 18% (they overlap), `Channel.flush` 6%, `Outbox.append` 5%, `Outbox.trim` 4% |

Two guesses were incomplete. Spilling itself read RocksDB, for a reference count that could not exist yet (36%). And on two shards,
reporting stopped roots cost more than the outboxes, because synthetic workers ignore `Throttle`.

## The spill

| Option | Assessment |
|---|---|
| A primitive index in memory, and contents on disk | On paper: about 50 bytes per message, so a backlog can exhaust a small heap again |
| Store and reload whole batches | On paper: one object's next message loads a batch of up to 2 MB |
| Pages per target | On paper: with skew, most targets have one or two messages per page, and a consumption cannot find its ID |
| Keep the keys, and let the checkpoint's thread write them | Built (f0260f2). Earlier backlogs need no conversion |

- A checkpoint writes rows for the oldest batches, which are then evicted in steps. Unshared content is in the row: two keys instead of four.
- A capture copies nothing per message: a removal is stamped with the checkpoint's number. Messages that stay in memory are written in pages.
- Parsing threads read consumed rows ahead, reader threads scan queues and track stopped roots, and socket threads read content.
  Every replica counts the stored messages per target, so an election seeks nothing.
- The memory limit rose from a sixteenth of the heap (at most 256 MiB) to a fifth (1 GiB), and a benchmark message counts about 145 bytes
  instead of 370. Receivers with long queues are congested from a third of the limit on.
- No chain begins while stored messages exceed a quarter of the leader's free disk space, or 4 GiB (17a8add). The limit was 4 GiB on any disk.

The higher limit added a defect: a checkpoint or backup with 1 GiB of pages could exhaust a smaller heap that loads it. The earlier
limit would only have made that rarer. Instead, a node turns the excess pages into rows, one at a time, before it loads a checkpoint.
It does so in the working copy, which no crash preserves, so the conversion needs no recovery. Each load reads the pages twice.
In one manual run, a node that was killed with 1,126,575 messages on a 2,000 MiB heap led again with all of them after 13 s on 160 MiB.

## Between shards

The parser encodes each send, and the sequencer only copies it into a chunk, the unit of transfer, logging, trimming and storage.
The receiver makes one `MessageBatch` per chunk. Each shard also gets its own sequencer thread, up to one per processor instead of one per two.

A message's ID must not depend on framing that differs between leaders. The first design rounded sequence numbers down to multiples of 64,
which needs a second key in `findBatch`. Instead the framing is replicated: a chunk ends at 8 KiB or with its log entry, and its first
sequence number is the batch number. Entries of formats 1 and 2 keep one send per chunk, because their receiver may already hold
those under the earlier IDs.

## Results

32 vCPUs, **one run each**. *Before* is 9aac7f0, *spill* is b7a179c, and *chunks* adds the chunks to that. Other changes lie between the
first two, and local delivery is in none. No run had a violation.

`bench store --batch-records 50 --duration 15`; the times are the busiest thread's microseconds per record of one shard:

| Case | Version | Records/s | Leader's sequencer | Follower: parsing, applying |
|---|---|---|---|---|
| One shard | Before | 1,342,000 | 0.69 | 0.59, 0.30 |
| | Chunks | 1,279,000 | 0.75 | 0.69, 0.32 |
| `--backlog` (4 million) | Before | 7,754; did not drain in 30 s | 128 | -, 105 |
| | Chunks | 980,000; drained in 12 s | 0.96 | 0.65, 0.42 |
| `--stores 6 --shards 2` | Before | 1,043,000 | 1.77 | 1.06, 0.83 |
| | Spill | 1,130,000 | 1.59 | 1.08, 0.77 |
| | Chunks | 1,278,000 | 1.19 | 0.95, 0.46 |
| The same, `--open-calls 100000` | Chunks | 1,486,000 | 1.09 | 0.88, 0.48 |

- A backlog costs 23% of the capacity. By the estimate above it is 580 MB, near the memory limit, so the run says little about a backlog
  that is mostly on disk. The gains of the higher limit and of the new spill were not separated.
- One shard without a backlog was 5% slower. One pair of runs cannot tell that from noise.
- Chunks alone gain 13% on two shards, which now equal one shard; with the same open calls per shard they reach 1.16 times. **The target of 1.7
  is missed.** The sequencers were at most 81% busy, and all nodes and the generator used 25 of the 32 vCPUs.
- Replay was not timed. Applying alone would allow 3.1 million records a second, 5.4 times scale 1's 570,000. The parsing thread's 0.69 µs
  would allow 2.6 times, unless full groups of entries, which it parses in parallel, remove that limit. **The target of 5 is not shown.**

`bench --scale 1 --stored-objects 1 --shards 6 --warm-up 45 --duration 12` is **still not held**:

| Version | Turns/s | Failed commands | Cores of stores | Of those, sequencers | Mean commit |
|---|---|---|---|---|---|
| Before (0.3 cores stolen) | 488,000 | 479,370 | 12.1 | 3.5 | 24 ms |
| Chunks | 554,000 | 406,344 | 11.6 | 2.7 | 21 ms |

No sequencer used over 0.31 cores and only 4 vCPUs were idle, so the machine is the likely limit: the stores take twice the cores of one
shard. Separate machines would show whether six shards scale.

On 2 contended cores with a 1.5 GB heap, where 2.4 million messages exceed the limit, f0260f2 fell from 131,000 to 62,000 records/s, and
its sequencer rose from 1.11 to 1.92 µs per record.

## Open

- A message to another shard is still logged twice. An outbox's spill still reads RocksDB on the sequencer.
- Each checkpoint rewrites up to 1 GiB of waiting messages, and an election routes all of them. A start scans all stored queue keys.
- A large redelivery blocks a socket thread. The disk limit ignores the followers' disks.
- Up to 256 MiB of outboxes, and of messages in a checkpoint of format 2, are one value, which is loaded whole on any heap.
