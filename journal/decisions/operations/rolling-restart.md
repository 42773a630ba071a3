# Restarting every node without a failed call

Version: 0.1.0.

`rolling-restart` first checked only the promises, so a call could fail and be retried unnoticed. It now fails on any failed
attempt, except one sent to a worker between its SIGTERM and its readiness. Each row is one run with seed 1.

| Machine and size | Change before the run | Result |
|---|---|---|
| 2 vCPUs, small, no start-up cache | | 42 timeouts while the first worker started; the run was stopped early |
| 2 vCPUs, small | Credit only after the release is loaded | Passed in 31 s; slowest call 2.0 s |
| 2 vCPUs, small, beside a busy loop | | **Failed:** 2 timeouts in 5,850 operations; 83 s |
| 32 vCPUs shared with two other clusters, full size | | **Failed:** 78 `overloaded` in 205,215 operations |
| 32 vCPUs, full size | Paced drain | **Failed:** 296 attempts that were timed before a worker's SIGTERM reached it as it stopped |
| 32 vCPUs, full size | The history recorder takes no lock | Passed; 138,128 operations |

No completed run violated a promise. In the logs that were read, every drained worker's registration ended with no object.
The scenario is not part of `bin/test`, because its result on two cores depends on the machine's speed.

## Bug: a worker took objects before it could run them

A registration offered credit as soon as it had attached. Rebalancing then moved objects to a process that was still
starting its script engine, where they waited for up to 10 s. Credit is now sent once the active release is loaded.
`HotSwapTest` covers it. The second row also had the start-up cache, so the rows do not isolate this change.

## A drain overloads the worker that restarted last

Both remaining failures began with the SIGTERM of one worker, a few seconds after the previous one had become ready. At full
size, p90 rose from 115 ms to 4.2 s in that second. A drain released 12,800 objects a second per executor, and the shards
prefer the executors with the fewest objects, which are those of the cold JVM. Its load reports come too late to prevent
that. This cause is inferred from the timing; the histories do not say which worker rejected a call.

A drain now spreads its releases over up to 8 s. The effect is not measured yet, and none is expected at the small size,
where a worker has only a few busy objects. The same full-size run also had a p90 of 6.8 s when the restarted worker got its
first objects, with no failure. Warming up a worker before it offers credit would address both, and was not built.

## The test's own client delayed attempts by 10 s

In the fifth run, latency rose before the first restart and stayed at 7 to 10 s for a minute. It was equal at all gateways,
no gateway reported a timeout, and even refused connections took seconds. So the queue was in the client: an attempt was
timed, and then waited at the history recorder's lock with thousands of other virtual threads. Without the lock, the
unchanged scenario passed. The latencies quoted for the fourth run may include the same delay, which weakens its inferred cause.

## Bug: a store node's shutdown could skip closing the store

One log had "event executor terminated". Closing the probe server's listener stopped its event loop, in a race with the
task that closes its connections, and the exception skipped the rest of the shutdown. The loop is now stopped last.

## Other maintenance checks on real processes

| Check | Result |
|---|---|
| `zones` | Passed at both sizes |
| `scale-out` | Passed at both sizes |
| `cold-start` | 213, 199 and 188 objects per worker, 0.6 s after the last was ready |
| `store` on a directory that is in use, of another cluster, or of a newer format | Each exits with status 1 and names the cause. Run once by script; `StoreNodeTest` covers them in one JVM |
