# Review of the clients, command line and test kit

Version: 0.1.0.

A model that wrote none of this code read both clients, the console's scripts, `cli` without its benchmark commands, and
the packages `cluster`, `chaos`, `history` and `simulation` of `testkit`. Every finding came from reading. None of the
changes is on a node's hot path, and their speed was not measured.

## Bugs

Each has a test. All but the last were run against the old behavior, and failed.

| Bug | Cause | Change |
|---|---|---|
| Both clients could run a call twice | A call ID is scoped to its caller, and a reconnect asks for a new token. A token function that fetches `/guest-token` returns another subject each time | When the subject changes, calls that may have run fail with `outcome_unknown` |
| `leasehold call` reported "not executed" for a call that may have run | It printed the last attempt's error. The libraries remember earlier attempts; the command did not | It reports `outcome_unknown`. A proxy's 5xx response counts as unknown too |
| Commands with `--data-dir` sent the admin token to any program on a stopped worker's port, and `cluster status` showed that worker as up | A 200 from a probe was taken as the node's answer. Every cluster defaults to port 7400 | `WorkerSelector` skips workers without a process. `dev`, which has no PID files, holds a file lock |
| The Java client sent `NaN` as the string `"NaN"`, and `convertTo` truncated 2.5 to 2 | Jackson's defaults | Both throw |
| The JavaScript client sent a `Map` or `Set` as `{}`, and `timeoutMs: Infinity` expired at once | `JSON.stringify`; the range of `setTimeout` | The first is rejected, the second is capped |
| A result with a key of over 50,000 characters made the Java client reconnect until the call's timeout | Jackson's default limit on names | No limit. `AdminClient` got the same change, without a test |
| A Java listener that threw an `Error` ended its subscription's delivery without notice | The delivery thread ended while it was marked as running | The error is logged |
| Players' text in results and errors could send control sequences to the operator's terminal | Only tables and logs were escaped. JSON leaves U+009B as it is | `TerminalText` escapes every report and error |
| `git add .` in a world would commit the admin token and the token keys | `dev` keeps its data in the world's directory | It writes a `.gitignore` there |

## Checks that could not fail

| Finding | Change |
|---|---|
| P6 accepted `call_id_expired` at any time, so a store that refused every UUIDv7 would have passed on the quarter of calls with other IDs | It is a violation within 9 minutes of the first attempt. The 43 seeds of `SimulationTest` still pass |
| The task group of `chaos` dropped every `Error` but `AssertionError` | It records any failure |
| `auction-kill` never read the failures of its buyer tasks | It does |
| A renamed `epoch`, `version` or `worker` in an inspection would have been recorded as 0 or empty, and passed P1 | The fields are required |

A text search for test methods without an assertion found four, which all assert in a helper. No limit, timing, workload
or seed of a fault test changed.

## Structure

| Finding | Change |
|---|---|
| `LocalCluster` also built command lines and polled probes | `NodeCommandLines`, `NodeProbes` |
| `AdminClient` also selected workers and built HTTP clients in two ways | `WorkerSelector`; one builder in `HttpClients` |
| Two classes named `TaskGroup`, and two interfaces for a blocking task | One of each in `testkit.concurrent`. `Liveness` has the 60 s timeout of `chaos` |
| `Workload` built UUIDv7s, and `simulate` wrote histories, with their own code | They use `CallIds` and `HistoryFile` |
| `chaos` had no `--json` | Added |
| Names such as `serveGameOf`, `Lift`, `failEverything` and `killAmidChains` | Renamed |

A search for methods and fields whose name occurs once found no dead code in these modules.

## Documentation

A script compared the pages' identifiers, options and links with the sources, and their limits were compared with the
constants. Two statements were wrong: the node count from which a local cluster uses only C1, and the log's maximum size
while a peer is down. Missing were a section on `simulate` and what it does not cover, the retry rule for
`unauthenticated`, guest tokens on the security page, and the operator code in `testkit`. Measured figures and the
statements about Orleans were not checked.

## Left as it is

| Finding | Reason |
|---|---|
| `cluster up`, import, export and backup are product code in `testkit` | They belong in a module of their own. Import and export were being changed at the same time, so they were not moved. `ArchitectureTest` now keeps them independent of the test packages |
| Three Java HTTP clients for one API | `AdminClient` never repeats a request. `ClusterApi` repeats every request, without probes, for bulk reads. `ApiConnections` must share no code with what it checks. `DataClient` only wraps `AdminClient` |
| `bench`, `demo` and `chaos` send the token to the ports of workers that they have killed | They use clusters that hold only generated data |
| `Parallel` beside `TaskGroup` | It runs hundreds of thousands of indexes on a fixed set of threads, not a thread per task |
| Three `waitUntil` loops | Their intervals and timeouts are part of the tests' timing |
| `SimulatedCluster`, 325 lines | Wiring and a facade for tests, with no protocol logic |
| Simulated histories have no inspections, so P1's epoch rules run only under `chaos` | Adding them would change every seed's execution. P1's digest rule runs in both, and `MutationTest` shows that it detects a missing epoch check |
| The Java and JavaScript clients have the same logic | Two languages. Their retry tests mirror each other |
| The console | No finding: every value enters the page as a text node |
