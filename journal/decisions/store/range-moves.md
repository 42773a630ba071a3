# Range moves

Version: 0.5.0.

## Problem

A cluster could not gain a shard: the only way was an export and an import, with 72 s of downtime for 252,000 objects. The target was 1 shard to 4 and back
in 5 minutes each way, at 2,000,000 stored and 300,000 ticking objects, with no failed command and no pause over 1 s.

A review of 0.4.0 had proposed a protocol: create, copy, hold at the senders, freeze, transfer, activate in the destination's log, release, abort. Each move had at most
2,000 active objects. [The architecture](../../../ARCHITECTURE.md#one-range-move) has the protocol that was built. This page says where it differs, and why that is as safe.

## Differences from the proposal

| Proposal | Built | Why |
|---|---|---|
| The commit point is `Activate` in the destination's log. After `Freeze`, an abort needs the destination's log to order it against that | The commit point is `Commit` in the source's log | By then the destination has durably stored everything but the messages, and the source's log has those and the `Handover`. So any later leader of the source can complete the slice, and before the commit it aborts alone. A destination that is down blocks only a range that it already owns |
| `Freeze` is a step of its own, after which the source holds its own messages | The source logs the same `Hold` as every shard, and holds no message (except while it forwards a backlog in steps, after the commit) | Its messages to the slice stay in its queues until the commit moves them to the outbox, and later ones follow them there. The race "an earlier message is held at the source" cannot arise |
| Unconsumed messages travel in the transfer, and are renumbered | They enter the ordinary outbox. The destination activates once it has received them | The channel already delivers once and in order, numbers its messages, and survives elections and cuts |
| Held messages need a new replicated table | They use the shard's outbox to itself | Format 5 left it unused. It spills to disk, and status, cuts and the search of deployments already cover it |
| One move per 2,000 active objects, with one scan of a pinned checkpoint for all | One move per range, which the source hands over in slices | The source knows where its active objects are, and how long the last pause was. No checkpoint is pinned: the scan only lists IDs, and each object is read through the same path as a later change, so no page can be older than an earlier one |
| Staged rows are kept apart | They are ordinary rows of objects that the map assigns elsewhere | Activation then writes nothing per object, and followers can serve the logs to executors that prepare them. The price is that every scan filters by the map, and that the count of objects includes the copies until the move ends |
| The source deletes all moved rows | Calls with UUIDv7 IDs are left to expire | A saved call is a fact that never changes, so a stale copy is never wrong. They are the most numerous rows |
| A change of the source's leader aborts | The same | What has changed since the copy is known only to that leader. Replicating it would put a hash on every follower's path of a record. Slices that were committed stay |

Two rules were not in the proposal.

- **Nothing may change a held object after its last page.** The applier refuses acquisitions and operators' commands for it. New settings also change objects without
  an owner, so the commit names the settings of the last page, and the destination's must not be newer.
- **A shard ID can be used again.** Other shards have received its predecessor's sequence numbers. They report those with the hold, and the destination skips past them.
  A deposed leader may also resend messages that the predecessor had received, so a transfer names its sender's map, and a shard refuses one from before it was added.
  Executors may still claim the predecessor's registrations, so the map's version is part of an added shard's registration IDs. The simulator, which reuses an ID at once, found
  each of the last two in about one seed of 400.

## The races and their planted defects

`MoveMutationTest` plants each defect, and requires one test of `RangeMoveTest` to fail.

| Race | Rule | Detected by |
|---|---|---|
| A batch is parsed before the routing changes | `refreshRouting` parses it again, before it is routed early or applied | Replicas diverge |
| A resent batch is parsed under another map | A message's index counts all targets | Its ID |
| A moved sender overtakes its messages in the source's outboxes | The commit waits for their acknowledgements | Order of numbered messages |
| The source holds a message of its own | It holds none | The slice times out: the wait above covers the held outbox too, so this defect costs only progress |
| The commit precedes a message that was not held | Each shard reports the end of those | A message waits at a shard that does not own its target |
| Held messages overtake forwarded ones | The destination goes first, and waits for the forwarded ones | Order |
| Message or registration IDs collide (three defects) | See the reuse of IDs above | Lost messages; a message at the wrong shard; the IDs |
| The destination's watermark is lower | The handover merges watermarks and periods | A deleted call ID runs again |
| A stale gateway is answered (two defects) | Ownership is checked first | The answer |
| A redirected call has begun | The handover has the running calls | It runs twice |
| Events are lost | Retained events are copied, and the redirect follows the last one | A gap |
| A hold or page arrives late (two) | Ended slices and stored page numbers are ignored | Messages stay held; an epoch falls |
| Listings or exports see staged rows (two) | They filter by the map | Duplicates |
| A cut overlaps a slice | The control group's lock, and a shard with a hold refuses to capture | The answer |
| An operator changes an object after its last page | The applier refuses it | The change succeeds |

Four of these defects survived the first version of their tests. In two, the scenario did not reach the race: fast executors left no message to forward, and the
leader parsed the batch again at another place than the planted one. In one, a second rule covered it. In the last, a call that ran twice still returned its first reply.

## Wrong guesses

- **The time would keep the sequence numbers of a reused ID apart,** as it does after a data loss. Each aborted move skipped at least 16 s ahead, so a removed shard could be
  ahead of its successor, whose messages were then discarded. Two of 150 simulated seeds lost a message.
- **One page in flight would be enough,** at an assumed 60 ms per round. On a busy cluster a round took several times that, and the copy reached 4,400 to 6,000 objects a second. See [the measurements](../../measurements/0.5.0/range-moves.md).

## Not built

- **Forwarding instead of holding.** A sender that learns the map late still has to wait for its forwarded messages, and the wait for the source's outboxes remains. It saves no step of the pause.
- **Revoking leases instead of asking for their release.** It saves one round trip, but rejects the records in flight, and with them their turn groups and everything that was delivered early.
- **Keys ordered by hash.** A move would read only its range. It needs a conversion of all data, and listings by ID would need a second index.
