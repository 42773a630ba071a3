# Bugs found right after the release of 0.4.0

## A backup held a release that was deployed after its cut

**Found by** a model testing the operator's tools.

**How it showed.** A handler was suspended at the cut, and later called a method. While `backup` read the shards, the handler ended and a deployment removed that method.
The restored cluster ran the handler against the new release, so the buyer had paid and the seller got nothing.

**Cause.** The control group was read last. Its active release had been checked against later objects than those of the cut.

**Fix.** `backup` reads the control group directly after the cut, and starts again if the active release has changed in between.

**Cost.** One more request. The command fails if that happens in all three attempts.

**Test.** `BackupWriterTest`.

## A backward step of the clock postponed replication

**Found by** a model that saw a shard stall for 72 s after a store's clock had stepped back on a saturated machine.

**Cause.** The store's own timeouts use the monotonic clock. SOFAJRaft 1.4.1 reads the wall clock when a response arrives, and again when it schedules the next
heartbeat or the retry after an error. A backward step between the two readings is added to the delay, and until a retry is due, that follower gets no entries. A saturated machine
widens that interval. This fits the stall, but that run was not examined.

**How it showed.** On three nodes, both replicators were given a retry whose first reading was 20 s ahead. The next write took 20.1 s, and 1.1 s with the fix.
No real clock was stepped.

**Fix.** `BoundedScheduler` limits every delay to 1 s, the longest that the library intends with these options. A forward step only makes a timer early.

**Cost.** None. A step in that interval can still delay one heartbeat or retry by 1 s.

**Test.** `RaftSchedulerTest`.

## New nodes on two cores were overloaded before a test's first fault

**Found by** CI: three attempts of `StoreMaintenanceClusterTest` ended in `outcome_unknown`, and 206 in `overloaded`. On two pinned cores beside one to three busy loops,
14 of 24 runs failed likewise; 8 without a loop passed.

**Cause.** Nearly all failed calls were sent in the load's first 15 s, before the first maintenance step or during it. In one history a simple call took 1.6 to 3 s then, and 0.1 s
while nodes were added and removed. The nodes were still interpreting most of their code. The [lower compilation thresholds](../0.4.0/testing.md#fault-tests-failed-on-two-slow-cores) applied only to `chaos`.

**Fix.** Every local cluster with two or more nodes per core compiles at a tenth of the usual thresholds. The test is unchanged.

| Busy loops | Before | After |
|---|---|---|
| 2 | 0 of 3 passed; 298 to 563 attempts rejected | 3 of 3; none rejected |
| 3 | 1 of 8 passed | 6 of 6; none rejected; the slowest call took 2.8 to 7.6 s of its 10 s |

**No clear further gain.** A scale of 0.03, the serial collector, and huge pages for the worker.

**Cost.** More methods are compiled: a model testing the fix measured up to 26 MB of code instead of 11 MB, so the code cache may now grow to 240 MiB. The test's duration did not change measurably.

## `deploy` kept choosing a worker that could not reach a shard

**Found by** `chaos --scenario partial-partition --seed 4030872`, whose deployment failed three times in 60 s. 0.3.0 shows the same error with that seed.

**Cause.** A worker is ready while it reaches any shard, and commands took the first ready one. The checks of a deployment need every shard.

**Fix.** Commands probe `/readyz?shards=all`, and prefer a worker that holds a lease of every shard. The plain `/readyz` is unchanged.

A model testing the operator's tools then cut one worker off from the control group's leader alone. `ticks pause` chose it, and failed after 20 s. Such a worker now ranks
second: below one that reaches everything, and above one that lacks a shard, so that the choice during an outage of the control group is unchanged.

**Cost.** While a shard or the control group is down, each request of a command probes all workers. For 3 s after a partition begins, the wrong one can still be chosen, and the command fails after 20 s.

**Tests.** `WorkerSelectorTest`, `ControlGroupTest.workerReportsWhetherItReachesTheLeader`, and that scenario.

## Two concurrent `node remove` commands left too few nodes

**Found by** a model reading the code, and then shown with four nodes on real sockets.

**How it showed.** Two commands that began together removed two of four nodes, although three must remain.

**Cause.** Each asked the first node that answered. A node learns of a removal only with the next status message, so each counted the other's node as remaining.

**Fix.** Every command asks the control group's leader, which handles one request after the other.

**Limit.** Membership is not in that group's log. By reading, both can still pass if the leader changes between them and its successor has had no status message since the first.

**Cost.** If that leader has just failed, the command waits up to 5 s and then asks its successor.

**Test.** `StoreNodeTest.refusesOneOfTwoConcurrentRemovalsThatWouldLeaveTwoNodes`.

## The console showed no active objects when it did not know

**Found by** a model testing clients.

**Symptom.** During a store node's restart, the console showed "Active objects 0" for 2 s.

**Cause.** By reading, it summed the leases of the shards that had answered, over the nodes that were last known.

**Fix.** The total shows a dash unless every shard and the control group have answered. So does a worker's count unless every shard has.

**Cost.** None.

**Test.** `console.test.js`, the case without an answer of the control group.

## After a restore or an import, a topic that was only consumed counted toward `maxQueueCount`

**Found by** a model reading the queues' code.

**How it showed.** In the simulator, a restored world had 990 topics, and consumers polled 20 others that had no entries. A script's next new topic failed with the limit of 1,000.

**Cause.** The flag `UNUSED_FEED` meant both that a feed does not count and that an import may replace it. A feed's first turn after a restore cleared it, to prevent the
replacement. An export did not keep it.

**Fix.** Only an entry clears the flag. The shard refuses the replacement if it has a restore ID, which is the rule that the manual states. The runtime file keeps the flag.

**Cost.** In a restored cluster, an import now also refuses to replace a feed without entries that no consumer has called since the restore. In an edited export, every feed counts, because its line may have got entries.

**Tests.** `QueuesTest.feedWithoutEntriesDoesNotCountTowardTheQueueLimitAfterARestore`, the one that follows it, and `ObjectLineTest.feedWithoutEntriesStaysUnusedUnlessItsExportWasEdited`.

## A worker that was cut off refused the tokens of a new key

**Found by** a model checking recorded histories.

**Symptom.** A signing key was added while two workers were cut off from the store. They answered its tokens with `unauthenticated` for the whole partition, and the JavaScript client
failed a call although its third URL worked.

**Cause.** A worker judged tokens by its last keys, however old.

**Fix.** A worker that has reached no shard for 3 s, and so fails `/readyz`, answers a token that it cannot verify with `gateway_unavailable`. One that reaches a shard reads the keys through it.
Doing so whenever the control group is unreachable was rejected: during that group's outage, calls work, and a client must still learn that it needs a new token.

**Cost.** While every shard is down, a bad token gets `unavailable`, with the cause in its message. In the first 3 s of a partition, and until the keys arrive after it, a new token can still get `unauthenticated`.

**Tests.** `AuthenticatorTest.cutOffWorkerAnswersUnknownKeyWithGatewayUnavailable` and `ReadinessTest`.

## The `onGiven` of a destroyed item ran on unmigrated state

**Found by** a model checking histories, and independently by one testing the operator's tools.

**How it showed.** Plans paid out chests and destroyed them while `deploy` raised their `stateVersion`. In 16 of 1,603 chests, the new release's `onGiven` read the old format, and sent a wrong value without an error.

**Cause.** A locked item cannot migrate. Its settlement queues the hook and destroys it in one turn, and the next binding took a destroyed object for one without state.

**Fix.** A destroyed item with a pending hook migrates like any other object. If that fails, the hook waits for a corrected release.

**Cost.** One more migration for such an item.

**Test.** `DestroyedItemMigrationTest`.

## A deployment overlooked an object whose `stateVersion` was edited

**Found by** a model testing the operator's tools.

**How it showed.** A quarantined object was edited to the active `stateVersion` 2. A rollback did not reverse it, and a later release that defined version 2 differently was accepted and misread its state.

**Cause.** The checks take an object's version from the release in its header, and a quarantined object adopts no release. The same assumption was wrong after `node recover`, where that release can be the copy of a lost one.

**Fix.** An edit that changes the version sets a flag in the header until the object adopts a release, and one that raises the version also raises the header's release.
The checks read the log of a flagged object, and of an object of a lost release.
The latter does not count as waiting for an earlier rollback, so the lost scripts can be deployed again.

**First attempt.** It read the log of every quarantined or blocked object, and had no flag. A model testing it found three regressions. An unrelated deployment loaded a large quarantined log into the worker's heap.
A quarantined log of 34 MiB used up the sample, so a defective migration was accepted. And an object that was edited to an intermediate version counted as migrated once its quarantine was lifted.

**Cost.** One status bit in format 4. A deployment reads those logs. An edit that 0.3.0 made has no flag.

**Tests.** `ReversibleReleaseTest.editOfQuarantinedObjectRecordsTheReleaseOfItsNewStateVersion`, and `ReleaseCheckTest`.

## An empty `--ca-file` was accepted

**Found by** a model checking the files that users save.

**How it showed.** The commands' HTTP client was built from an empty file without an error. By reading, it then trusts no server, and no message names the file.

**Cause.** The JDK returns no certificates for an empty stream, and throws only for other content.

**Fix.** A file without a certificate is refused by name.

**Cost.** An empty file is also refused with an `http` URL, which does not need it.

**Other variants.** Of 45 variants of an argument file, 39 reached the script and none was misread; 6 were refused as invalid or empty JSON. A key and a certificate loaded with
any line ends, blank lines and a byte order mark. UTF-16, and a server certificate with spaces at the ends of its lines, were refused with the file's name, but not with that cause.

**Test.** `HttpClientsTest`.

## An exchange overtook the creation of its receiver

**Found by** a model reading the [fix for pending hooks](../0.4.0/exchanges.md#an-earlier-exchanges-hooks-counted-toward-the-next-ones-cpu-limit). Another reproduced it in the simulator.

**Symptom.** While hooks were pending, a timer began `ctx.create` of a bag and, without awaiting it, a transfer to the bag and the creation of an item in it.
Both were refused with `no_such_object`. The same happened without hooks if the bag's holder was another object.

**Cause.** A creation that waits for hooks or for its holder's vote has not reached the new object yet. Only calls and sends were kept behind it.

**Fix.** An attempt that would ask the object of an earlier, unsent creation reserves nothing, and is retried when that creation has ended. It holds nothing meanwhile, and waits only for an earlier exchange, so it cannot deadlock.

**Cost.** Such an exchange begins after the creation, and its plan runs once more.

**Test.** `ExchangeAfterCreationTest`.

## An export lost a disabled method that was enabled while it ran

**Found by** a model that read the code after [the same mistake in backups](after-0.4.0.md#a-backup-held-a-release-that-was-deployed-after-its-cut).

**How it showed.** In a unit test, a method was disabled at the cut and enabled while the objects were read. The runtime file did not list it, so an import would have enabled it on the earlier objects.

**Cause.** The export read the setting after all objects.

**Fix.** It reads the setting directly after the cut. The control group is not part of a cut, so a change during that one request is still included.

**Cost.** A method that is disabled while the objects are read is no longer in the file.

**Test.** `ImportSessionTest.exportKeepsMethodDisabledThatIsEnabledWhileObjectsAreRead`.

## `node remove` timed out although the node had been removed

**Found by** CI, in which `StoreNodeTest.removalDoesNotWaitForANewVoterWithAFullDisk` failed once. It then failed in 9 of 108 runs on one core each.

**Cause.** After the removal, the leader tried to add the placement's choice, whose disk was full. Each attempt failed after 2 s, and the next began at once.
A leader reports no voters during a change, so the command's polls missed the result. By reading, `node replace` and the deletion of the removed node's replica wait for the same report.
The first guess, an outdated status of the full disk, was wrong.

**Fix.** A leader waits 1 s after a failed change of the voters, whatever the cause.

**Cost.** That second, before each further attempt.

**Test.** The same test now also requires that the voters are reported for 500 ms between two attempts.

## A follower's buffers ignored the size of its heap

**Found by** a model reading `AppendRegulator`.

**How it showed.** In a unit test, a group whose share of the heap was 1 MiB accepted 65 MiB of entries that were not synced. By reading, a stalled disk
could thus exhaust a heap of 512 MiB with six shards. No process was seen to exit.

**Cause.** That limit, and the 32 MiB of committed entries that wait to be applied, were constants per group.

**Fix.** They are at most an eighth and a sixteenth of the shard's share of the heap. A larger entry is still accepted while the buffer is below its limit.

**Cost.** With less than 512 MiB of heap per shard, a follower that is behind refuses entries earlier, and its leader retries after 100 ms. This was not timed.

**Test.** `AppendRegulatorTest`, for the first limit.

## A forced canary blocked objects that had not reversed yet

**Found by** a model checking histories.

**Symptom.** A rollback lowered a `stateVersion` from 2 to 1, and some objects still awaited their reverse migration. After `deploy --canary 1 --force` of version 2,
those outside the canary ran no script: "cannot be migrated from stateVersion 2 to 1". In the simulator, a gateway also skipped the `canSubscribe` of the release that they still ran.

**Cause.** A release that raises a `stateVersion` drops the type's reversal, and workers and gateways read only the active release's reversals.

**Fix.** An object uses the reversals of the release that is selected for it. A gateway expects a waiting migration also if only the canary has a `stateVersion` above 1.

**Cost.** During such a canary, subscriptions to objects outside it are checked by the object.

**Test.** `SessionReleaseTest.keepsWaitingReverseMigrationOutsideCanaryThatRaisesVersionAgain`.

## `import --dry-run` accepted objects that the store refuses

**Found by** a model reading the import's code.

**How it showed.** Against a mock worker whose shard accepts records of 4 MiB, the check passed a state of 5 MiB, and a line with 10 MiB of timers.
By reading, the shard then refuses the object, after the import has reserved its IDs and written other objects.

**Cause.** Only the shard compared an object with the limit that follows from the store nodes' heaps.

**Fix.** The check reads each shard's limit, and compares the object's record with it. For a line that is sent in parts it compares the timers, which stay in one part.
Splitting the timers was rejected: every later snapshot writes them in one record, so the object would be imported and then exceed the limit.

**Cost.** One status request per shard, and 12 bytes per line in the command's memory. Neither was measured.

**Limit.** The sizes are lower bounds, without the inventory and the history, so the shard can still refuse an object that those take over the limit. Its error says to repeat the import with larger heaps.

**Test.** `ImportSessionTest`.

## An imported object ran the reverse migration of an earlier rollback

**Found by** a model testing the operator's commands, by reading.

**How it showed.** On `dev`, a rollback lowered a type to `stateVersion` 1. An export's line of version 2 was then imported with the warning that it is kept until that version is deployed.
Its first call ran the withdrawn release's reverse migration, which deleted a field.

**Cause.** A `Reversal` lasts until the version changes, and applies to every object above it. An imported object has no release, so nothing tells it from one that was imported before the rollback.

**Fix.** The import's check refuses a higher version of a type whose reverse migrations would run, before any write, and says to deploy that version first.
That includes a type that was removed after the rollback, because it keeps its `Reversal`.

**Cost.** An export from before the rollback is refused by the same cluster too, although its objects could reverse; 0.3.0 refused it as well.

**A rollback during an import** reverses the objects that arrive after it. By reading, that is right: they were checked against the withdrawn release, and get the same result as if the import had ended first.
[An import under a lost release](after-0.4.0.md#after-node-recover-an-old-reverse-migration-ran-on-the-objects-of-a-lost-release) is another case.

**Test.** `ObjectLineTest.refusesHigherStateVersionOnlyIfReverseMigrationsWouldRun`.

## The Java library could not convert a large integer to `long`

**Found by** a model testing clients.

**Symptom.** The server accepted 175928847299117056, which a double holds exactly, but `convertTo(Long.class)` threw for the same value in a result.

**Cause.** The server writes an integer above 2^53 with an exponent, and the library converts no floating-point token to an integer type.

**Fix.** The library reads such a number as a `long` if it fits, in results, events and queue entries.

**Cost.** In an untyped map, such a value is a `Long` like smaller integers, and no longer a `Double`.

**Test.** `RetryTest.convertsExactIntegerAboveSafeRangeToLong`.

## After `node recover`, an old reverse migration ran on the objects of a lost release

**Found by** a model testing the operator's commands, by reading.

**How it showed.** A rollback lowers a type to `stateVersion` 1, and a later release raises it to 2 again. The control group then loses that release. In the simulator, an object of the
lost release ran the reverse migration of the first version 2, which may have had another meaning.

**Cause.** The copy that replaces a lost release kept the `Reversal` of the surviving one, and that applied to every object above its version.

**Fix.** The copy's reversals apply only to objects whose own release has survived. The others keep their state until their scripts are deployed again. Dropping the reversals
would have let a later release take objects that had not returned yet for its own.

A model testing that fix led to a second case: an object with a suspended handler waited for its migration on its own release, now the copy, and ran its code on state of another version.
Such an object now runs nothing until its version is deployed.

Three more cases showed in the simulator:

| The lost releases | Effect | Fix |
|---|---|---|
| Roll a version back and define it again | The copy ran on their objects | That takes two releases. From the second on, their objects of a type above version 1 run nothing until the next deployment, and so do unused imports |
| Raise the version, and accept an import | The imported object, which has no release until its first input, ran the old reverse migration | The copy's reversals do not apply to it |
| Promote a canary | A call to an object outside the canary was never answered. It bound the lower base release, whose records the shard rejects | An object's release number never falls |

An object that runs a copy records the number of the original. So a copy's number marks the objects of the lost release, and no further release is needed.

A model testing those fixes found that the deployment of the latest scripts was then refused, because its check took that unused import for an object of the earlier rollback.
The deployment that replaces a copy now leaves unused imports out of that check: if the latest scripts change the version, a lost release did, and passed the same check. Later deployments still count them.

**Rejected on paper.** The shards' settings could name the last release that lowered a version, which would block objects only after a lost rollback. That changes every shard's log.

**Cost.** Two added fields in format 4. After the loss of two or more releases, those objects also wait for a deployment if no version had changed, and sends to them become dead letters meanwhile.
The next deployment is trusted to define each `stateVersion` as the lost ones did. That model also read that a `rollback` in its place would get the same trust, and run earlier scripts on those objects.
Another tester then got a wrong balance from a `rollback` to the copy after that deployment. Any rollback to or across a copy now needs `--force` if the target, or an active copy, has a version above 1, also where no lost release changed one. It reads each release in between.

**Tests.** `ReversibleReleaseTest`: `substituteOf*` and `importedObjectReversesUnlessLostReleaseMayHaveDefinedItsVersion`; `ControlGroupTest.copyOfLostReleaseReversesOnlyObjectsOfSurvivingReleases`;
`ReleaseCheckTest.onlyFirstDeploymentAfterRecoveryAttributesUnusedImportToLostRelease` and `refusesRollbackFromCopy*`.

## A waiting migration held back a service's response

**Found by** a model testing clients.

**Symptom.** A handler awaited another object and then a service, with `timeoutMs: 500`. During four deployments with migrations, 7 of 393 calls got a timeout although the service
had answered over 350 ms before the deadline.

**Cause.** A response travels as a call of `leasehold:respond` from the service's queue. The first hold of a migration keeps back every call for up to 1 s, and so kept back
the response that the migration was waiting for. The hold is skipped if a service request is open at the deployment, but this one began later.

**Fix.** The hold exempts continuations, as the mailbox and admission control do. A response starts no handler, so it cannot prolong the wait.

**Cost.** None.

**Test.** `ServiceMigrationTest`.

## A retry that an export had omitted could be repeated without `--force`

**Found by** a model testing the operator's tools.

**Symptom.** A dead letter's retry had minted 50 gold and was suspended during `export --omit-open-work`. After the import, `dead-letters retry` minted again.

**Cause.** The export gives each running call a saved failure. It lacked the flag by which [`retry` recognizes saved turns](../0.4.0/releases-and-commands.md#retrying-a-dead-letter-repeated-saved-turns), which only workers set.

**Fix.** That failure has the flag, because a call is running only if its handler has saved a turn. No other code outside the worker saves a failure for a running call.

**Cost.** None.

**Test.** `OmittedRetryTest`.

## One player's jobs got other players' commands rejected

**Found by** a model testing the fix for [overload by remote chains](../0.4.0/execution.md#chains-from-another-executor-failed-an-objects-other-calls).

**Symptom.** One command began 40 jobs that kept sending to themselves. Two other players called the same method, and each sent one message to a busy job.
All their later calls of that method got `overloaded`. In the simulator, the command that began the jobs was also still rejected after 30 s.

**Cause.** `LateChains` judged the cost by function, and released no root while any late message kept arriving.

**Fix.** A root is stopped only if its own time is at least a quarter of the late roots' mean, weighted by time. Each root is released 5 s after its last late message.
A message that is 8 hops or more from its root stops nothing, because rejecting commands does not drain such a job.

**Cost.** A counter for each of up to 4,096 late roots. By reading, an overload that consists only of such deep messages stops no root.

**Test.** `TimeShareTest.overloadByOneCommandDoesNotStopSameMethodOfOtherObjects`.

## PEM files with spaces, and UTF-16 files, were refused without their cause

**Found by** a model checking the files that users save.

**How it showed.** A certificate, key or `ca.pem` with a space at the end of its lines was refused as "not valid", as was one in UTF-16. For `ca.pem`, the message named
two other files. An argument file in UTF-16 without a byte order mark got "Illegal character", and `NaN` got advice to enable a Jackson option.

**Cause.** Netty's PEM reader ends a block's content at the first space. The other messages were the libraries' own.

**Fix.** The lines of a PEM file are stripped. A file without a `BEGIN` line is refused by name, with the required encoding. The messages about `--ca-file` and argument files
state the encoding too. No encoding is detected.

**Cost.** None.

**Tests.** `NodeCredentialsTest.ignoresSpacesAroundLinesAndNamesUtf16File`, `HttpClientsTest` and `JsonArgumentsTest`.

## Pings waited behind a slow token verification

**Found by** a model testing the clients.

**How it showed.** With an identity provider that took 3 s, a withdrawn key's token needed 21 s to fail. The client took each silent worker for dead, and abandoned the attempt.

**Cause.** The gateway stopped reading a connection while it verified its token, which bounds the requests that it must keep.

**Fix.** It reads on and answers pings, and stops only once 16 KiB of other requests wait.

**Cost.** By reading, a client now waits for the error of a worker that cannot reach the provider, up to 4.5 s for each provider entry, before it tries another.

**Test.** `IdentityProviderTest.answersPingWhileFetchingKeys`.

## `deploy` did not check a changed migration, or the timers of a type that returns

**Found by** a model testing the operator's commands, by reading.

**How it showed.** On `dev`, a dry run accepted a release whose migration had been changed to throw, under the same `stateVersion`. After a rollback had removed a type,
it accepted that type without the method of a pending timer.

**Cause.** Migrations ran on a sample only if the version rose. Timers were compared only with the methods of the running releases, which lack a removed type.

**Fix.** If any file changes, the sample runs under an unchanged version too. A failure refuses the release unless the running one fails on the same object, so an object that is
blocked already does not block unrelated changes. Both run on one sample: a model testing this fix saw two samples differ under load, which refused unrelated deployments at random.
At first any failure of the running release excused the new one, so one blocked object hid a new failure on the others. The sample also did not run if the version fell:
a model testing the operator's tools deployed a defective migration to version 2 over a correct version 3, which blocked an object of version 1.
For a type that no running release has, every pending timer must name one of its methods.

**Cost.** Each deployment lists the objects of every type above version 1, and migrates up to 1,000 copies of those that have not migrated. Not timed. That needs every shard. The comparison ends without a refusal once the running release's failures have taken 20 s, or one of them cannot be stopped. A correction that still fails is refused only with `--check-all`.

**Tests.** `DevClusterTest.verifyChecksOfRestoredTypeAndChangedMigration`, `ReleaseCheckTest` and `ScriptObjectCopiesTest.failureOfTheBaselineExcusesOnlyItsOwnObject`.

## A removed type could not return at a lower `stateVersion`

**Found by** a model testing the operator's tools.

**Symptom.** A rollback removed a type at `stateVersion` 2. A rollback to a release with version 1 was then refused, also with `--force`, with reverse migrations, or without objects.

**Cause.** The control group remembers a removed type's version, and requires a reversal to lower it. The gateway derived reversals only from the running releases.

**Fix.** For a removed type, the gateway uses the last release that had it. The usual checks apply: in `dev`, two objects returned by that release's reverse migration, and a rollback without one was refused.

**Cost.** None.

**Test.** `RunningReleasesTest.reversesRemovedTypeFromItsLastVersion`.

## A replaced store machine that booted again split its shards

This is the first fix. [A voter is a data directory](../../decisions/store/voter-identity.md) has the final one.

**Found by** a model checking histories. It replaced a machine as the manual says, let the old one boot again, restarted another node and cut one link.
Two majorities then acknowledged writes, each with its own process named `store-1`. Three of four runs lost 10 to 24 writes, and 0.3.0 lost 16.

**Cause.** Raft counts names. The recovery gate makes an old disk harmless, but assumed that the previous process of a name had ended.

**Fix.** `Incarnations` gives each process a number above its predecessor's. Peers spread the highest number of each name and close the connections of lower ones.
A process takes no number while a peer reports a running one of its name. One that learns of a higher number closes its replicas, waits in the same way,
and passes the gate again. The peers whose reports open a gate have thereby fenced every earlier process.

A model testing this fix found three gaps. With the numbers only in memory, two restarted peers accepted a cut-off old process again, and ten writes were lost; each node now saves them.
The waiting process also sent heartbeats and answered `node remove`; it now does neither, and gives workers the other one's address.
It also took the name from a paused replacement while a third node was down, which stopped every shard. A waiting process now takes it only if it reaches most other replicas of each of its groups. The first version of that counted nodes, and a further tester stopped a cluster of four with it.
By reading, it also found that a response to an earlier request still reached the fenced process; its connections now close at once.

| Option | Why not |
|---|---|
| A generation in the data directory | The manual's remedy for empty disks is to return to the original ones, which this would refuse |
| Comparing addresses | Two machines can have one DNS name |
| The superseded process exits | After a step of the clock, the number of a dead process can supersede a healthy one |

**Cost.** A starting node's first connection to each peer is refused, and the next follows after 0.1 s. If its predecessor's connections did not close, it waits
up to 3 s. Status messages have two more fields, and the data directory the file `incarnations`. If the replacement stops, a waiting old machine takes over, as a node with an old disk; by reading, if both have one DNS name, neither is ready until the old one is stopped.
With five replicas, a node that has not reported learns the new number from the others' status messages, so by reading it can accept the old process for one more of them.
The file is written in the background, so that a full or stalled disk does not keep a peer from restarting. By reading, the fence is lost if every peer restarts before that write
succeeds, while the replacement is cut off and the old process still runs.

**Tests.** `DuplicateNodeTest`, `IncarnationsTest`, `SupersededPeerTest`.

## A replaced or cancelled timer counted as growth

**Found by** a model checking histories.

**Symptom.** At its memory limit, an object could not replace a timer with an equal or smaller one, or cancel one and use the space. Such turns failed with "cannot grow". The simulator showed the same at the 32 MiB limit of timers.

**Cause.** The check added every timer that a turn set, and subtracted none.

**Fix.** It compares each changed timer at the end of the turn with the stored one. Withheld effects do not count.

**Cost.** A small list and map in each turn that changes a timer.

**Test.** `TimerLimitTest`.

## Some integers above 2^53 were accepted and rounded

**Found by** a model testing clients.

**Symptom.** Of 100 consecutive 17-digit IDs sent over HTTP, 89 were refused and 11 accepted. Five of those were stored as a neighboring integer, such as 76561197960287900 as 76561197960287904.

**Cause.** The gateway accepts a double's exact value and its shortest form, because `JSON.stringify` writes the latter.

**Fix.** The Java and C# libraries know that they send an integer, and refuse an inexact one with `invalid_request` before sending it. In C#, that covers `long`, `ulong` and `decimal`.

**Open.** Over plain HTTP or WebSocket, a JavaScript client that sends the double and a client that sends the 64-bit integer send the same bytes.
Refusing them would break JavaScript programs that send large amounts.

**Cost.** Java parses arguments again if they have a run of 16 digits.

**Tests.** `RetryTest.refusesIntegerThatDoubleCannotHold`, `ClientTest.ReportsTypedErrors`. `LargeIntegerTest` is expected to fail.

## A worker with a small heap and many cores exited at its start

**Found by** a model testing the store, which took it for a failure to decline a large object.

**How it showed.** On 32 cores, workers with 128 MiB exited with `OutOfMemoryError` before they were ready. One with 32 processors did so in a cluster without objects.
On 2 cores, such workers declined an object of about 50 MB, as documented.

**Cause.** The default number of executors depended only on the cores, and each executor needs heap.

**Fix.** The default is at most one executor per 32 MiB of heap. The same worker then became ready with four.

**Cost.** Fewer executors below 16 MiB of heap per core, unless `--executors` is given.

**Test.** `WorkerOptionsTest` checks the number. Only a run on real processes shows the start.

## `cluster status` counted too few active objects

**Found by** a model reading the code.

**Cause.** A worker's `activeObjectCount` is the sum of its leases in all shards, and a shard that did not answer counted as 0.

**Fix.** The count is then null, which the table shows as `-`. The console omitted it already.

**Cost.** A program that reads the field must accept null during an outage.

**Test.** `StatusRoutesTest`.

## `importObjects` accepted a timer that `import` refuses

**Found by** a model checking histories.

**Symptom.** A test world imported a line whose timer named a method that the type lacks. `leasehold import` refused the same line.

**Cause.** Only `Importer` read that result of the line's check.

**Fix.** Both imports call one check.

**Cost.** A test that imports such a line now fails, also if the line is from an export.

**Test.** `InMemoryImportTest`.

## `advanceTime` jumped over work that the shard did not know yet

**Found by** a model testing clients, in two forms. It saw both in 0.3.0 too.

**Symptom.** With a pending call, two consecutive sleeps of 20 s had not ended after `advanceTime(60000)`, depending on the seed. After a `deploy` that added `tick`, an active object
ticked at most once in 120 s.

**Cause.** A jump depended only on the shard's status and headers. These lack a call that is in transit, and the ticks of an object that has not bound the new release, which takes up to 5 s.

**Fix.** The clock does not jump if a request other than `advanceTime` was open at any time during that check, or within 6 s after a deployment.

A model testing that fix found that a pending `advanceTime` of an hour jumped over the end of a second one of 30 s. A jump now stops before the earliest end of all pending calls.

**Cost.** Those periods are simulated. A test that polls the world during a long `advanceTime` gets no jump.

**Test.** `WorldClockTest`.

## A new leader's turn limit ignored a stopped replica

**Found by** a model reviewing [an earlier fix](../0.4.0/store.md#node-remove-lowered-the-turn-limit-until-the-next-election), and then shown with five nodes on real sockets.

**How it showed.** One node had a heap of 110 MB, which allows entries of 7.6 MB. After the other four had restarted without it, the leader allowed 422 MB.

**Cause.** A leader knew only the heap sizes that peers had reported while it led. The stopped replica must later take every entry of its absence.

**Fix.** The heap size is part of a node's member record, which every node passes on and saves. The sizes have a file of their own, because an earlier
version could otherwise not decode `identity`, and would not name the format version when it refuses the directory.

**Cost.** One more file per data directory. A lost node with a small heap lowers the limit until it is replaced or removed.

**Tests.** `StoreNodeTest.entryLimitCountsHeapOfVoterThatStoppedBeforeTheLeaderStarted` and `MembershipTest.heapOfPeerCountsUntilItLeavesTheVotersOrReportsAnotherSize`.
