# The design compared with the code

Version: 0.1.0.

A model that wrote none of the product compared the design's sections on leases, turns, messages, call IDs, ticks,
scripts and the store with the code and the tests. For the exchange protocol it compared only the test names.

## Built differently

| Design | Code | Consequence |
|---|---|---|
| A leader that was paused restarts every lease timer | `LeaseMonitor` counts at most 250 ms per stall | The same for one pause; repeated stalls still expire a dead worker |
| A worker that runs far later than its peers loses objects | `Rebalancer` compares busy time, not lateness | `RebalancerTest` was added after this review |
| The call ID watermark never passes a running call | It passes, and running calls are exempt | A retry after such a call has ended gets `call_id_expired` instead of the reply |
| A receiving leader may evict payloads | It keeps them, and throttles their senders | Memory depends on the throttle |
| Leaders forget a restarted replica's acknowledgements | The leader's recovery report includes its unsynced entries | No change to JRaft |
| In time, a node's shards share one sync | Each log syncs by itself | |

## Stated, but untested until now

| Statement | Test |
|---|---|
| An election causes no rejected write and no reload | `StoreElectionTest` |
| A leader that would expire most workers hands over instead | `StoreElectionTest` |
| Expiry deletes UUIDv7 calls, but neither running calls nor other IDs | `CallTableTest` |
| A leader with a slow disk hands over | [`DiskFaultTest`](../decisions/testing/disk-faults.md) |
| A subscriber gets every event or a gap | The `EVENTS` check |

All held. The old event check sorted notifications by number, so it could see neither a missing nor a repeated nor a
reordered one, and simulated subscribers ended with their worker. They now resume, and histories record gaps.
`MutationTest` makes a resumed subscription skip to the latest event, and the new check reports it.

## Bugs that only commit messages recorded

The messages do not say how these were found.

| Bug | Cause |
|---|---|
| A new leader handed its group back to its paused predecessor, and stalled for another second | The predecessor's last status still looked healthy. A successor must now report the current term |
| `object edit` would fail its version check after an idle release | Records that changed nothing raised the public version |
| A backup, export or audit failed when leadership moved | Only the leader has the cut. They now restart |
| Non-ASCII arguments were replaced | The JVM ran in the C locale |
