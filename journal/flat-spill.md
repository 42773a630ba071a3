# A flat spill, and flat messages between shards

Profiles and a design for what [the flat sequencer](flat-sequencer.md) left open. **None of it is built.**

## Profiles

Commit ac68a91, one run each, on 2 cores that the generator shared, with async-profiler and a 3.6 GB heap:
`bench store --stores 1 --workers 20 --objects 100000 --batch-records 50`. The shares are of the sequencers' samples in the last three 10 s profiles.

| Run | Result | Shares |
|---|---|---|
| `--backlog 10` (4 million messages) | No result within 115 s. Young collections took up to 1.8 s | `spillMessages` 69%. RocksDB reads 33%, `TreeMap.put` 29%, `reportCongestion` 8% |
| `--shards 2` | The sequencer, which both shards shared, used 0.49 cores for 234,000 records/s | `throttleRoots` 20%, `reportNextRoots` 18% (they overlap), `Channel.flush` 6%, `Outbox.append` 5%, `Outbox.trim` 4% |

Two guesses were incomplete. Spilling itself reads RocksDB: `changeReferenceCount` (36%) looks up a count that cannot exist yet for a
send's first message. And on two shards, reporting stopped roots cost more than the outboxes. Synthetic workers ignore `Throttle`, and
this machine was saturated, so check that share on a larger one first.

## The spill

| Option, all on paper | Assessment |
|---|---|
| A primitive index in memory, and contents on disk | About 50 bytes per message, so a backlog can exhaust a small heap again |
| Store and reload whole batches | One object's next message loads a batch of up to 2 MB |
| Pages per target | With skew, most targets have one or two messages per page |
| Keep today's keys, and let the checkpoint's thread write them | Preferred. Earlier backlogs need no conversion |

- A spilled batch stays in memory, as unsaved bytes, until a checkpoint has written it. It is then evicted in steps. Unshared content
  goes into the message's row, which leaves two keys. Shared content is deleted when no row of its send remains, without a count.
- Consumption adds the ID to a primitive set. The checkpoint's thread reads the row and deletes its keys. Checkpoints overlap, so it must see
  the previous one's writes.
- The leader validates a consumption by its window. Followers read ahead while they parse, for batch numbers up to the source's last spilled one.
- `Backlog` keeps a range of positions, which a reader thread scans. While content is being read, the object's later deliveries wait behind it.
- Open: a new leader lists the targets on the sequencer, with seeks for each. In the background, a call could overtake a stored message.

## Between shards

- The parser encodes each envelope. The sequencer copies it, after its sequence number, into a chunk of about 64 KiB, which is the unit
  of transfer, trimming and storage. A stored envelope of 0.2.0 is a chunk of one.
- The receiver creates a `MessageBatch` per envelope, because IDs must not depend on the framing. A new command can use the envelope's
  first sequence number, rounded down to a multiple of 64, as the batch number. `findBatch` then also needs the message's index.
