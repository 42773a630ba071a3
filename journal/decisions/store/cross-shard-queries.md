# Queries and packets between shards

Version: 0.5.0.

## Problem

A client's query that called another shard ran again as a logged handler: a second run of the caller, and a commit for the request, the response and the end. Each commit
also sent a packet to every shard for which it had a message, so a leader's packets grew with the shard count.

## Queries

The source's leader sends the call on the channel's link, after the chunks that it has. The target's leader runs it like a client's read (`IncomingQueries`).

| Condition | How it holds |
|---|---|
| It follows the caller's earlier messages | The caller's version is committed first, so they are in the outbox. The call names the outbox's end, and waits until the target has applied that much |
| It reads only committed versions | The response waits for them, also for those of its own calls in that shard |
| A deposed leader does not answer | A quorum confirms the leader after the call has arrived. That overlaps with the wait for the messages |
| A range move reorders nothing | Both shards must have the same map, and neither may hold the target or any message |
| Failures | A closed link, a refusal or 3 s without an answer make the query run as a logged handler, as before |

A call that would leave the target's shard again is refused too. Each shard bounds only its own part of a tree, so a recursion across shards would have no limit.

**Not built:** the same for a method or tick that calls a query. Its request is part of a record, so the next owner would have to issue it again.

## Packets

While further entries follow, a leader sends at most eight transfers per entry, to the channels that have waited longest. The last entry sends all. There is no timer, and nothing changes up to nine shards. With 64 busy shards a
message would wait 3.5 further entries on average, for an eighth of the packets. That is a calculation: only the simulator has run it, with 25 shards (`ChannelBatchingTest`).

## Result

In the mesh at scale 0.03 on 3 shards and 8 contended cores, `gather` took 34 ms at the median instead of 40, while `touch`, which is logged, took 35 instead of 29. That is one run each, with other changes between them.
