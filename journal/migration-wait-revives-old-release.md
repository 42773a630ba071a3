# A waiting migration revived a rolled-back release

**Found by** a model testing the operator's tools. An object with a sleeping handler saw a rollback, and then a release with a migration.
After a restart it ran the rolled-back release again, and minted 1,000 gold instead of 1.

**Cause.** While a migration waits, the object ran the release in its header, which is that of its last record. An object that only
answered queries, was quarantined or had no work since then has never recorded the rollback.

**Fix.** Each release lists the last active release of every state version that it or a predecessor replaced, and a waiting object runs
that one. A record at each change of release was rejected: it would miss an object that is not visited between two deployments.

**Cost.** A new field of releases in format 4. For a migration that an earlier version deployed, a replica of the control group derives the field
from all releases that were activated, which it reads once after each start.

**Tests.** `WaitingMigrationTest`, `ControlGroupTest`, and `test-world.test.js` for `createTestWorld`.
