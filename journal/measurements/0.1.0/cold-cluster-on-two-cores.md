# Two maintenance tests failed on a saturated machine

All figures are single runs on 2 vCPUs (AMD EPYC, 24 GiB), whose speed varies from minute to minute.

| Test | Failure in CI |
|---|---|
| `hot-swap` | A counter ran 19 ticks across the swap, of 24.1 expected |
| `StoreMaintenanceClusterTest` | 5 attempts ended in `outcome_unknown`, and 69 in `overloaded` |

## Wrong guesses

The suspects were a shard without a leader, and release loading on the executor's thread. The saved histories and logs
ruled out both. Every leadership transfer took 0.1 to 0.3 s, and the first calls that timed out were sent before the
first maintenance step. Releases load on another thread. Before the swap began, a simple call already took 120 to 170 ms
at 80 operations a second, and a trade several seconds.

## Causes

Per-thread CPU times showed no idle time. Run alone on new JVMs, both tests failed, with 52 and 17 timeouts.

| Cause | Evidence | Change |
|---|---|---|
| Optimizing compilation | With exactly four nodes on two cores, C2 was on. With the test's own JVM, the compilers used 35% of the machine throughout the load. The executor got 19% of one core and rejected calls | C1 only from two nodes per core, and in every JVM of a test |
| Two log entries in flight | See the next table | One entry when local nodes outnumber the cores |
| A waiting migration held back ticks | Each counter that was examined had a gap of 2.2 to 2.7 s, as long as its suspended handlers took. Catching up at twice the rate takes as long again, and the scenario allows 4 s | Ticks continue on the old release; see hot-swap.md |

A shard starts an entry whenever one may be in flight, so commits take whatever CPU time is left, and on shared cores a
second entry only slows the first. One cluster ran the `hot-swap` load, with the settings switched every 5 s, twice:

| Entries in flight | Least interval | Median of simple calls in each second, first and second round |
|---|---|---|
| 2 | 2 ms | 115 to 141 ms; 112 to 122 ms |
| **1** | **2 ms** | 77 to 97 ms; 30 to 69 ms |
| 1 | 10 ms | 53 to 104 ms; 37 to 45 ms |
| 1 | 20 ms | 40 to 69 ms; 41 to 101 ms |

A longer interval gains little more, and would limit a lone client to 50 or 100 calls a second.

With the first two changes, the unchanged maintenance test passed beside a busy loop and without the start-up cache. No
attempt was rejected, and the slowest call took 5.9 s of its 10 s. The two were not measured separately in that test.

## Tried and dropped

- **A closed-loop warm-up of 720 operations before the test's load.** It cost 20 s. The slowest call still took 5.0 s,
  because it coincides with the start of the added store node, which is cold either way.
- **The serial collector with a 48 MB young generation.** `hot-swap` still had 14 timeouts.
- **Huge pages.** In one cluster whose store nodes ran G1, the serial collector, and that with huge pages, the three
  used about the same CPU time.
- **Looking for a hot spot.** The profiles are flat. After 10 s of load, a worker spent 23% of its time compiling and 24%
  in the interpreter. The compilers of seven JVMs need about 20 s of load to fall below 7% of the machine.

`hot-swap` had run directly after `full-restart`, so it measured that restart too. The scenarios now have a fixed order,
in which those that restart no process come first. Their loads, seeds and conditions are unchanged. In the old
order it now passed too, with a slowest call of 1.3 s instead of 10.2 s. It was not repeated as the first load of new JVMs.
A review found the new order less strict, so `hot-swap` again follows `full-restart`.

## Bugs found in the same logs

**A draining node was given a leadership.** 70 ms after SIGTERM, a peer transferred a shard to it, on a status that was up
to 250 ms old. The node handed it back that time. It could also have exited first, because it took any peer's report of
leading as proof of a handover. It now checks its own replica too, and the handover must last for two status intervals.

**A drain ignored a peer that was still recovering** (found by reading). A restarted replica needs reports from both other
nodes, so stopping the next node early left the shard without a quorum until that node returned. A drain now waits, within
its 10 s, until the running peers are up to date. `StoreNodeTest` covers this one.

**A leader handed over to any voter,** which then handed over to the preferred one, so the shard stopped twice. The
preferred node is now tried first.

**The game's test could open the page of a worker that was restarting** (found by reading). It waits for the demo's prompt.

## The duration of `bin/test`

The failed run took 1,187 s of the 1,200 s allowed. It compiled everything twice and built one module at a time. It now
compiles once, builds modules and runs their unit tests in parallel, and then runs the cluster tests alone. The second Maven
run must also be `package`: with `test`, each dependency changes from a jar to a directory and is compiled again.
`ExampleWorldClusterTest` went from 92 to 74 s, and `full-restart` from 74 to 40 s. The gains of the other steps were not
measured separately.
