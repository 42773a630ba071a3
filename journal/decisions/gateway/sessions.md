# Sessions and private events

Version: 0.2.0.

## Problem

A script could learn that a player had left only from heartbeat calls: 8,000 writes a second for 40,000 players. Any player
could also read every event of a type that allowed subscribing. The shard's sequencer is the bottleneck, so the remedy could
add no work per record there.

## Noticing that a gateway has died

Only the last option was built. The others were rejected on paper.

| Option | Cost for 40,000 players | Assessment |
|---|---|---|
| The gateway renews each session with an unlogged read every 5 s | 8,000 reads a second through the sequencer, and every player stays active | Moves the heartbeats without removing them |
| The shard lists sessions under the worker's registration, and sends messages when that expires | No renewals | New replicated state, and messages without a sender's record. A lease lasts 400 ms, so each short pause would detach every player |
| One runtime object per gateway loop lists the connections, and has an expiry timer | One write a second per loop; five turns per connection | Chosen: no change in the store |

Every attachment passes through the gateway's object. The first design attached directly to the player's object, to save a hop. It
leaks a session if the gateway pauses, its object expires and sends the detachment first, and the gateway then attaches and dies.

The player's object stores a session as a timer, which gave snapshots, export and the wake-up of an inactive object without a
new stored format. It stores the set of attached connections, not the latest one, because a delayed attachment through the old
gateway can arrive after the new one. The price is that `inspect` shows a timer with a due time in the year 275760.

Renewals bypass load shedding. Otherwise an overload would expire the gateway's object, and reattaching every player would add
to the overload. `canSubscribe` is shed by the gateway like any player's query.

## Revocation

A revocation is an event, so it has a position among the others and needs nothing from the shard. Two cases needed more:

1. A revocation between the `canSubscribe` check and the start of the subscription. So the gateway subscribes first, holds the
   events, and checks afterwards.
2. A revocation inside a gap, since shards keep events only in memory. So any missed range repeats the check before later events
   pass. `SessionsTest.checksAgainWhenRevocationIsLostInGap` covers it.

Replayed revocations are ignored, because a readmitted member could otherwise never resume from an earlier position.
Numbering events per subscriber would hide how many private events exist, but no gateway could then resume a subscription.

## Result

`ServicesClusterTest` with `-Dleasehold.test.players=2000`, one run: 2 workers, 1 store node, 2 shards and the clients on 2 cores,
under checked load. The gateway of all 2,000 players was killed. The 1,000 whose clients knew another worker ran no further
hook. Each of the other 1,000 had run one `onDisconnect` 15.1 s after the kill: 5 s of expiry and 10 s of grace.

## Left out

The grace period is fixed, and `client.close()` does not shorten it.
