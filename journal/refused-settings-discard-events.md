# A shard discarded its events for settings that it refused

**Found by** a model testing recent fixes, by reading.

**Symptom.** After a recovery, the control group can send outdated settings with a higher event number offset, every 100 ms. Each request discarded the
shard's retained events and woke its objects with sessions.

**Cause.** The offset was compared before the version.

**Fix.** The version is compared first.

**Cost.** None.

**Test.** `CommandApplierTest.keepsEventsWhenItRefusesOutdatedSettings`.
