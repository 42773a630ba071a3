# The exchange protocol

Version: 0.1.0.

## Problem

One auction house must decide 2,500 trades a second at a p99 of 25 ms, on one thread, and a hop between
objects costs about 2 ms. The costs that matter are the sequential hops of a trade and the turns that it
takes on the initiator. The usual trade has three objects: the seller (initiator), the buyer and the item.

## Options

The counts are for that trade. They were counted on paper, except for the chosen row, whose message count
`ExchangeAgentTest` asserts. The other two were not built, so their latency is not measured.

| Protocol | Messages | Inputs at the initiator | Sequential hops | Turns on the item |
|---|---|---|---|---|
| Reserve and settle at the buyer and at the item (the first design) | 8 | 4 | 4 | 2 |
| **Lock the item at its holder; the item only settles** | 6 | 3 | 4 | 1 |
| The same, with a chained settlement: seller, buyer, item, seller | 5 | 2 | 5 | 1 |

The chain saves one input that runs no script, and adds a hop to a purchase that already has about eight.
We kept the parallel settlement.

Locking at the holder has three consequences.

- The holder stores each item's move count, so the initiator knows the new count without asking the item.
  The item takes the settlement with the highest count as its holder, whatever the order of arrival.
- "This container does not move" is a shared lock (a pin) at the container's holder, and `requires` is the
  same lock. The initiator pins each receiver and its ancestors, at two hops a level. An object without a
  holder can never get one, so a trade with a player or a room pins nothing.
- An item's own `holder` can be outdated while a settlement is under way. A pin or a destruction that is
  sent to the wrong holder starts another attempt. That is polling at the rate of the round trip. Waking
  the exchange from the item would avoid it, but needs another kind of waiter for a rare case.

## The initiator reserves nothing of its own

If the initiator set its own item aside at the start, the plan's second run would no longer find it in
`ctx.inventory`, and a plan such as "sell the oldest potion" would never return the same legs twice. So the
initiator checks and applies its share in the deciding turn. Two buyers of one listing then do not conflict
at all: the second one's plan refuses.

The price is that concurrent sales of the oldest potion all choose the same one, and all but one would start
over, round after round. A receiver's vote therefore says whether it has a `canReceive` hook. If it has
none, and only the choice among the initiator's own items has changed, the votes still hold. Ten concurrent
sales take 60 messages, the same as ten consecutive ones.

## Storage

Custody changes are absolute values, so a chunked snapshot is just more changes, interleaved with those of
later turns, and loading needs one code path. Removing one of 200,000 items logs under 16 bytes. Which items
and amounts are reserved is derived from the stored reservations, so the two cannot disagree.

## Bugs

**An item that returned to its holder was lost.** Initiator I moved an item from A to B. B settled, while
the settlement to A was delayed. Initiator J then moved the item back, and its settlement reached A first.
A added the item, and then I's settlement removed it. We had handled this reordering at the item, with move
counts, and wrongly assumed that the holder's reservation ordered everything at the holder. It does not,
because receiving an item took no lock on it.

`ExchangeInterleavingTest` found it with seed 139, through the audit that it runs on the stored logs
between steps; seeds 0 to 138 passed. Comparing move counts would have kept the item, but would have run
`onReceived` before `onGiven`. The holder now defers a settlement that returns an item until the departure
has settled. `itemThatReturnsBeforeItsDepartureSettlesIsKept` replays the interleaving.

**Concurrent exchanges all passed one `canReceive` check.** We first documented this as a limit. See
[hook-serialization.md](hook-serialization.md) for the fix.
