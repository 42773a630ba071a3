# A failover needed the control group

**Found by** a model testing the core. While the control group had no majority, an object with a handler of an earlier release did not
answer on its new worker, although its shard had a majority.

**Cause.** That worker lacked the release, and only the control group's leader served releases.

**Fix.** Releases are immutable, so after two missed heartbeats a worker asks every store node. A replica answers only if it has the
worker's restore ID, because a data loss can give a number to other scripts. Copying each release into every shard was rejected on paper: it
changes the stored format, and would not cover earlier releases.

That failed while every replica was down. So heartbeats now list a worker's loaded releases, their answers list those of all workers, and each
worker fetches and keeps the sources of those.

**Cost.** Every worker holds the sources of each release in use. A worker that has lost the control group within a heartbeat of its start may lack one,
and then needs a replica.

**Tests.** `ControlGroupTest.workerReadsEarlierReleaseWhileTheGroupHasNoMajority` and `workerHasTheReleasesOfOtherWorkersWhileEveryReplicaIsDown`.
