# Removing `"ticking":false` from an export did not start the ticks

Found by a model testing the fix of imported tick flags. The object did not tick after the import, as it had with 0.3.0.

**Cause.** The runtime file marked stopped objects as dormant too, which overrode the default.

**Fix.** Only an object that neither ticks nor is stopped is dormant.

**Cost.** None.

**Test.** `ObjectLineTest.ticksIfTheStopIsRemovedFromAnExportedLine`.
