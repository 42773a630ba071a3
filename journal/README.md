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

## Bugs found for 0.4.0

- [A provider's new entry had no keys for up to a minute](added-provider-without-keys.md)
- [Added ticks stopped after a failover](added-tick-lost-in-failover.md)
- [An async `canSubscribe` outlasted a revocation](async-can-subscribe-keeps-admission.md)
- [A failed turn skipped an async generator's `finally`](async-generator-finally.md)
- [`await using` kept a refused call's mint, and undid the disposal](await-using-kept-mint.md)
- [A backup held a release that was deployed after its cut](backup-has-later-release.md)
- [One defective object blocked a player's calls to all others](bad-object-blocks-player.md)
- [The benchmark accepted missing objects and ticks](benchmark-checks-every-object.md)
- [A blocked log stopped a worker that kept its objects](blocked-log.md)
- [A broadcast and an election ended each leader in turn](broadcast-ends-all-stores.md)
- [A client that kept sending never left a silent worker](busy-client-stays-on-silent-worker.md)
- [A gateway with outdated settings ran a call before `onConnect`](call-before-on-connect.md)
- [`leasehold call` changed non-ASCII call IDs](call-id-encoding.md)
- [A cancelled handler's unconditional `finally` was withheld](cancellation-withheld-unlock.md)
- [After `import --cancel`, a consumer deleted all its rows](cancelled-import-of-feed.md)
- [A cancelled handler's refund had no dead letter](cancelled-refund-unreported.md)
- [A restarted store node exhausted its direct memory](catch-up-exhausts-direct-memory.md)
- [A change after a join with a refused branch is withheld](change-after-join-withheld.md)
- [A `claim` that may have run was answered with `unavailable`](claim-reported-as-not-executed.md)
- [Clients dropped the `reason` of errors](client-error-reasons.md)
- [A wrong clock still counted while another store node was down](clock-of-stopped-node.md)
- [A backward step of the clock postponed replication](clock-step-delays-raft-timer.md)
- [New nodes on two cores were overloaded before a test's first fault](cold-nodes-overloaded.md)
- [Colliding JSON keys stopped Java consumers and commands](colliding-json-keys.md)
- [`deploy` kept choosing a worker that could not reach a shard](commands-chose-partitioned-worker.md)
- [A quarantined object kept deciding exchanges](commit-in-quarantine.md)
- [A worker without its compression library neither started nor exited](compression-library-load.md)
- [A deletion with a computed key passed as a release](computed-key-passed-as-release.md)
- [Two concurrent `node remove` commands left too few nodes](concurrent-node-removals.md)
- [A congested caller stopped a service for everyone](congested-caller-stops-service.md)
- [A client's lost connections used up its player's limit](connection-limit-after-reconnects.md)
- [The console called twice on a double click, and showed running workers as down](console-double-click.md)
- [The console showed no active objects when it did not know](console-unknown-active-objects.md)
- [After a restore or an import, a topic that was only consumed counted toward `maxQueueCount`](consumed-topic-counts-after-restore.md)
- [After an import, `requires` refused unchanged items](content-version-in-exports.md)
- [Pages that contradicted each other](contradictory-documentation.md)
- [The `finally` of an async function that was compiled to a generator is skipped](coroutine-finally-skipped.md)
- [After the store's clocks were set back, all new call IDs were expired](corrected-clock-refuses-calls.md)
- [An exhausted creation limit delayed `onDisconnect`, and its end woke nothing](creation-limit-holds-timers.md)
- [`ConvertTo<T>()` dropped keys that begin with `$`](csharp-metadata-keys.md)
- [The C# client merged keys with unpaired surrogates](csharp-surrogates-in-results.md)
- [The C# client merged IDs with unpaired surrogates](csharp-unpaired-surrogates.md)
- [A worker that was cut off refused the tokens of a new key](cut-off-worker-refused-new-key.md)
- [A damaged manifest kept a replica down](damaged-manifest.md)
- [Debug logging blocked every snapshot transfer](debug-log-blocks-snapshots.md)
- [A deployment hid failed migrations](deploy-hides-failed-migrations.md)
- [A deployment removed the method of a message that waited for a creation](deploy-misses-deferred-messages.md)
- [Overlapping deposits starved a withdrawal](deposits-starve-withdrawal.md)
- [The `onGiven` of a destroyed item ran on unmigrated state](destroyed-item-skips-migration.md)
- [Only the first failed branch of `Promise.all` was undone](discarded-branch-errors.md)
- [A repaired object stayed in `quarantine list`](edit-keeps-migration-failure.md)
- [`object edit` kept a `stateVersion` that the type no longer had](edit-state-version.md)
- [`object edit` dropped a suspended handler's changes](edit-under-suspended-handler.md)
- [A deployment overlooked an object whose `stateVersion` was edited](edited-version-escapes-checks.md)
- [A thread leaked when an election met a failed write](election-thread-leak.md)
- [An empty `--ca-file` was accepted](empty-authority-file.md)
- [A rerun closes the iterator of a loop that had ended regularly](ended-loop-return-saved.md)
- [A turn ran again for ever](endless-rerun.md)
- [An unhandled error kept its changes while an outer `finally` waited](error-in-outer-finally-kept-mint.md)
- [Export and import set a restored world's event numbers back](event-numbers-in-exports.md)
- [A player got events of a release that had removed its access](events-after-access-removed.md)
- [A readmitted player got the events since its revocation](events-between-revocation-and-readmission.md)
- [Four wrong answers of the example game](example-game-commands.md)
- [An exchange overtook the creation of its receiver](exchange-overtakes-creation.md)
- [An export lost a disabled method that was enabled while it ran](export-has-later-disabled-methods.md)
- [An export with open work had another order](export-order-with-open-work.md)
- [`export` omitted messages and halves of handlers](export-tests-its-cut.md)
- [One failed tick discarded all missed ticks](failed-tick-drops-backlog.md)
- [`node remove` timed out although the node had been removed](failing-voter-hides-removal.md)
- [A failover needed the control group](failover-needs-control-group.md)
- [A feed dropped unacknowledged entries](feed-drops-unacknowledged.md)
- [A file that was not UTF-8 gave an error without a cause](files-not-in-utf-8.md)
- [A `finally` callback that awaits keeps the changes of a function that refused before it was registered](finally-callback-of-failed-turn.md)
- [A `finally` that awaits and returns a result loses the changes of its `try` block](finally-recovery-loses-changes.md)
- [A timed-out first call of a method was not listed by `trace`](first-timeout-not-listed.md)
- [A follower's buffers ignored the size of its heap](follower-buffers-ignore-heap.md)
- [Backlogs could fill the followers' disks](followers-disk-space.md)
- [A retry advised `--force` for a letter that cannot be retried](force-advice-for-report.md)
- [A forced canary blocked objects that had not reversed yet](forced-canary-drops-reversal.md)
- [A forced collection outlasted the lease](forced-collection-outlasts-lease.md)
- [A commit that was ended by force left its object unusable](forced-commit-stuck.md)
- [A full message storage refused repairs and acknowledgements](full-storage-refuses-repairs.md)
- [A worker with a slow clock answered no player](gateway-clock.md)
- [A group that started before a topic's first entry was not stored](group-before-first-entry.md)
- [An error that the handler caught still undid changes](handled-error-undone.md)
- [Each reload for a handler snapshot restarted a long query](handler-snapshot-restarts-query.md)
- [Other handlers' traffic ended a waiting handler](handler-snapshots.md)
- [A counter's decrement in `finally` became a dead letter](harmless-cleanup-reported.md)
- [One held timer stopped all timers of an object](held-timer-blocks-timers.md)
- [One refused exchange disabled `onGiven`, while exchanges kept committing](hook-limit-disables-settlement-hook.md)
- [HTTPS served a certificate that the node had refused](https-certificate-renewal.md)
- [Idle objects made correct handlers fail with "cannot grow"](idle-objects-limit-growth.md)
- [The release of idle objects abandoned their snapshots](idle-release-abandons-snapshot.md)
- [Existing players could not connect while `import` checked its file](import-check-blocks-sessions.md)
- [`import --dry-run` accepted objects that the store refuses](import-check-ignores-record-limit.md)
- [`import` accepted timers that cannot run](import-checks-timers.md)
- [An imported item named a destroyed holder](import-into-destroyed-holder.md)
- [`import` skipped a feed that the target had used](import-of-existing-queue.md)
- [Removing `"ticking":false` from an export did not start the ticks](import-of-restarted-ticks.md)
- [`import` skipped an object that never existed](import-of-undecided-creation.md)
- [`import` refused a world with an object that a rollback had not reversed](import-of-unreversed-object.md)
- [`import` refused some objects that were within the limits](import-of-very-large-objects.md)
- [A call created an object ahead of a stalled import](import-phase-expiry.md)
- [A deployment during an import skipped migrations](import-pins-its-release.md)
- [After an import, a connected subscriber got events twice](import-repeats-events.md)
- [An imported object ran the reverse migration of an earlier rollback](import-runs-old-reverse-migration.md)
- [A store node read all the input that arrived](input-without-budget.md)
- [`inspect` of a large state failed its executor](inspect-fails-executor.md)
- [`inspect` refused an object within the limits](inspect-of-long-lists.md)
- [A large integer of a decimal type was rounded](integral-decimal-rounded.md)
- [A refusal in an iterator's `return()` kept its mint](iterator-closing-kept-mint.md)
- [A refused `for await` body kept its changes, or lost those of `return()`](iterator-closing-undone.md)
- [Handlers that computed stopped a Java client](java-busy-callbacks.md)
- [An invalid subscription stopped a Java client's other calls](java-invalid-subscription.md)
- [The Java library could not convert a large integer to `long`](java-large-long-conversion.md)
- [A Java service's `Error` was delivered again and again](java-service-error.md)
- [A key added before a `try` hid part of an undone payment](key-added-before-try.md)
- [Reading a large object log ended the shard's leader](large-log-ends-store-node.md)
- [A checkpoint had all outboxes in one value](large-outbox-in-metadata.md)
- [One turn of 90 MiB ended the shard's leader](large-turn-ends-store-node.md)
- [A late `onRestore` deleted feed entries](late-restore-handler.md)
- [A later error cancelled a saved `ctx.create`](later-error-aborts-saved-create.md)
- [Leads](leads.md)
- [A healthy worker lost its lease when its renewal connection stalled](leases-under-bursts.md)
- [A leg without a hook changed what another exchange's hook had read](leg-without-hook-passes-hook.md)
- [Objects without a backlog reduced a busy object's share](light-objects-starve-busy-object.md)
- [Loading objects exhausted a worker's heap](load-exhausts-worker-heap.md)
- [The limit on loads declined an object within the limits](load-limit-declines-large-object.md)
- [The reply of a call that ran for over 10 minutes could not be fetched](long-call-loses-reply.md)
- [`import` refused the export of a large object](long-export-lines.md)
- [A `finally` with over 1,000 calls makes a handled error count as unhandled](long-finally-undoes-handled-error.md)
- [An outage of over 60 s lost its ticks](long-outage-drops-ticks.md)
- [After `node recover`, an old reverse migration ran on the objects of a lost release](lost-release-keeps-reversal.md)
- [A provider's token with a malformed claim got a message about HS256](malformed-claim-message.md)
- [Messages to a new item were lost after a reload](message-after-create.md)
- [A waiting migration held back a service's response](migration-held-service-response.md)
- [A waiting migration revived a rolled-back release](migration-wait-revives-old-release.md)
- [A destroyed object could mint](mint-after-destruction.md)
- [Mono changed the last digit of some doubles](mono-double-conversion.md)
- [A cleanup that ran again got a dead letter for its first run's assignment](needless-letter-for-cleanup-assignment.md)
- [An export turned `-0` into `0`](negative-zero-in-exports.md)
- [An inner `catch` loses its unlock before an outer `finally` that awaits](nested-catch-unlock-undone.md)
- [A service turned a nested call's non-final refusal into a final one](nested-refusal-became-final.md)
- [A retry that an export had omitted could be repeated without `--force`](omitted-retry-repeated-turns.md)
- [`export --omit-open-work` left out the runtime's own steps](omitted-work-of-the-runtime.md)
- [A type with only `onDisconnect` lost it silently](on-disconnect-only-no-dead-letter.md)
- [An `onError` that threw ended a JavaScript consumer](on-error-ends-consumer.md)
- [One slow clock set the world's time](one-slow-store-clock.md)
- [Another branch's `await` suppressed the report of kept changes](other-branch-passed-as-recovery.md)
- [Chains from another executor failed an object's other calls](overload-by-remote-chains.md)
- [An overload by nested calls rejected an unrelated method](overload-rejects-wrong-function.md)
- [One player's jobs got other players' commands rejected](overload-stops-cheap-roots.md)
- [Paused ticks ran after a failover, and a pause dropped late ticks](paused-ticks-catch-up.md)
- [PEM files with spaces, and UTF-16 files, were refused without their cause](pem-spaces-and-utf16.md)
- [An earlier exchange's hooks counted toward the next one's CPU limit](pending-hooks-use-cpu-limit.md)
- [Pings waited behind a slow token verification](ping-waits-for-token-verification.md)
- [A plan created the ledger feed as an item](plan-creates-runtime-object.md)
- [An endless plan used up no overrun budget](plan-overrun-no-budget.md)
- [A player created objects other than its own](player-creates-other-object.md)
- [One player made a method fail for everyone](player-exhausts-overrun-budget.md)
- [Tokens and the ports of killed workers](ports-of-killed-workers.md)
- [A lagging replica refused every pre-vote of a newer voter](pre-vote-of-unlisted-voter.md)
- [Callers of a quarantined object waited instead of failing](quarantine-backlog-blocks-callers.md)
- [Responses to quarantined objects stopped their executor](quarantine-blocks-executor.md)
- [A query got `not_found` during an import](queries-during-import.md)
- [Many large query results failed their executor](query-answers-exceed-frame.md)
- [A query with large responses reloaded its object for ever](query-reloaded-for-ever.md)
- [The rate limit ended a session](rate-limit-ended-session.md)
- [The trade window recipe accepted a future version](recipe-future-version.md)
- [The quest recipe never paid a hero who could not receive](recipe-quest-reward-lost.md)
- [A reconnect behind a backlog ran both session hooks](reconnect-behind-backlog.md)
- [Sends after an accepted data loss were dropped](recover-drops-new-sends.md)
- [A dead survivor of `node recover` made every election a restore](recover-flag-outlives-node.md)
- [After `node recover`, sessions stayed open without a client](recover-keeps-session.md)
- [After `node recover`, exchanges kept reservations and quarantined their objects](recover-leaves-exchanges-open.md)
- [After `node recover`, a deferred settlement was applied without end](recover-loops-settlement.md)
- [After `node recover`, subscribers got old events again](recover-repeats-events.md)
- [Event numbers were reused after an accepted data loss](recover-reuses-event-numbers.md)
- [After `node recover`, a call got another call's response](recover-reuses-handler-ids.md)
- [After `node recover`, shards kept different settings under one version](recover-settings-versions.md)
- [After `node recover`, a lost segment stopped its feed](recover-stops-feed.md)
- [Undone changes were not reported if a recovered handler only waited for an earlier operation](recovery-before-earlier-operation.md)
- [The check for a handled error gave wrong verdicts](recovery-check-verdicts.md)
- [A recovery during a change of settings reported no restore to feeds](recovery-omitted-feed-restore.md)
- [A cancelled handler refunded a call that took effect](refund-after-cancellation.md)
- [A refund in a cleanup was undone](refund-lost-in-cleanup.md)
- [A payment was undone and its refund saved](refund-of-undone-payment.md)
- [A refund to a large number passed as a deadline](refund-passed-as-deadline.md)
- [A due refund to an array element was lost](refund-to-array-element-lost.md)
- [A flag in the state hid a false refund](refund-under-state-flag.md)
- [A retry loop blocked its executor](refusal-loop-blocks-executor.md)
- [A shard discarded its events for settings that it refused](refused-settings-discard-events.md)
- [`deploy` did not check a changed migration, or the timers of a type that returns](release-check-skips-changes.md)
- [A reload quarantined an object with contended exchanges](reload-quarantines-busy-shop.md)
- [Each reload appended another snapshot](reload-repeats-snapshot.md)
- [An item that exchanges kept requiring ran nothing](relocked-item-starves.md)
- [`node remove` waited for a node with a full disk](remove-waits-for-full-disk.md)
- [`node remove` waited for another node that was down](remove-waits-for-other-node.md)
- [A removed container was logged whole in every turn](removed-container-rewrites.md)
- [Ticks ran for a period without a `tick` function](removed-tick-runs-after-restart.md)
- [A removed type could not return at a lower `stateVersion`](removed-type-blocks-rollback.md)
- [An object of a removed type gave away anything](removed-type-skips-hooks.md)
- [Two removed voters never reconnected](removed-voters-never-reconnect.md)
- [A repeated `import` undid an operator's changes](repeated-import-of-export.md)
- [A replaced store machine that booted again split its shards](replaced-machine-returns.md)
- [A replaced or cancelled timer counted as growth](replaced-timer-counted-as-growth.md)
- [One handler's replay stopped its executor](replay-in-slices.md)
- [An upgrade failed a handler that had stored an error's text](replay-modes.md)
- [`requires` refused an object's own version](requires-refuses-own-version.md)
- [A rerun of one branch failed another branch's exchange](rerun-fails-sibling-exchange.md)
- [A rerun drew new random numbers](rerun-new-random.md)
- [A resend got the failure of an earlier attempt](resend-gets-old-failure.md)
- [Fault tests failed on two slow cores](restart-on-slow-cores.md)
- [A restore reused the versions that `requires` checks](restore-reuses-versions.md)
- [A rethrowing `catch` with an inner jump kept the failed code's mint](rethrowing-catch-kept-mint.md)
- [Retries with large saved replies ended store nodes](retried-replies-heap.md)
- [A retry missed its outcome after the method became a query](retry-after-method-became-query.md)
- [A retry refunded a payment that was undone](retry-refunded-undone-payment.md)
- [Retrying a dead letter repeated saved turns](retry-repeats-saved-turns.md)
- [`catch { return refuse() }` kept the failed code's mint](returned-refusal-kept-mint.md)
- [`return Promise.reject(error)` counted as a recovery](returned-rejection-kept-mint.md)
- [`rollback` removed methods that were in use](rollback-of-methods-in-use.md)
- [A sale starved while a shop was busy](sale-into-bag-starves.md)
- [A message overtook the second creation of an ID](second-creation-overtaken.md)
- [A second entry of an identity provider was never used](second-provider-entry.md)
- [After an upgrade from 0.1.0, new sends could overtake old ones](send-overtakes-format-1-backlog.md)
- [A service's handler started after its request's timeout](service-request-after-timeout.md)
- [Service responses kept an object locked for good](service-responses-deadlock-lock.md)
- [Overlapping session hooks delayed a migration](session-hooks-delay-migration.md)
- [Some integers above 2^53 were accepted and rounded](shortest-form-integers.md)
- [No craft succeeded in some simulator seeds](simulated-craft-coverage.md)
- [Simulated followers never lagged](simulated-follower-lag.md)
- [Elections that never ended on slow disks](slow-disk-elections.md)
- [Slow hooks over many legs stalled an executor](slow-hooks-stall-executor.md)
- [A provider that needed over 2 s gave no keys](slow-key-provider.md)
- [A key set that arrived slowly blocked all later fetches](slow-key-set.md)
- [A slow first start advised `--accept-data-loss`](slow-start-advises-data-loss.md)
- [A client with a slow token function never connected](slow-token-function.md)
- [One slow turn stalled an executor once for every busy object](slow-turn-multiplies-stall.md)
- [A worker with a small heap and many cores exited at its start](small-heap-with-many-cores.md)
- [One chunk of a snapshot had no size limit](snapshot-chunk-exceeds-frame.md)
- [Sending a snapshot allocated 500 times its size](snapshot-copy-garbage.md)
- [A third canary returned a waiting object to the base release](stacked-canaries.md)
- [Long turns starved other objects and functions](starvation-under-overload.md)
- [A throw did not undo `ctx.state = ...`](state-assignment-not-undone.md)
- [`cluster status` counted too few active objects](status-counts-too-few-objects.md)
- [A reconnect ended some of a player's subscriptions](subscription-quota-after-reconnect.md)
- [The `return()` of a synchronous iterator is undone with a failed turn](synchronous-iterator-return-undone.md)
- [`createTestWorld` accepted calls that a gateway refuses](test-world-call-checks.md)
- [`importObjects` accepted a timer that `import` refuses](test-world-imports-invalid-timer.md)
- [`advanceTime` jumped over work that the shard did not know yet](test-world-jumps-over-work.md)
- [`crypto` ignored the test world's seed](test-world-secure-random.md)
- [`skipTicks` held the timers of imported objects](test-world-skips-imported-timer.md)
- [`import` changed an export's tick flags](tick-flags-in-exports.md)
- [A stored time counted as an amount](timestamp-counted-as-amount.md)
- [A removed key's token still ran a request](token-check-at-request-body.md)
- [A token with an extreme `exp` or `nbf` was accepted](token-time-overflow.md)
- [Leadership did not move while a new voter caught up](transfer-during-voter-change.md)
- [`node remove` lowered the turn limit until the next election](turn-limit-after-node-remove.md)
- [A new leader's turn limit ignored a stopped replica](turn-limit-ignores-stopped-replica.md)
- [An unawaited sleep stopped an object's ticks](unawaited-sleep-blocks-ticks.md)
- [A credit is undone after its payment's `try` has ended](undone-credit-before-awaiting-finally.md)
- [A cleanup's undone message without arguments had no dead letter](undone-empty-message-unreported.md)
- [A dead letter listed only some of a handler's undone refunds](undone-refund-message-unlisted.md)
- [A throw silently undid a refund or a credit](undone-refund-unreported.md)
- [A cleanup's undone unlock had no dead letter](undone-unlock-unreported.md)
- [Only one of several unhandled rejections was reported](unhandled-rejections-dropped.md)
- [A misspelled setting was ignored](unknown-settings.md)
- [Unpaired surrogates broke `import` and `inspect`](unpaired-surrogates-in-tools.md)
- [Responses to unreachable callers stalled a service](unreachable-callers-stall-service.md)
- [One unsupported key kept a provider's withdrawn keys valid](unsupported-provider-key.md)
- [An upgrade refunded a payment that 0.3.0 had undone](upgrade-refunded-undone-payment.md)
- [A withheld call failed its handler without a dead letter](withheld-call-unreported.md)
- [A withheld refund could not be paid](withheld-refund-lost.md)
- [A withheld wait let a refused change be saved](withheld-wait-saved-refused-change.md)
- [`deploy` ignored `leasehold.JSON` and `shop.JS`](world-files-in-upper-case.md)
