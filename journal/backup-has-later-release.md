# A backup held a release that was deployed after its cut

**Found by** a model testing the operator's tools.

**How it showed.** A handler was suspended at the cut, and later called a method. While `backup` read the shards, the handler ended and a deployment removed that method.
The restored cluster ran the handler against the new release, so the buyer had paid and the seller got nothing.

**Cause.** The control group was read last. Its active release had been checked against later objects than those of the cut.

**Fix.** `backup` reads the control group directly after the cut, and starts again if the active release has changed in between.

**Cost.** One more request. The command fails if that happens in all three attempts.

**Test.** `BackupWriterTest`.
