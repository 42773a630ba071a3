# Bugs found in failovers

## A renewal between two checks ended an executor

Five seconds after a leader's death on an overloaded machine, both executors of a worker failed with `NoSuchElementException` in `RunQueue.runNext`, and their objects failed over. The leader's log only showed a silent worker.

Ticks without credit count as pending while the lease has lapsed, so that they are set aside until it is renewed. The lease thread renewed it between the scheduler's check and its choice, which then fell on an empty queue.
An election makes both conditions likely. Three workers on virtual machines had failed in the same way, in `Preparations` and `TickQueues`. This cause was found by reading; the simulator has one thread and cannot show it. Every kind of work now accepts a run with nothing pending (`WeightedShareTest`).

## A gauge read the sequencer's map

`leasehold_shard_slow_workers` iterated `WorkerHealth`'s workers on the scraping thread, and threw `ConcurrentModificationException` with 1,000 workers. The sequencer now publishes the count. It has no test.

## A forced collection went unannounced

`WorkerNodeTest` failed once on a loaded machine. The limit of two unanswered renewals also withheld the announcement of a pause, and the collection does not wait for it. An announcement now bypasses that limit.
A new case with a leader that does not answer failed before the change. That this was the cause of the one failure is inferred.
