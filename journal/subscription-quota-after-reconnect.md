# A reconnect ended some of a player's subscriptions

A model testing the clients dropped a connection with 150 subscriptions without a FIN, as a change of network does. After the
reconnect, 44 of them ended with `too_many_subscriptions`.

## Cause

The lost connection stays open on the gateway for 90 s, and its subscriptions counted toward the player's 256.

## Fix

A subscription that would exceed the limit first evicts the other connections of the same subject and session key. Their quota is
released at once, although they may belong to another thread. Evicting at authentication was rejected: the libraries open
connections in parallel, and an abandoned one can authenticate last.

## Cost

Subscriptions of connections with a session key take one lock per worker.

## Test

`WebSocketApiTest.resumedSessionTakesOverTheSubscriptionQuotaOfItsLostConnection`.
