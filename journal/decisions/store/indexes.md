# Indexes are saved in the object's header

Version: 0.5.0.

Games kept lookup objects by hand, which were hot, and diverged from the state after an edit or a restore. [The manual](../../../docs/indexes.md) has the interface, and
[the measurements](../../measurements/0.5.0/indexes.md) the costs.

## Keys

The executor computes the keys after a turn that changed the state, and the turn's record carries those that changed. They become a field of the header row, so everything that copies a header copies
its keys. The sorted rows are derived from the headers at a checkpoint, as the timers' are. A replica therefore sorts nothing per turn. Only a leader that serves finds sorts the changes since
the checkpoint, and not on the sequencer. It keeps them in unsorted buckets by key range, which a find sorts. A tree's cache misses cost most of a change's CPU, and
sorted runs would have delayed finds during their merges.

| Alternative | Why not |
|---|---|
| Index objects that receive messages | They lag behind the state, and each is a hot object |
| One index, partitioned by key | A turn would write two shards |
| A sorted overlay on every replica | Every change of a key would cost a tree update on each, with or without finds |

The cost is that a find asks every shard. Any leader merges the pages, and accepts them only if all have the same version of the shard map.

## Which index a key belongs to

A key is stored under the index's ID: a hash of the function's text, the module-level values and functions that it may name, the `stateVersion` and its migration. A changed function is thus a
new index, and a rollback needs no special case. If the function reaches a value that cannot be described, the hash covers the whole release.

Hashing all sources always would rebuild at each deployment. Property paths instead of functions cannot express `name.toLowerCase()`. Hashing only the modules that the type imports
is unsound, because any other module can change their values while it loads.

## Builds

Whether a shard's index is complete is replicated state (`ShardIndexes`), and a range's handover keeps only the indexes that are complete on both sides. The executors declare the indexes, because
only they load releases. A build activates the objects that lack the key, with spare capacity.

After a change of `stateVersion`, finds fail until every object has migrated. Serving the old keys would keep them available, but mix two meanings of a key on one page. A canary would hold an index
in that condition for as long as it runs, so one that changes an index is refused.

## Finds in handlers

A method's find is logged like a sleep that is never due, and is sent after the turn's commit. Its result is then replayed like a reply, and includes the handler's own changes.

## Bulk sends

A job is an object of the runtime, written in JavaScript. Each of its turns saves a page of 250 messages together with the cursor, so exactly-once delivery follows from that of messages, through
failures and range moves. It runs on ticks, which gives it their flow control and `ticks pause`. Two pages are in transit, and every 25th receiver acknowledges; a reply from each would
make the job a hot object. The listing has no snapshot, so an object that is created later may be reached too.

## Limits

- The rows of a removed index are deleted only at each object's next change.
- An ascending find skips the stored rows of objects that changed since the checkpoint, so it slows if most of a range is changing.
- `bulk-send list` shows 10,000 jobs at most.
