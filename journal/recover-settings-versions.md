# After `node recover`, shards kept different settings under one version

**Found by** a model reading the code, and then shown in the simulator.

**How it showed.** The control group had lost versions 50 and 51, which two shards had. One shard kept its ticks paused, and the other did not.
If the control group kept its leader through a recovery, the gateways' event number offset did not rise at all.

**Cause.** Adopting version 50 created a version 51, which the other shard took for its own. A loss was recorded only at the start of a term.

**Fix.** The control group adopts a shard's settings under their own version. Once no shard has newer ones, it publishes one more version,
which also gives the raised offset to shards that lost nothing. Its leader checks for an accepted loss every second.

**Cost.** One new change in format 4, and one more settings version per recovery.

**Tests.** `ControlGroupTest.adoptsTheNewestSettingsOfShardsThatAreOneVersionApart` and `groupsThatKeepTheirLeadersLearnOfAnAcceptedDataLoss`.
