# Import, audit and backup

Version: 0.1.0. Partly superseded by [Keeping calls from creating the objects of an import](import-reservations.md).

## Import in two passes

A line names an item's holder, but the holder's stored object must list the item, and the two lines can be
gigabytes apart. The import must also be safe to repeat.

| Option | Cost | Why not |
|---|---|---|
| One pass; every item sends its holder a message | An activation and two turns per item | Inventory order is lost, and a bad line leaves half a world. Not measured |
| A light first pass that reads only IDs and holders | One extra parse | A bad state is found in the second pass. If the user then deletes that line, a holder may already list it |
| **Convert everything twice; write the second time** | One extra conversion, spread over the workers | Chosen |

On a 32-core machine `bench` imported 200,000 objects in 13 s (3 workers, 6 shards) and 1,000,000 in 28 s (10
workers, 3 shards), generating the lines as it went. Each figure is one run.

Items are written before their holders. An interruption then leaves items that name an absent holder, which
no exchange can move. In the other order, a holder could give away an item that does not exist yet, and the
repeated import would create it with the old holder.

**Resuming was too slow.** A repeated import must confirm that each existing item has the file's holder. We
inspected them one by one, which activates each. On 2 vCPUs, an import of 100,001 objects that was killed
after about 10,000 had not resumed to its end 110 s later; the test, with 20 such items, had not shown it.
Above 100 items the holders now come from one cut. The new time is not measured.

The first option remains for an item whose holder is in the cluster already. An admin request "add this
item" would not be safe to repeat once the item has moved on. Instead the item is stored with a pending
message, and the shard creates an object only once.

**Imported objects can create the ones that come later.** Objects are virtual, so an imported orc's first
tick would create its room through `init`, and the room's line would be skipped. The command pauses ticks.
An overdue timer has the same effect. Our first remedy was to write objects with timers last, which left the
race between two such objects. Workers now hold a newly imported object's timers while ticks are paused.

That still left client calls; [import-reservations.md](import-reservations.md) replaced the pause.

Of 45 generated variants of a sample file (line ends, byte order marks, encodings, number spellings), none
was misread by the line reader and converter. Ten were refused with the cause, such as `NaN` or CR alone.

## Auditing a running world

In a consistent cut, an item can be in no inventory or in two, because settlements are in transit. One option
was to decode the channels' messages. It is not needed: the initiator keeps a decided exchange until every
acknowledgement has arrived, and a giver or receiver keeps its reservation exactly until it settles. So the
audit finishes decided exchanges in memory, from the objects alone. Export uses the same step.

The interleaving test runs this audit between random steps, which tests the audit and the protocol against
each other. That is how the lost item in `exchange-protocol.md` was found.

Everything that needs the whole world runs in the command's process. Workers relay one page at a time, so an
audit adds nothing lasting to a serving worker's heap.

## Exporting a running world

`export` first printed a warning and left open messages and handlers out, so a sent payment could vanish from the copy. Its
idle check also preceded the cut, so the warning could be missed. Refusing every world that is not idle would have made the
command useless under load. Shards now delay new calls and ticks while open work drains, and the cut counts only if no shard
had open work before it or sent a message until after it. An endless chain of messages never drains; then the command fails,
and `--omit-open-work` is the explicit choice. The time to drain at full load is not measured.

The file omitted destroyed IDs and call IDs, because lines without `state` would break the format's readers. They are now
in a [second file](../../reviews/caveat-review.md#export-and-import).

## Restore

Seeding a store needs the new nodes' addresses. If `restore` chose them, the usual `cluster up --port` would
then be refused, and the default ports belong to the cluster that is still running. So for a local cluster
`restore` verifies and stages the backup, and `cluster up` seeds from it. The price is one more copy.

Only a shard's leader has the cut, and leaders move for balance as well as after faults. The commands
therefore start again by themselves, twice at most.
