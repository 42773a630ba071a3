# Followers send the logs

Version: 0.3.0.

## Problem

At scale 1 on separate machines, the whole shard stalled for 0.4 s after a worker's lease had expired: replication fell from 28 to 2 MB/s. Half of
the sequencer's work for the 20,000 objects was copying their logs' tails out of the arena, and the leader's readers used up to 2 cores for RocksDB. Both
followers had 6 idle cores. After a restart of everything, those readers ran for 14 s.

## Options

| Option | Assessment |
|---|---|
| One command that expires a registration and names the successors | Not built. By the profile it saves one commit and about 60 ms, and leaves the reads on the leader |
| Followers send only preloaded logs, and the leader the others | Two paths, and a restart would gain nothing |
| **A grant is only a header, and the executor reads every log from a replica** | Chosen. The leader announces an object when it proposes the acquisition, so the read overlaps the commit. It removed the leader's read path and three messages |

A version identifies the log of an existing object, so any replica's committed state will do. The executor compares versions at the grant, and reads again
if they differ. The leader first compared them too; that hid the executor's check from its planted defect, so we removed it.

- A follower learns of a commit with the next entry, so it waits up to 40 ms for the requested version before it refuses.
- An executor has at most two open requests per follower, so a faster one gets more. After 200 ms it also asks another replica, and last the leader.
  A timeout that dropped the request would have multiplied the load on cold followers.

## Results

One run each on different machines, scale 1, TLS, 20 workers, 515,000 objects. The second also has the [time shares](../execution/time-shares.md) and eight relays instead of four.

| A worker is killed | Before | After |
|---|---|---|
| Sequencer time for expiry and placement | 0.4 s | 0.16 s |
| Writes; recovery | 1.34; 2.52 s | 1.05; 1.58 s |
| p99 of unaffected commands, against the steady state's | 1,073 against 430 ms | 424 against 426 ms |

The followers began only after the expiry, because the killed worker's sockets closed late. Workers now have [huge pages](store-exit-time.md) too. In a later run,
a follower was sending logs within the first 0.5 s.

## A wake-up waited for tick credit

On a saturated leader, the last write after a failover took 9.8 s, and in another 6.6 s, although p99.9 was 2 s. An object that ended a wait, as for a probe's commit or for a
release, went to the queue of ticks, and its inputs ran only after that visit, up to 8 s later. So did a request to release an object. Two simulator tests reproduce that;
that it caused those two figures is our inference. Three earlier forms of the probe's test passed without the fix, because their executor had no backlog of ticks.

## A test with a random premise

`ignoresPreloadedLogThatALateBatchHasOutdated` failed after this change. It needs a batch to arrive before an expiry, but the simulated retransmission took up to 500 ms at random.
The test now bounds it to 100 ms. A model that had not written the change found it as strict.
