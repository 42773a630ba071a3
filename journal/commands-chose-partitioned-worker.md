# `deploy` kept choosing a worker that could not reach a shard

**Found by** `chaos --scenario partial-partition --seed 4030872`, whose deployment failed three times in 60 s. 0.3.0 shows the same error with that seed.

**Cause.** A worker is ready while it reaches any shard, and commands took the first ready one. The checks of a deployment need every shard.

**Fix.** Commands probe `/readyz?shards=all`, and prefer a worker that holds a lease of every shard. The plain `/readyz` is unchanged.

A model testing the operator's tools then cut one worker off from the control group's leader alone. `ticks pause` chose it, and failed after 20 s. Such a worker now ranks
second: below one that reaches everything, and above one that lacks a shard, so that the choice during an outage of the control group is unchanged.

**Cost.** While a shard or the control group is down, each request of a command probes all workers. For 3 s after a partition begins, the wrong one can still be chosen, and the command fails after 20 s.

**Tests.** `WorkerSelectorTest`, `ControlGroupTest.workerReportsWhetherItReachesTheLeader`, and that scenario.
