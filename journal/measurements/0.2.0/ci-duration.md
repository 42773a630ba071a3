# The duration of CI in 0.2.0

CI must end within 30 minutes on two cores; 0.1.0 took 17. Its steps were timed one by one, once each, on 2 vCPUs.
Other builds ran beside the build and the unit tests, and work at low priority beside most cluster tests.

| Step | Seconds |
|---|---|
| `npm ci` and `npm run check` | 66 |
| Build with lint and start-up cache, without tests | 233 (304 of CPU) |
| Unit tests: `script`, `store`, `gateway` | 133, 78, 27 |
| `testkit` without `SimulationTest`, summed over two JVMs | 260, of which `MutationTest` 94 |
| `SimulationTest`; unit tests of `benchmark` and `tests/system` (both at the lowest priority) | 315; 100 |
| `GuaranteesClusterTest` | 304, of which the full restart 60 and the cold start 50 |
| `ExampleWorld`, `Operator`, `StoredFormat`, `Contract`, `StoreMaintenance` | 97, 64, 48, 39, 36 |
| `BadScripts`, `Overload`, `Dev`, `Tutorial`, `Launcher` | 28, 25, 17, 12, 9 |
| Short independent check, one shard | 84 |
| `bin/test-distribution` | 30 |

With about 4 minutes for `Data`, `Clients` and `Services`, which were not timed here, the cluster tests take 17 to 18 minutes.
The build and the unit tests should take 10. No time was removed: most of it is the start of cold JVMs.

The only failure was an interaction of two changes. `bin/test-distribution` tried a new world's scripts on the example's
objects, which `deploy` now refuses, because it removes their types.

## One failure of `hot-swap`

`chaos --scenario hot-swap` failed once on a new cluster without the start-up cache. Its logs end with no lease expiry or
election during the load. The median `append` already took 0.4 to 1.2 s before the deployment began, and the first trades to
reach their 10 s timeout were sent before it too. Latency fell to 0.1 s within 26 s. That suggests cold JVMs on saturated cores,
not the migration; no profile confirms it. In `GuaranteesClusterTest`, with the cache, the scenario passed.

A whole run of d6408e9 in a clean clone took 23 min 13 s on 2 cores, with dependencies already cached.

## JVM options of the tests in 0.4.0

CI had reached 41 minutes. The simulator's four longest classes ran once with each setting, on two pinned cores: 176 s as before, 278 s with C2, 190 s with C2 at higher thresholds,
and 142 s with an initial heap of 1 GiB in huge pages. The last was kept.
