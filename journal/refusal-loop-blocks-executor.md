# A retry loop blocked its executor

**Found by** a model testing the core.

**Symptom.** A handler retried a payment that its own balance could not cover. No other object of the executor answered for 100 s, and
after a failover the next executor stopped too.

**Cause.** An exchange or destruction that needs no other object resumes its handler in the same turn. Nothing limited the number of such
steps, and the limits of scripts apply to each step alone. Thousands of exchanges begun in one step, or a `commit` that begins the next
exchange, extended a turn in the same way.

**Fix.** After two such steps, a turn admits more only up to 256 or 10 ms. A later response becomes a message to the object itself. A later
exchange is recorded as an attempt that awaits a retry, which the object sends to itself, so a failure of its handler still aborts it.

**Cost.** Postponed exchanges take one more round trip through the store. No format changes.

**Test.** `LongTurnTest`.
