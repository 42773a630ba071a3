# Suspended handlers are replayed against the object log

Version: 0.1.0.

## Problem

A handler that awaits another object must continue after a crash, and GraalJS cannot serialize a suspended function. So
the handler is run again, and must see what it saw before. In the example world about 113,000 ticks a second suspend, so
what a suspension saves is on the hot path.

## Options

| Option | Cost per suspending step | Drawback |
|---|---|---|
| Record every state read (the design's plan) | An entry per read: about 12 in an orc's tick, 100,000 for a scan | Every access needs a second, replaying implementation, and held references must be rebound |
| Save a shallow copy of each container that was touched | The container's size | Cost follows state that was not read |
| **Run the step again at its position in the log** | Its input, and answers from the host | The log cannot be cut past the oldest waiting handler |

Only the third was built; the others are not measured. The log already holds every earlier state, as a snapshot and
deltas. Loading applies the deltas in order, and runs the steps of unfinished handlers in place of theirs. Replay uses the
live code path, with real writes. Its delta must equal the logged one byte for byte, and a hash of its effects must match;
otherwise the logged delta is applied and the handler fails. Ticks with `room.step` log 20 bytes per step, deltas included.

A snapshot is of the moment when it began, and is complete only when the handlers from before that moment have finished.
A handler that waits for minutes on a hot object therefore lets its log grow. At first that growth had no bound, because
failing the handler lets other callers' traffic break a correct script. But a callee can be quarantined for days, and a
log that no worker can load loses the whole object.

| Option (only the last was built; none is measured) | Drawback |
|---|---|
| Refuse new work on the object until the handler ends | One stuck buyer would close the auction house, and holding back calls between objects can deadlock |
| Replace the deltas between two steps of the handler by one difference | The shard can only cut a prefix. A handler with many steps would still need a bound |
| **Fail the handler once others have logged 128 MiB since it began** | At an assumed 1.5 MB/s on the auction house, an outage of a callee's shard of over 90 s fails the handlers that wait for it |

The count comes from the positions of log entries, so it survives a failover. Writing this exposed a second defect: after
a blocked snapshot, the threshold for the next one was twice the log that remained, retained deltas included. It is now
twice the snapshot itself. A shard's outage [no longer reaches the limit](../../reviews/caveat-review.md#the-log-limit-during-an-outage).

## Removed containers

`list = list.filter(f)` leaves the old array sharing children with the new one, and a handler may hold, change and store
it again. Reference counts would call the first a duplicate. Marking removed subtrees would cost their size. Instead each
node has one parent pointer, and a removed node that lost a child or was changed is marked stale and checked in full only
if it is attached again. A delta refers by ID only to nodes that were attached when the step began, and writes any other in
full, because the reader's snapshot may lack it.

## Tests and bugs

`StatePropertyTest` compares random operations with a plain value, and runs concurrent handlers with and without reloads
and chunked snapshots. `StateTest` and `HandlerTest` run three times: without reloads, reloading from deltas after every
step, and from snapshots.

| Bug | Cause | Found by |
|---|---|---|
| `Object.keys` on an array with a hole failed an assertion in GraalJS | The array strategy inherited the method for dense arrays | Property test, first run |
| A state with an unpaired surrogate in a key could be exported but not imported | Jackson 2.23 refuses such keys, in its character parser too (a wrong guess cost one attempt) | Property test |
| Export wrapped an object in `$object`, and the next export did not | Its `$bytes` key was `undefined`, so it was tested but not written | Property test, seed 10 |
| A 90-byte corrupt log allocated 820 MB; others threw `ClassCastException` | A value with the root's ID made a cycle of parents; indexes were unchecked. The first guess, the count of an array insertion, was wrong | Jazzer |
| Replay could diverge on another worker | With a full shape cache, objects got proxy views, which order the delta differently | Rereading the code; `ReplayDeterminismTest` |
