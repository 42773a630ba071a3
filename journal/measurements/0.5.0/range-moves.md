# The rate and pause of range moves

All runs are `leasehold bench --workers 3 --faults shard-add,shard-remove` with three store nodes, everything on 8 cores of one machine, once each. The host took 4 to 9 cores from
that machine meanwhile, so the figures compare steps and versions only roughly. [A run under the full load](shard-changes.md) used the first version.

A pause is the time from the request for a slice's release until the destination owns it. The grant, one commit later, and the read of the tails come on top.

| Version | Stored / ticking objects | Cores | To four | To one | Longest pause | Copy of the stored rows | Deletion of the moved rows |
|---|---|---|---|---|---|---|---|
| One page or deletion in flight | 400,000 / 15,000 | Shared | 122 s | | 417 ms | 3,800 to 4,500 objects/s | 12,000 to 16,000 objects/s |
| 4 pages of objects, 3 of calls, 3 deletions | 500,000 / 9,000 | Shared | 50 s | 26 s | 308 ms | 13,000 to 25,000 | |
| The same | 600,000 / 30,000 | Its own | 58 s | 45 s | 419 ms | 16,000 to 22,000 | 32,000 to 42,000 |

No run found a violation. In the last, no command failed or was retried, and commands took 48 / 180 ms (p50 / p99) before the change, 264 / 979 while shards were added, 340 / 877 on four shards
and 492 / 1,810 while they were removed. The 8 cores were saturated, so that does not separate the cost of a move from that of four shards.

## Where a move's time goes

The source logs these totals at the end of each move. They are from the first move of the last run: 150,000 objects, of which about 7,500 were active, in 5 slices.

| Step | Total, ms | Objects paused |
|---|---|---|
| Copy of the stored rows | 6,899 | No |
| Copy of the active objects | 1,571 | No |
| Preparation of the destination's executors | 926 | No |
| Waits for a favorable state | 226 | No |
| Holds, and the arrival of earlier messages | 338 | Only messages from other shards |
| Release | 486 | Yes |
| Copy of the tails, and acknowledgements of the objects' messages | 316 | Yes |
| Commit | 144 | Yes |
| Activation | 257 | Yes |
| End of the other holds | 168 | Only messages from other shards |
| Deletion of the moved rows | 3,671 | No |

A CPU profile of the three store nodes during two moves was flat. The largest parts that belong to a move were reads of RocksDB (11%: headers on every replica, and segments on the source) and
its flushes (6%). The rate is therefore set by the pages in flight and the time of a commit, not by one hot spot.

## What would gain next

- Preparing the next slice while the current one is handed over would save about half of the slices' time.
- The next move could begin while the source deletes rows. It waits so that the counts of objects are exact when a change ends.
- The copy does not yield to congestion, apart from its fixed window.
