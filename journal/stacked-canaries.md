# A third canary returned a waiting object to the base release

**Found by** a model reading the fix for waiting migrations.

**How it showed.** An object with a sleeping handler ran a canary. A second canary added a migration, which had to wait. After a third
canary or a promotion, and a restart, the object ran the base release again.

**Cause.** Each successor recorded its predecessor as the last release of the base's state version, also if that canary no longer had the version.

**Fix.** The existing entry stays in that case. It costs nothing.

**Test.** `WaitingMigrationTest.objectStaysOnItsCanaryUnderLaterOnes`.
