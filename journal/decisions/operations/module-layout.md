# Modules, the build and what CI runs

Version: 0.2.0. Partly superseded by [Running the checks side by side](../testing/concurrent-ci.md).

Times are single runs on two cores that other work also used.

## The product depended on its test kit

`testkit` was the only dependency of `cli`, because it held backup, import, the admin client and local clusters. Every node
therefore had the simulator, the fault injector and the benchmark on its class path.

| Question | Options | Choice |
|---|---|---|
| How does `leasehold chaos` stay one command? | A second executable; class names in a string; `ServiceLoader` | `ServiceLoader`. The tools depend on `cli`, which names none of them. Built-in commands are found first |
| Where do cluster tests go? | Stay in `cli`; a module of their own | `tests/system`. They need `testkit`, which needs `cli`, and Maven refuses a cycle also in test scope |
| How are tools kept from nodes? | A second start-up cache; a suffix of the class path | The suffix `lib/tools/*`. The JVM accepts the cache with it, which `-XX:AOTMode=on` confirmed |
| Where does the one polling loop go? | `admin`; `transport` | `transport`. `admin` was the first guess, but `store` and `gateway` cannot use it |

The first move compiled and was broken. A service file still named logback's configurator by its old package, and
`ServiceLoader` requires a public constructor even if only the provider's type is read. `CommandLineTest` and
`ArchitectureTest` showed both in 4 s; they should have run before the commit.

## One build in `bin/test`

It ran `package` three times: for the unit tests, in the launcher, and for the cluster tests. Now `bin/build` collects the jars
of the first run, and the cluster tests use a profile that compiles nothing; that Maven run adds about 3 s to its tests.
The build also deletes old jars and resources. Maven keeps them, so after a version change both versions were collected.

## C2 and the production thread layout

Every test ran with C1 and two processors, so none had several executors or a store's separate client thread.

| Scenario with the options of 15 cores | Result | Decision |
|---|---|---|
| `StoreMaintenanceClusterTest`, 5 nodes | Passed once, in 44 s | Rejected: it has [failed with C2 on two cores](../../measurements/0.1.0/cold-cluster-on-two-cores.md) before |
| The first cluster of `DataClusterTest`, 2 nodes | Passed once | Chosen. It has a checked load, trades, imports and backups, but one replica and no node fault |

## A short independent check

The full run takes about 3 minutes. The short run keeps three of its eight faults, and omits the restore and the import.
Lower coverage thresholds would have weakened it, so the load continues until it reaches the full run's thresholds. Only the
tick count, which follows the duration, has a lower one.

| Variant | Time |
|---|---|
| 3 workers, hot swap first | 91 s. The deployment took 12.8 s on cold JVMs. 59 of 59 corrupted records were rejected |
| 2 workers, hot swap last | 83 s, including the cleanup after an error in the script's last step. The deployment took 4.1 s |

The target was 60 s. The faults take 34 s; the rest is the start of cold JVMs, the ticks' catch-up and the final reads.

## Installing programs

A JDK from conda-forge goes into the user's cache and needs no privileges; that took 10 s. Debian 12 has no JDK 25, so `apt-get`
is only the second choice. Installing Debian's Prometheus would start a service, so the package is only unpacked.
