# A deployment overlooked an object whose `stateVersion` was edited

**Found by** a model testing the operator's tools.

**How it showed.** A quarantined object was edited to the active `stateVersion` 2. A rollback did not reverse it, and a later release that defined version 2 differently was accepted and misread its state.

**Cause.** The checks take an object's version from the release in its header, and a quarantined object adopts no release. The same assumption was wrong after `node recover`, where that release can be the copy of a lost one.

**Fix.** An edit that changes the version sets a flag in the header until the object adopts a release, and one that raises the version also raises the header's release.
The checks read the log of a flagged object, and of an object of a lost release.
The latter does not count as waiting for an earlier rollback, so the lost scripts can be deployed again.

**First attempt.** It read the log of every quarantined or blocked object, and had no flag. A model testing it found three regressions. An unrelated deployment loaded a large quarantined log into the worker's heap.
A quarantined log of 34 MiB used up the sample, so a defective migration was accepted. And an object that was edited to an intermediate version counted as migrated once its quarantine was lifted.

**Cost.** One status bit in format 4. A deployment reads those logs. An edit that 0.3.0 made has no flag.

**Tests.** `ReversibleReleaseTest.editOfQuarantinedObjectRecordsTheReleaseOfItsNewStateVersion`, and `ReleaseCheckTest`.
