# Leaders

## Healthy workers were blamed for the leader's link

On separate machines, a leader that lost 5% of its packets took the objects from two of 20 workers, 1.7 and 2.8 s into the fault. A late probe starts a burst of probes, so the first unlucky worker
reaches its score before the median worker has one. `HealthComparison` now marks nobody while over 40% of the others had a severe delay in 2.5 s, and waits 2 s for that share once three had one.

In a model of the first 5 s, 100 runs ended with 81 workers marked. The share alone left 25, and both rules leave under 5 (`HealthComparisonTest`). Each worker of a lossy zone is still found.

## A slow leader got the other nodes' shards

In `chaos --scenario slow-leader`, a node whose round trip had gained 600 ms handed over its two groups, and 0.8 s later was given the two other shards. The scenario passed, since they left again; the transfers' log lines showed it.
While its groups had no leader, the others counted two leaders fewer, and its status from before the handover counted all. A reason to move to a slow node must now last 2.5 s instead of 0.7.

## One failed run of `slow-leader`, on an overloaded machine

With a load average of 95 to 170 on 32 cores, one of four runs ended with 147 operations unanswered after 60 s. Its logs were deleted by mistake, so **the cause is not established.** In the histories of two others, the 29 exchanges
a second among six traders took 2 to 10 s once plain calls took over 40 ms, and drained for up to 40 s. On quieter cores, the commit before this work and the one after both passed without a timeout, with 357 and 371 trades.

The failed run's log lines of transfers remained:
every node waited for a processor 18 to 34% of the time, and leaders without a fault showed 7 to 17 stalled statuses. They took that for packet loss, and 11 transfers followed the last fault. Two defects added to them:

- The rounds that had passed for one reason also confirmed the next one. When the control group had just moved, a shard thus moved because a follower "reached more leaders" for a moment.
- Such a transfer from a slow node did not count as a resignation, so balancing could return the shard at once, and its successor's `SlownessHistory` did not apply.

Each reason now needs its own count of rounds, and any transfer from a slow node is a resignation. A shorter confirmation, which had been introduced for all symptoms, remains only for throttling and latency.
The independent check saw 6 to 10 transfers a minute on such cores, where balancing gave a slow node another shard 3 to 10 s after its own had left. A resignation now keeps all shards from it.

**Stalls on a machine that is short of processors still look like losses.** A ratio to the followers' link would not help: in 12 of those 17 transfers, a node had counted none.

## A shard's outage sent clients from gateway to gateway

Calls, subscriptions and watches of a shard that was down failed with `gateway_unavailable`, on which the libraries change their connection, up to every 8 s for the whole outage. Found by reading.
Each leader now tells its gateways which shards have sent it no report for 1.5 s, and the reason is then `shard_unavailable` (`ShardOutageTest`). If a partition leaves each side with some shards, clients stay on their side.
At 800 players, the earlier reconnections did not delay other clients measurably; their cost at full size was not measured.

## `bench store` lost a link with six shards

That was the benchmark. A new cluster's first node leads every shard and passes them on, one each 0.7 s, and a synthetic worker ends the run when a link closes. It now waits until the leaders have been stable for 8 s.
