# After an import, a connected subscriber got events twice

**Found by** a model testing the clients.

**How it showed.** A running cluster imported the export of a restored world. At its next reconnect, a subscriber got a gap and then every event since
the import again.

**Cause.** An open subscription kept the number offset of its start, so its position meant nothing under the new one.

**Fix.** A gateway that learns a higher offset ends its subscriptions with `unavailable`, and clients resume. Moving their positions instead
was rejected: after `node recover`, a shard's count can be below them, and events would be skipped.

In the simulator, an event still came twice if it was emitted while only its shard had the new offset. A subscriber that resumes from a position
below the offset therefore gets no retained event: its gap ends at the latest one.

**Cost.** Every subscription resumes once. After a restore, a recovery or such an import, the gap also covers the events between it and the resumption.

**Tests.** `RaisedEventNumbersTest`, and `ForwarderTest.sendsNoEventUnderAnOutdatedNumberOffset` and `reusesNoEventNumberAfterRestore`.
