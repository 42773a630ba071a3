# A client's lost connections used up its player's limit

**Found by** a model testing clients.

**Symptom.** After 16 reconnects whose old connections the gateway still took for open, every request failed with `too_many_sessions`.

**Cause.** A lost connection counts until it has been silent for 90 s.

**Fix.** At the limit, a connection closes the oldest one with its session key.

**Cost.** None.

**Test.** `WebSocketApiTest.resumedSessionReplacesItsOldestConnectionAtTheLimit`.
