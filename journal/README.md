# Journal

One file per decision, with its options, numbers and failures. Start with [the initial decisions](initial-decisions.md).

- [Containing bad scripts](bad-script-containment.md)
- [The baseline](baseline.md)
- [Benchmark design](benchmark-design.md)
- [The roofline is memory latency](cache-misses.md)
- [Call IDs after a sleep, and unknown outcomes](call-id-clock.md)
- [Call tracing](call-tracing.md)
- [Review of caveats](caveat-review.md)
- [Three failed checks after the sequencer's rewrite](checks-after-the-rewrite.md)
- [The duration of CI in 0.2.0](ci-duration.md)
- [How a client leaves a silent worker](client-failover.md)
- [One clocked connection per worker](clocked-connection.md)
- [Cold nodes: a new leader, and a restart of everything](cold-nodes.md)
- [Followers send the logs](logs-from-followers.md)
- [Load and recovery on separate machines](recovery-on-separate-machines.md)
- [One renewal per worker, with a ping beside it](renewals-and-pings.md)
- [One load on 5 to 200 workers and 3 to 64 shards](cluster-sizes.md)
- [Reading the code against the promises and the libraries](code-reading.md)
- [A codec derived from record declarations](codec.md)
- [Two maintenance tests failed on a saturated machine](cold-cluster-on-two-cores.md)
- [From 268 to 64 µs of CPU per turn](commit-pacing.md)
- [The new commit path against version 0.1.0](commit-path-comparison.md)
- [One shard and 200 workers on separate machines](commit-path-on-many-machines.md)
- [What the script compiler and the workers' JIT options gain](compiler-and-jit-options.md)
- [The control group: long polls, soft heartbeats and relayed commands](control-group.md)
- [Dividing one machine's CPUs among 23 nodes](cpu-affinity.md)
- [Crafting, versions, sleeps and cursors](crafting-and-versions.md)
- [The C# client](csharp-client.md)
- [A limit on dead letters](dead-letter-limit.md)
- [Delivering messages when they are appended](delivery-on-append.md)
- [A hot swap invalidated the machine code of the whole turn](deoptimization.md)
- [The design compared with the code](design-review.md)
- [What 100,000 random programs found](differential-fuzzing.md)
- [Testing disk faults](disk-faults.md)
- [Durable queues for services and feeds](durable-queues.md)
- [The exchange protocol](exchange-protocol.md)
- [An executor's CPU time and collector pauses](executor-cost.md)
- [Scheduling on a saturated executor](executor-scheduling.md)
- [What remains of a failed turn](failed-turns.md)
- [Recovering a worker in 0.6 s](fast-failover.md)
- [The figures of version 0.1.0](figures-of-0.1.0.md)
- [The flat sequencer](flat-sequencer.md)
- [A flat spill, and chunks between shards](flat-spill.md)
- [200 workers on separate machines, with the clocked connection](fleet-runs.md)
- [Formats that can evolve](format-evolution.md)
- [One budget of frames per leader](frame-pacing.md)
- [Every run at scale 1 with default options](full-scale-runs.md)
- [Fuzzing the decoders](fuzzing.md)
- [The game's and the console's pages](game-and-console-pages.md)
- [Call ID spellings, players' errors and tokens](gateway-access.md)
- [Admission control at the gateway](gateway-admission.md)
- [The gateway's cost per command](gateway-cost.md)
- [Bursts of TLS connections](gateway-tls.md)
- [Gateway: threads, outcomes and slow clients](gateway.md)
- [Checking histories without a search](history-checking.md)
- [Making `canReceive` a strict check](hook-serialization.md)
- [Hot swap on the worker](hot-swap.md)
- [Import, audit and backup](import-and-backup.md)
- [Keeping calls from creating the objects of an import](import-reservations.md)
- [Independent check](independent-check.md)
- [Decisions taken before the first line of code](initial-decisions.md)
- [Less inlining, and a lower priority for the compiler](jit-warm-up.md)
- [Repairing the key lists of 0.1.0](key-list-repair.md)
- [Damage to a single replica's last batch](last-batch-damage.md)
- [Why commands miss 25 ms, and the cluster 16 cores](latency-roofline.md)
- [Leadership follows reachability](leadership-and-reachability.md)
- [What the code assumes of its libraries](library-assumptions.md)
- [Links, and what happens after one breaks](links-and-resynchronization.md)
- [Starting many JVMs on one machine](local-cluster-jvm-options.md)
- [Local delivery in turn groups](local-delivery.md)
- [How much log to keep, and who leads after a restart](log-retention.md)
- [1,000 workers, and twice the nodes](many-machines.md)
- [Memory bombs](memory-bombs.md)
- [A backlog of messages must not end a store node](message-backlog.md)
- [Modules, the build and what CI runs](module-layout.md)
- [A new script author's trial](new-author-trial.md)
- [A new user's trial: a farm game from the documentation](new-user-trial.md)
- [Rehearsing the operations manual](operations-rehearsal.md)
- [Recovery from overload](overload.md)
- [Keeping an identity provider's keys](provider-keys.md)
- [Queues under restores, late responses and full heaps](queues-and-restores.md)
- [Recovery after the sequencer's rewrite](recovery-with-tick-credit.md)
- [Against Restate, alternately on 32 cores](restate.md)
- [Silent losses in restore, import and a single node's log](restore-and-import-safety.md)
- [Releases that can be undone](reversible-releases.md)
- [What a rollback undoes](rollback-scope.md)
- [Restarting every node without a failed call](rolling-restart.md)
- [Scripts are compiled to JVM bytecode on GraalJS's values](script-compiler.md)
- [A script step touches few long-lived objects](script-memory-traffic.md)
- [TypeScript and npm packages](script-packages.md)
- [Suspended handlers are replayed against the object log](script-replay.md)
- [Review of the script module](script-review.md)
- [Scripts behave as JavaScript, or throw](script-semantics.md)
- [How scripts see the Java-owned state](script-state-views.md)
- [Tests for scripts](script-tests.md)
- [The CPU cost of a script step](script-turn-cost.md)
- [One thread for 600,000 records a second](sequencer-cost.md)
- [Two prototypes of a faster sequencer](sequencer-prototypes.md)
- [Sessions and subscriptions across releases](sessions-and-releases.md)
- [Sessions and private events](sessions.md)
- [What a shard keeps in memory](shard-memory.md)
- [Checking the shard's state in the simulator](simulator-state-checks.md)
- [The deterministic simulator](simulator.md)
- [The cost of a commit](store-commit-cost.md)
- [Quick elections without spurious ones](store-elections.md)
- [How long a killed store keeps its sockets](store-exit-time.md)
- [Store membership without the control group](store-membership.md)
- [A restarted replica does not trust its disk](store-recovery-gate.md)
- [Review of the core modules against the style guide](style-review.md)
- [Review of the fault tests that changed in 0.2.0](test-change-review.md)
- [A stall that the benchmark reported as lost ticks](tick-check-during-stalls.md)
- [Ticks use the capacity that commands leave](tick-credit.md)
- [A weighted share between commands and ticks](time-shares.md)
- [Tick schedule](tick-schedule.md)
- [Review of the clients, command line and test kit](tools-review.md)
- [Queries that write nothing](unlogged-queries.md)
- [Waking threads less often](wake-up-pacing.md)
- [A workload without locality, and recovery measured from outside](wider-benchmark.md)
- [Every feature at three sizes](width.md)
