# Crafting, versions, sleeps and cursors

Version: 0.2.0.

**Problem.** A port of a MUD area showed that ordinary game rules could not be written safely. Five refused crafts leaked
five items, because a creation and the payment were separate exchanges. A buyer paid for a stack of 100 and got 1. A slain
monster stayed in its room, because `destroy` was `busy`. The options below were compared on paper; only the bold ones were built.

## Creation in a plan

`ctx.create` lets the new object decide, which works for one object only. In a plan it has to vote, and `init` can fail.

| Option | Drawback |
|---|---|
| Run `init` after the decision | A throw leaves the price paid and no item |
| Try it before the vote, and run it again afterwards with the same clock and seed | The CPU limit, the heap limit or a hot swap can fail the second run |
| Create it first, and destroy it after a refusal | Its messages have gone out, and the ID is used up |
| **Run it once before the vote, and store its messages and events until the decision** | An abort has to remove state, timers and balances |

The object has a log but no `EXISTS` flag meanwhile. After an abort the shard deletes its header like that of any stray ID.

## Versions

The public version also rises with ticks, moves and the exchange's own records, so comparing it would refuse every second
attempt and every ticking item. The log therefore also knows the version of the last change of state, inventory or
balances, and any version from that one on is accepted. It costs no byte per turn: the one-byte section that raises the
version has two tags. `ctx.version` is the version before the turn. Returning the next one would have been convenient after
a change, but would accept a version that was read before a change in the same turn.

"Unchanged through the decision" needs a lock, because the decision is on another object. The locked item holds back
everything but exchange messages. Conflicts between locks and reservations use the existing wait-die rule, also for the item's
own exchanges, so nothing that a decision depends on waits for a lock. The lock is exclusive, because overlapping shared
locks could starve the item's methods. One wait had to become a refusal: `ctx.create` can no longer give up its
holder's reservation when it reaches the new ID, so waiting there for a plan's lock could deadlock.

## Destruction when idle

The first design resolved the promise after the destruction. That deadlocks in the very case that asked for the feature:
the monster's tick calls a player, who calls the monster's `hit`, which awaits the destruction, which waits for the tick.
Resolving late only if the object happens to be idle would make scripts depend on timing. It always resolves at once.

## Sleeps

A timer with a reserved name would have shown up in inspection and exports, and would have waited behind timers that a
migration holds back. Sleeps have their own table, which exists only while it has an entry. A sleeping handler keeps
its object active and its log uncut, hence the limit of an hour.

## Cursors

`list({after})` had to guess which arrival of an item a caller meant, and 168 lines of guessing still returned an empty
page when the same caller listed twice. A cursor holds the arrival's sequence number, so the holder stores nothing. An import
renumbers the items, so the cursor has a checksum over the holder's ID and a key that the import sets.

## Failures that lost work

A throwing `onGiven` or `onReceived` now leaves a dead letter. A call that fails before its handler starts is answered like
a read, without a record, so its ID stays unused. Saving the failure and deleting it at the repair was rejected: a budget
that refills has no such moment.
The gateway's own refusals, such as `not_found`, were never saved but were documented as
final, although a delayed attempt could still run. They now carry `retrySafe` too, and after an unanswered attempt the gateway
and the clients report `outcome_unknown`.

## Checks

The interleaving model and the simulator passed at their first run with the new legs, so we planted a defect to see that they
can fail: with the version comparison removed, the history checker reports a craft from a used item. On a real one-worker cluster a
14 s sleep, a deferred destruction and a cursor survived a kill and a deploy with a migration. That run corrected one expectation:
a migration changes the state, so it refuses offers made before it.
