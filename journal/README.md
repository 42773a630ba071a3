# Journal

One file per decision, with its options, numbers and failures. Start with [the initial decisions](initial-decisions.md).

- [Containing bad scripts](bad-script-containment.md)
- [The baseline](baseline.md)
- [Benchmark design](benchmark-design.md)
- [The roofline is memory latency](cache-misses.md)
- [Review of caveats](caveat-review.md)
- [One load on 5 to 200 workers and 3 to 64 shards](cluster-sizes.md)
- [Reading the code against the promises and the libraries](code-reading.md)
- [A codec derived from record declarations](codec.md)
- [Two maintenance tests failed on a saturated machine](cold-cluster-on-two-cores.md)
- [From 268 to 64 µs of CPU per turn](commit-pacing.md)
- [The control group: long polls, soft heartbeats and relayed commands](control-group.md)
- [Dividing one machine's CPUs among 23 nodes](cpu-affinity.md)
- [A hot swap invalidated the machine code of the whole turn](deoptimization.md)
- [The design compared with the code](design-review.md)
- [Testing disk faults](disk-faults.md)
- [The exchange protocol](exchange-protocol.md)
- [Scheduling on a saturated executor](executor-scheduling.md)
- [Every run at scale 1 with default options](full-scale-runs.md)
- [Fuzzing the decoders](fuzzing.md)
- [Gateway: threads, outcomes and slow clients](gateway.md)
- [Checking histories without a search](history-checking.md)
- [Making `canReceive` a strict check](hook-serialization.md)
- [Hot swap on the worker](hot-swap.md)
- [Import, audit and backup](import-and-backup.md)
- [Keeping calls from creating the objects of an import](import-reservations.md)
- [Independent check](independent-check.md)
- [Decisions taken before the first line of code](initial-decisions.md)
- [Less inlining, and a lower priority for the compiler](jit-warm-up.md)
- [Why commands miss 25 ms, and the cluster 16 cores](latency-roofline.md)
- [What the code assumes of its libraries](library-assumptions.md)
- [Links, and what happens after one breaks](links-and-resynchronization.md)
- [Starting many JVMs on one machine](local-cluster-jvm-options.md)
- [1,000 workers, and twice the nodes](many-machines.md)
- [Memory bombs](memory-bombs.md)
- [A new user's trial: a farm game from the documentation](new-user-trial.md)
- [Rehearsing the operations manual](operations-rehearsal.md)
- [Recovery from overload](overload.md)
- [Against Restate, alternately on 32 cores](restate.md)
- [Restarting every node without a failed call](rolling-restart.md)
- [Scripts are compiled to JVM bytecode on GraalJS's values](script-compiler.md)
- [A script step touches few long-lived objects](script-memory-traffic.md)
- [Suspended handlers are replayed against the object log](script-replay.md)
- [Review of the script module](script-review.md)
- [How scripts see the Java-owned state](script-state-views.md)
- [The CPU cost of a script step](script-turn-cost.md)
- [What a shard keeps in memory](shard-memory.md)
- [The deterministic simulator](simulator.md)
- [The cost of a commit](store-commit-cost.md)
- [Quick elections without spurious ones](store-elections.md)
- [Store membership without the control group](store-membership.md)
- [A restarted replica does not trust its disk](store-recovery-gate.md)
- [Review of the core modules against the style guide](style-review.md)
- [Tick schedule](tick-schedule.md)
- [Review of the clients, command line and test kit](tools-review.md)
- [Waking threads less often](wake-up-pacing.md)
- [Every feature at three sizes](width.md)
