# Bugs of volatile state

## A flood of signals made the gateway refuse its sender's call

**Found by** `views.test.js`, which sends 1,000 signals and a call on a new connection.

**Cause.** Until `onConnect` has started, a connection's requests wait in a bounded queue. The signals filled it before the rate limit applied.

**Fix.** Signals may use only half of that queue.
