# After an import, a connected subscriber got events twice

**Found by** a model testing the clients.

**How it showed.** A running cluster imported the export of a restored world. At its next reconnect, a subscriber got a gap and then every event since
the import again.

**Cause.** An open subscription kept the number offset of its start, so its position meant nothing under the new one.

**Fix.** A gateway that learns a higher offset ends its subscriptions with `unavailable`, and clients resume. Moving their positions instead
was rejected: after `node recover`, a shard's count can be below them, and events would be skipped.

**Cost.** Every subscription resumes once.

**Open.** By reading, an event can still repeat after the gap if it is emitted, or its subscriber resumes, while only one of its shard and its gateway has the new offset.

**Test.** `ForwarderTest.sendsNoEventUnderAnOutdatedNumberOffset`.
