# A recovery during a change of settings reported no restore to feeds

Found by a model testing the fixes of `node recover`. If the survivor had stopped while its control group had settings that a
shard lacked, feeds reused offsets without a restore.

**Cause.** The shard raised its restore ID, and the control group then published its settings from before the loss, whose higher
version reset that ID.

**Fix.** A shard never lowers its event number offset.

**Cost.** None. By reading, the next change of settings can report a second restore, which undoes nothing.

**Test.** `AcceptedDataLossTest.settingsFromBeforeTheLossDoNotLowerTheRestoreId`.
