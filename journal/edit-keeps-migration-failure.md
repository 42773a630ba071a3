# A repaired object stayed in `quarantine list`

**Found by** a model testing the operator's commands.

**How it showed.** After `object edit` had repaired a failed migration, the object ran, but was listed until its next change.

**Cause.** The record of the edit still had the failure's flag, and the binding that succeeded afterwards wrote no record.

**Fix.** The edit's record clears the flag. A migration that fails again sets it, as before.

**Cost.** After an edit that repairs nothing, the object is unlisted until it next runs.

**Test.** `HotSwapTest.editEndsTheListingOfAFailedMigrationUnlessItFailsAgain`.
