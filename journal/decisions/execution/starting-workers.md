# New workers start slowly, and calls come first after a restart

Version: 0.5.0.

## Problem

| Event, on separate machines at full load (9d1df9cc, with method profiles) | Cause |
|---|---|
| Ten workers were added to ten, and calls took up to 1.2 s in two seconds | Each new executor got 225 objects per half second from the start. About 1.5% of the commands were slow, which is the share of the objects that had moved |
| After a restart of everything the leader was up at 6 s, and writes resumed at 15.4 s | The new leader failed the old registrations over. A failover ignores credit and the limit on a worker's share, so the first workers got all objects, and a call waited behind their loads |

## Design

| Question | Chosen | Rejected, without being built |
|---|---|---|
| The first objects of a new executor | 4 per round, and 2.25 times as many with each second, for transfers, drains and activations alike | A limit in proportion to its objects, which stalls if all groups are larger. A rehearsal in the worker, which needs the same 15 s of compilation before it takes anything |
| When nearly all executors are new | No limit. With one, `AffinityTest` failed: milliseconds between their starts made the placement uneven | |
| A registration of an earlier leader, whose successor is a new registration | No failover. `Placement` grants the objects, those with inputs first. The others leave half of a cold executor's credit free | Priorities in each worker's queues of reads, decoding and loads |
| The limit of 1.2 shares | Only for objects without an input. It had delayed a call by 4 s in the simulator | |
| A hot object's successor | A cold executor counts as 0.6 more load instead of 0.3, so a worker that has just restarted is rarely chosen. Not measured | |

## Result

[The measurements](../../measurements/0.5.0/planned-changes.md) have the figures. In `StartingWorkerTest`, a worker had under 100 objects 2 s after its start, instead of 324. The first of three workers
to restart had 2,400 of 6,000 objects instead of 3,976 or more.

The cost: after a restart on one machine, all objects ticked after 22.4 s instead of 17.7.
