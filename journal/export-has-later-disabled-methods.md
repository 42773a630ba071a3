# An export lost a disabled method that was enabled while it ran

**Found by** a model that read the code after [the same mistake in backups](backup-has-later-release.md).

**How it showed.** In a unit test, a method was disabled at the cut and enabled while the objects were read. The runtime file did not list it, so an import would have enabled it on the earlier objects.

**Cause.** The export read the setting after all objects.

**Fix.** It reads the setting directly after the cut. The control group is not part of a cut, so a change during that one request is still included.

**Cost.** A method that is disabled while the objects are read is no longer in the file.

**Test.** `ImportSessionTest.exportKeepsMethodDisabledThatIsEnabledWhileObjectsAreRead`.
