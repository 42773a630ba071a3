# The deterministic simulator

Version: 0.1.0.

## What it runs

The shard, router, lease renewer, executor, exchange code, script engine and the gateway's forwarder are the production
classes. JRaft owns threads and timers and cannot be made deterministic, so consensus is a model of its contract: one
committed log, a random surviving prefix of a deposed leader's proposals, and deposed leaders that serve for up to 2 s
more. Raft, the recovery gate, RocksDB, Netty and the control group are therefore covered only by `chaos` and the
store's own tests.

A seed costs about 0.6 s of CPU and has about 760 operations and 37 faults.

## Planted defects

Switches in the product would make the defects reachable. `MutationTest` instead compiles one changed source file and
loads it in its own class loader. The first mutant for P1 accepted stale records outright. That forked the object logs,
so runs ended in replay errors before any checker ran, and the test passed its time limit. The mutant now releases the
replies of stale records.

## Findings

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 35 | A timer never fired | It was set while the worker's clock had jumped ahead | Renewals carry the store's majority time, which workers follow |
| 571, 718, 908, 1262, 1654 | A command sent after a deployment ran the old release | A deposed leader delivered it under old settings, and the worker resent the record to the new leader | Calls in a resent batch with old settings are rejected |
| 108006 | A correct object was quarantined, and the world never became idle | Four unrelated lease expiries in a row each fell into one of its probes | The last probe waits for 5 s of stable lease. Later, workers that survive an expiry [report it](../execution/bad-script-containment.md#an-input-that-kills-the-process) |
| 302841 | One object stayed owned but never ran, and exchanges with it hung | An acquisition for an old link was proposed after the barrier of the new one, and committed after the leases were compared. The barrier alone was a wrong guess | An acquisition whose session has closed is revoked |
| 660, 990, 1040 and others | An isolated worker did not answer `unavailable` | The check was wrong: the worker was also dead or paused | The checker's author exempted exactly that case, and the simulator's author reviewed the change |

One loss was found by reading and not by any seed, because the test world has no failing send: the shard never stored
the dead letter in a turn record.
