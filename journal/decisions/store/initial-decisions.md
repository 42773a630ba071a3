# Decisions taken before the first line of code

Version: 0.1.0.

Three throwaway prototypes settled the libraries and the shape. All figures are from a 2 vCPU AMD EPYC machine under a
load average of 4 to 17; repeats differed by up to 2x.

## Script engine: GraalJS

| Engine | Tick with a Java-owned state tree | Suspend and resume | Objection |
|---|---|---|---|
| Rhino 1.9.2, compiled | 2.3-3.2 µs | 0.46 µs (generator) | No `async`, classes or modules. `const` in a loop body silently keeps its first value |
| GraalJS 25.0.3, interpreter | 8.4-17 µs | 6.1 µs | Two one-line scripts could not be interrupted |
| GraalJS, optimizing | 3.9-9.3 µs | 1.2 µs | Needs JVMCI flags and a compiler that matches the JDK's patch version |
| LuaJ | 4.1 µs | 670 µs | One thread per coroutine; last release 2019 |
| GraalJS isolate | 235 µs | not measured | Every state access crosses the isolate |
| quickjs4j | about 5,000 µs (state as JSON) | not measured | Cost |

The prototype recommended Rhino. We took GraalJS, because a wrong result without an error is worse than a turn that
costs three times as much. Serializing state as JSON per turn was ruled out by 7 to 30 ms for one change in a 1 MB map,
against 0.5 to 3.7 µs for a delta.

## Consensus: SOFAJRaft with our transport and log

| Configuration | 1 KB commit, p50 | CPU per entry, three replicas | 64 KB entries |
|---|---|---|---|
| Ratis 3.3.1, defaults | 2,201 µs | 3,001 µs | not measured |
| Ratis, Netty, tuned | 808 µs | 1,167 µs | 43 MB/s |
| JRaft 1.4.1, Bolt, default log | 931 µs | 1,361 µs | 29 MB/s |
| JRaft, own transport and zero-filled log | 477-535 µs | 537-638 µs | 115-181 MB/s |
| MicroRaft 0.9, own transport and log | 390 µs | 449 µs | 119 MB/s |

JRaft lets us replace both log and transport, and was the only one that repaired an erased follower in an idle group.
MicroRaft keeps snapshots on the heap and never repaired that follower.

A RocksDB put costs 4.5 to 5.3 µs per replica, so one put per turn would cost as much as the script. Apply therefore
goes to memory, and checkpoints write only what changed.

## Messages travel through the store

A message must wait for its sender's commit anyway, so worker, shard, shard, worker has as many hops as a direct call
between workers. Through the store, a stale worker has no path by which to leak a reply or message, there is no mesh of
1,000 workers, and deduplication state is per pair of shards. The direct path was not built.

## The peer to compare with

Restate 1.7.12 is nearest in guarantees. With three servers on the same 2 cores it used 2,340 µs of CPU per call and
3,866 µs per tick, took 99 ms for a chain of 5, recovered in 2.2-2.6 s from a kill and 4-24 s from a pause, and
deadlocked on A -> B -> A.
