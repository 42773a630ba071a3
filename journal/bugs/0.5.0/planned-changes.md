# Bugs of placement and planned changes

## Noise moved objects minutes after the cluster had settled

`PlacementPlannerTest` showed it for one of its 100 generated clusters. Of 1,000, it happened in 12, and moved up to 9,786 objects. An executor, or a hot object, that rests just
within a tolerance crosses it at some time, whatever its width. The tolerance now widens from 15% to 25% once 60 plans in a row have moved nothing.

| Variant | Of 1,000 clusters, those with late moves |
|---|---|
| Before | 12 |
| An executor with a new hot object returns to its target. We guessed that from the one known case | 14 |
| **The wider tolerance** | 0 |

The cost: an imbalance of 15 to 25% that develops later stays. One cluster (seed 575) ends with a saturated executor, before and after; that was not examined.

## Objects stayed beside a hot object

An executor sheds by the lowest estimate of its load, which also deducts 15% of its hot objects' load. With an object at a third of its time, that estimate was at the edge of the tolerance.
For 6 s after the hot load has risen by 0.1, the planner now uses the expected load.

## A steady delay of 20 to 150 ms cost a worker its objects only after 20 s

That wait keeps steal time from emptying workers. A slow link differs from it in that every round trip is late by about the same time. If the least of the last 16 is late, and below their median by at most 10% or the peers' round trip,
they now count in full. `SlowWorkerTest` has 30, 60 and 120 ms. A first bound of 25%, and then 20%, also matched delays that were spread evenly from 10 to 50 ms each way. This is shown in the simulator only.

## A hot object kept its neighbours while all executors were saturated

A saturated executor took no objects, so during a cold start the auction house shared its executor with 15,000 others. An executor with an object of 15% or more now also sheds to saturated ones.
