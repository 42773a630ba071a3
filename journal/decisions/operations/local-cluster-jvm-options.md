# Starting many JVMs on one machine

Version: 0.1.0.

Every fault test and every `cluster up` starts six JVMs. All figures are single runs on 2 vCPUs (AMD EPYC, 24 GiB).

The first `cluster up` took 36 s. That figure misled: a leftover test process was using one of the two cores, which
`top` showed afterwards. A class-loading log of `dev` had no single slow step. It loads 10,000 classes at an even
rate, 2,700 of them Truffle's and 1,500 of them lambdas and method handle forms.

| `dev` until ready, C1 only, with that process still running | Wall time | CPU time |
|---|---|---|
| No cache, with the class-loading log on | 6.1 s | 5.6 s |
| Class data sharing archive of the library jars | 5.6 s | 5.2 s |
| Ahead-of-time cache of all jars, with linked classes | 3.2 s | 3.0 s |

The archive of libraries would have survived edits to our code, and was expected to give most of the gain. It gave
little. The launcher therefore creates the full cache (82 MB) after each build, from one training run of `dev`, which
contains a store and a worker. That took 23 s in the trial above. The cache belongs to one JDK build, so the
distribution archive has none and `bin/create-startup-cache` makes it.

| From a fresh clone, with the cache | Time |
|---|---|
| Build and cache, dependencies already downloaded | 36 s |
| `dev` until ready | 2.5 s |
| Saving a script until its release is active | 0.44, 0.46 and 0.47 s |
| `cluster up` with 3 workers, 3 store nodes and the example world | 13.4 s; 3.4 to 4.2 s of CPU per node |
| `releases` | 1.4 s |

Two smaller changes have no measured gain of their own. Picocli builds only the requested command. Plain HTTP commands
skip the trust store and stop the selector thread before exit; `releases` took 1.3 s afterwards, which is within noise.

## Options of local nodes

These are reasoned, not compared by measurement. Heap size and `ActiveProcessorCount` are divided among the nodes,
because each JVM otherwise sizes itself for the whole machine. Serial GC is used only for small heaps, where a full
collection is well below the lease duration. With more than two nodes per core, C2 is off, because every JVM would repeat
the same compilations on cores that the load needs.

## A started node reported as exited

`demo` once failed in CI with "worker-1 has exited" directly after restarting that worker, whose log had no error. A node
is recognized by its command line, which Linux shows as empty during `exec`, and `ProcessBuilder.start` can return then.
That cause was inferred, not reproduced. Starting a node now waits until its command line is visible.

The heap shares and collector settings were later measured; see commit-pacing.md.
