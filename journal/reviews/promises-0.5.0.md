# What the requirements and the documents of 0.5.0 promise

Listed by a model that wrote none of the product, as the basis of the [third independent check](independent-check-of-flow-and-failover.md), and brought up to date for the [final one](final-check-0.5.0.md). The documents remain the full text.
A source names a page in `docs/`, or else a module's README, and a heading; `protocols` is `clients/README.md`. The exceptions are in
[guarantees](../../docs/guarantees.md#conditions) and [known issues](../../docs/known-issues.md).

## B: The requirements

| ID | Promise | Source |
|---|---|---|
| B1 | A write with an outdated epoch is always rejected and never becomes visible | requirements: promise 1 |
| B2 | A call or tick counts as saved only when its write is acknowledged. After a reply, the change survives any crash. Retries with the same call ID take effect at most once | requirements: promise 2 |
| B3 | Each object's ticks and calls apply in one order that every reader sees. Tick counters never skip or repeat an acknowledged tick. Ticks may be delayed in a failover, never doubled | requirements: promise 3 |
| B4 | A moved item ends with exactly one holder. Once settled, readers see it in exactly one of the two objects' state, never both or neither | requirements: promise 4 |
| B5 | A worker that cannot confirm its lease refuses calls with `unavailable` | requirements: promise 5 |
| B6 | The system withstands the death of a worker with 15,000 objects, and their reactivation, while players keep calling them | requirements: failure 1 |
| B7 | A worker with 5,000 objects that wakes from a 10 s pause saves no stale state | requirements: failure 2 |
| B8 | One auction house takes 5,000 calls/s. A → B → A neither deadlocks nor leaves a trade half-applied | requirements: failure 3 |
| B9 | A crashed worker's objects resume elsewhere within seconds | requirements: paragraph 1 |
| B10 | After a crash no object runs twice, no tick is lost or doubled, and no item is duplicated | requirements: paragraph 1 |
| B11 | 2,000,000 objects, 300,000 active with a 2 s tick (150,000 ticks/s), 200,000 object calls/s, 40,000 players, 200 workers | requirements: paragraph 1 |
| B12 | Scripts are hot-swapped while the world runs | requirements: paragraph 1 |
| B13 | Up to 1,000 small nodes, many per machine, run in tests | requirements: paragraph 1 |
| B14 | Objects are serialized state in a replicated store. References are saved as IDs, never as embedded copies | requirements: paragraph 2 |
| B15 | Any worker may activate an object under a time-limited lease with a rising epoch, which fences every write | requirements: paragraph 2 |
| B16 | The system itself is written in Java | requirements: last paragraph |

## C: Core

| ID | Promise | Source |
|---|---|---|
| C1 | P1 to P6 hold while workers and store nodes crash, pause, restart or are partitioned, and during hot swaps | guarantees: introduction |
| C2 | P1: no state, reply, message or event of a turn with an outdated epoch becomes visible. An epoch never decreases or has two workers | guarantees: P1; testkit: Checks |
| C3 | P2: a reply leaves only after a majority has synced the turn. It survives power loss and a kill of all nodes | guarantees: P2; testkit: Power loss |
| C4 | A call ID takes effect at most once per object and caller, however late the retry. A retry through any worker or protocol gets the saved outcome or joins the running call | api: Calls; guarantees |
| C5 | A UUIDv7 can be retried until 10 minutes after its timestamp, then gets `call_id_expired`. Other IDs are kept for good; past their limit, new ones get `overloaded` | api: Calls; limits |
| C6 | The same ID with another method or arguments gets `call_id_conflict`. White space, member order, number notation, enclosing quotes and UUID case do not count | api: Calls, Errors |
| C7 | An attempt with any error but `refused`, `script_error` or `outcome_unknown` did not execute. An error with `retrySafe` did not start the handler or use up the ID | api: Errors |
| C8 | A result, or `refused`, `script_error` or `call_id_conflict` without `retrySafe`, holds for every attempt with that ID | api: Errors |
| C9 | P3: an object's reads and writes are linearizable. Tick numbers never skip or repeat | guarantees: P3; testkit: Checks |
| C10 | P5: a worker with an unconfirmed lease starts no turn. A gateway with an unconfirmed link answers `unavailable`, also to a resend, within 3 s | guarantees: P5; api: Errors |
| C11 | P6: call cycles do not deadlock. A handler whose first turn is saved runs to its end, and resumes with no caller | guarantees: P6 |
| C12 | A lease lasts at most 1 s. A silent worker expires after 1 to 2 s, or up to 6 s later during an announced collection. Objects with ticks, handlers or calls then move, those with calls first | architecture: One failover |
| C13 | `version` rises with each client method call, tick or change; not with unlogged queries, failover or release. An idle object is released after 30 s | execution: Activation |
| C14 | `ctx.call` runs once; failover and overload only delay it. `ctx.send` takes effect exactly once if its turn is saved | scripts: ctx |
| C15 | Calls and sends are FIFO per sender. One that follows `ctx.create(id)` arrives after the creation or its refusal | execution: Order of inputs |
| C16 | Local delivery gives the results, versions and order of a logged message. A turn group is saved wholly or not at all | worker: Local delivery |
| C17 | A query's answer has only committed state, also that of nested queries, after a quorum has confirmed the leader | guarantees; execution: Queries |
| C18 | The first tick runs within one interval. After overload or a stop of up to an hour, every missed tick runs, at up to twice the rate | execution: Ticks and timers |
| C19 | After a longer stop, numbers stay consecutive and `ctx.elapsedMs` has the whole gap. `ticks pause` moves all planned ticks, late ones too | execution: Ticks and timers |
| C20 | A tick that throws before its first `await` is undone and logged; the next has the same number | execution: Ticks and timers |
| C21 | A timer is durable and fires once, also on an inactive object; the same name replaces it. `ctx.sleep` is durable, up to an hour. Both continue in `ticks pause` | scripts: ctx; execution: Ticks and timers |
| C22 | No promise about data depends on clocks. No used call ID runs again. A worker over 1 s off uses the store's time, also for `Date` | guarantees: Conditions; execution: Ticks and timers |
| C23 | A replica with an old or empty disk catches up before it votes. With one that missed the writes, or with mostly empty disks, no leader is elected | guarantees; store: Faults |
| C24 | A corrupt replica is rebuilt; a torn log tail is dropped and copied again | guarantees |
| C25 | A full or slow disk costs only time. A failed replica acknowledges nothing more and retries every 2 s. A leader 2 s behind hands over for 60 s | guarantees; store: Faults |
| C26 | A single store node refuses to start with corruption, missing files or a log that ends before `log.synced` | store: File formats |
| C27 | An election starts within 20 ms of a leader's closed connections, or after 0.5 s of silence. It rejects no write and reloads no object. A 3 s store pause expires no registration | store: Faults; guarantees; testkit: Scenarios |
| C28 | Leadership leaves a node that workers or other leaders cannot reach, or that has a slow or lossy link, or far less processor headroom than a peer | store: Leadership |
| C29 | Five replicas continue without any two nodes, and after 20 s the other three can restart in turn. A replaced node never votes again, and of two copies of a directory one votes | store: Faults |
| C30 | With a connected store majority and one worker, every object answers within 60 s during a fault. Calls, handlers and tick catch-up end within 60 s after it | testkit: Scenarios, Simulation |
| C31 | A shard's outage, or a partition between shards, fails no handler that waits for it. Calls and failovers do not use the control group | guarantees; architecture: introduction |
| C32 | Only clients' calls get `overloaded`. A backlog waits on disk and stops its chains' roots; over 4 GiB, or a quarter of the free disk, no chain begins | worker: Overload |
| C33 | Overloaded methods are refused quickly, while other functions, objects and admin requests are not. Retries yield to new calls for at most 3 s | gateway: Overload |
| C34 | At three times the capacity, at least half of the capacity succeeds and an admin request is answered | testkit: Scenarios |
| C35 | A waiting call whose attempts have all timed out is withdrawn within about 50 ms and does not start | worker: Overload |
| C36 | Under leader congestion each object gets a tick or timer at least every 8 s, and sleeps end on time | worker: Overload |
| C37 | The store's memory, log and `corrupt/` stay within their stated bounds | store: Memory, Data directory |

## X: Exchanges, items and currencies

| ID | Promise | Source |
|---|---|---|
| X1 | P4: a moved item has exactly one holder once settled. Items and currency pass only through exchanges | guarantees: P4; exchanges: introduction |
| X2 | An exchange, with its `creates`, `destroys` and `commit`, applies wholly or not at all across any failure | exchanges: introduction, In a plan |
| X3 | The plan is read-only and runs again in the deciding turn; changed legs restart it, so stale terms never apply. A throw in it or `commit` cancels | exchanges: What happens |
| X4 | The promise resolves only after all legs have settled, with each new `moveCount` | exchanges: What happens |
| X5 | No giver or receiver is locked, and no exchange waits for a handler. Under contention a script sees only real refusals | exchanges: What happens; guarantees: P6 |
| X6 | `requires` holds at the decision. With `version`, a change of state, inventory or balances, also by migration, gives `version_changed`; a move does not | exchanges: Requiring a version |
| X7 | Transfers are not netted. Balances stay between 0 and 2^53 - 1; an excess transfer or burn gets `insufficient_funds` | exchanges: Refusals; scripts: ctx |
| X8 | A handler that fails or is cancelled aborts its undecided exchanges | exchanges: What happens |
| X9 | `canGive` and `canReceive` are read-only and answer as if exchanges were serial, so a capacity is strict. Provisional hook runs leave no effect | exchanges: Hooks |
| X10 | `onGiven` and `onReceived` run once per leg. An error undoes only the hook and leaves a dead letter that can be retried | exchanges: Hooks |
| X11 | The effects of a planned creation's `init` count only if the exchange applies; otherwise the ID stays unused | exchanges: In a plan |
| X12 | Only `object restore` reuses an ID. An object created without a holder never gets one. No item contains itself | exchanges: Creating and destroying, Refusals |
| X13 | `destroy` is refused with `not_empty` or `busy`. With `whenIdle`, no tick, timer or new call runs, and the object ends with its handlers, or runs again if it holds something | exchanges: Creating and destroying |
| X14 | Each refusal has its documented `reason` and `details.object`. Limits: 10,000 legs, 1,000,000 items per holder, 1,000 plan changes | exchanges: Refusals |
| X15 | `list` and `listPage` give items oldest first, without reserved ones. A cursor works across handlers; a foreign or pre-import one throws | exchanges: Listing an inventory |
| X16 | With `publishLedger`, each mint, burn and decided exchange is published. Mints minus burns equal the `audit` totals, apart from imported or earlier balances | services: The ledger feed |

## S: Scripts

| ID | Promise | Source |
|---|---|---|
| S1 | A waiting handler survives a crash, and code after an `await` takes effect once | README; scripts: Turns and errors |
| S2 | A handler that fails in its first turn has no effect. Later, a throw undoes only an atomic block, `commit` or hook | scripts: Turns and errors |
| S3 | `refuse` gives `refused` and passes up the chain unchanged; other errors give `script_error` with the original file and line. With `isAfterSuspension` false, the callee had no effect | scripts: Turns and errors |
| S4 | A handler that can keep a change when it fails is refused at deployment, or reported when that happens | scripts: Turns and errors |
| S5 | `handlers cancel` rejects sleeps and undecided exchanges; calls get their responses, and `catch` and `finally` run | scripts: Cancellation and termination |
| S7 | A terminated handler's turn is undone and no further code runs. If it had waited, it leaves a dead letter | scripts: Cancellation and termination |
| S8 | An unhandled rejection fails a handler that returns in its first turn, and otherwise is a dead letter | scripts: Turns and errors |
| S9 | Queries are read-only, call only queries and create no object. `init`, migrations and exchange hooks cannot call, create, destroy, sleep or exchange | scripts: defineObject |
| S10 | State behaves as plain JavaScript data or throws. An unsupported value, a container at two paths, or one frozen after storing fails the turn | scripts: State |
| S11 | References to stored containers stay live and identical across `await`; constants are copied. `SortedMap` keeps `<` order | scripts: State |
| S12 | A small read or change costs about the same in 64 MB of state as in 60 KB | script: Cost |
| S13 | `Date` is UTC and constant in a turn. A replay gets the same random values. A replay that diverges fails and saves nothing further | scripts: Environment, TypeScript |
| S14 | Scripts have no files, sockets, Java classes, `setTimeout`, `eval` or `import()`. `object["__proto__"]` is an ordinary key | scripts: Environment |
| S15 | Built-ins and module data are constant outside `mutableModules`; a turn that changes them fails | scripts: Environment |
| S16 | Compiled, interpreted and replayed code, and the ten listed packages, agree with Node.js; three listed forms are errors | scripts: Environment, TypeScript, Cost |
| S17 | A turn has 1 s of CPU (up to 9 s more for JVM warm-up) and 2 GiB of allocation; a migration ten times that. The error cannot be caught, and the turn is undone | scripts: Limits |
| S18 | Every size in the table of limits is supported on nodes with a heap of 2 GiB | limits |
| S19 | Turns over the limit have a budget: 2 per object plus 1 a minute; 10 per function and executor (3 for a tick) plus 1 per 4 s | worker: Bad scripts |
| S20 | A built-in 3 s past the CPU limit is ended by force and saves nothing. Its object is quarantined; the executor continues | worker: Bad scripts |
| S21 | An input that kills workers quarantines its object after 5 deaths in a row, the last 2 in isolation. An undecodable log is quarantined unchanged | worker: Bad scripts |
| S22 | In quarantine no script runs, calls fail without using their IDs, and sends become dead letters. Ticks, timers and handlers continue afterwards | worker: Bad scripts |
| S23 | A chain is stopped at 1,000,000 messages per executor, or 50,000 beyond 8 hops; multiplying objects at a count of 20,000, which spares client-created and imported ones | worker: Bad scripts, Multiplying objects |
| S24 | Object growth is limited from 35% and 50% of the heap. Turns that keep or reduce the size always run | worker: Growing objects |
| S25 | A failed send, timer or hook is a dead letter until a retry succeeds or it is discarded. None is dropped, and the listing has its reason | cli: Pausing and repairing; operations: Monitoring |

## R: Releases

| ID | Promise | Source |
|---|---|---|
| R1 | A release is numbered and immutable. A call sent after `deploy` returns runs it. After an invalid script the previous release keeps running | releases: introduction; cli: Releases, Running a world |
| R2 | An object switches between two turns. A suspended handler finishes on the release that it began on | execution: Hot swap |
| R3 | A hot swap fails no attempt, and tick counts stay within 2 of the schedule. No migration is skipped, repeated or undone | testkit: Scenarios, Checks |
| R4 | While a migration waits for handlers, the object keeps working on the old release after a hold of up to 1 s. `deploy` and `releases` list it | execution: Hot swap |
| R5 | If a migration throws, the object keeps its state, reports the error and appears in `quarantine list` | worker: Bad scripts |
| R6 | `deploy`, `promote`, `rollback` and `dev` refuse a migration that fails on a sample, and the removal of a method that a timer, message or suspended handler needs. The first two also refuse to remove a type with objects | releases: Checks |
| R7 | A call of a removed method fails, and is a dead letter if no caller gets the error | releases: Checks |
| R8 | An added `tick` starts within 5 s on active objects. A rollback resumes a removed one | execution: Ticks and timers |
| R9 | A canary covers 1 to 99% of objects by ID hash, and all of a new type. A further canary keeps them. The others keep their methods and `playerAccess` | releases: Canaries |
| R10 | Only `promote` and a full `deploy` change world settings | releases: World settings |
| R11 | `rollback` never restores old state or loses an acknowledged write. Its default skips canaries and rolled-back releases. It lists handlers that still run one | releases: Rollback |
| R12 | `stateVersion` can be lowered only if no object has the higher one, or with `reverseMigrations`, which reverse every migrated object. One that cannot return keeps its state, runs nothing and is reported | releases: Rollback |
| R13 | A release ends the runtime's quarantines, but not `quarantine add` or `method disable` | cli: Pausing and repairing |

## K: Clients and connectors

| ID | Promise | Source |
|---|---|---|
| K1 | Every worker serves the whole API, with the documented error codes and statuses. `/readyz` is 503 while starting, draining or 3 s without a shard | api: introduction, Errors |
| K2 | Limits: arguments 1 MiB and 64 levels; IDs 256 characters; WebSocket message 4 MiB. An integer that a double cannot hold is refused | api: Calls; limits |
| K3 | A WebSocket request gets exactly one response unless the connection closes. A malformed request leaves it open | protocols: introduction, Limits |
| K4 | Events are sent only once saved. Each number arrives once and in order, or in a `gap`, also after resuming on any worker | api: Events; protocols: Subscribe |
| K5 | A position follows a hidden event within 2 s. A position ahead of the latest event restarts at 0 with a gap | api: Events |
| K6 | All three libraries resend with the same ID, resume subscriptions and sessions, renew tokens, and try another worker after 0.6 s of silence. A wrong device clock does no harm | clients: What all clients do |
| K7 | If any attempt may have run without a saved outcome, the error is `outcome_unknown`. `isFinal` is true only for the outcome of every attempt | clients: What all clients do |
| K8 | Each `onConnect` gets exactly one `onDisconnect` or its dead letter. Session IDs are unique, hooks run one at a time, and `onConnect` starts before the connection's requests | sessions: Sessions |
| K9 | A reconnect within 10 s runs no hook; otherwise `onDisconnect` follows. A failed worker's connections count as closed after 5 s. Restored sessions end | sessions: Sessions |
| K10 | A service request is delivered only once saved, at least once, with a stable ID; again 6 to 8 s after a consumer dies; never after its timeout | services: Services |
| K11 | The first response is the result. A late or second one is a dead letter, reported to `onError` | services: Services |
| K12 | A saved `publish` appends one entry, in order per object. A group advances only after `onBatch` succeeds. No entry that a group has not acknowledged is dropped | services: Feeds |
| K13 | After a restore or import, each group is told the first undone offset before its next batch, and stops without a handler. Entry IDs are never reused | services: After a restore |
| K14 | Worker memory limits never refuse an entry. `close()` lets handlers finish and releases a claim within 2 s | worker: Full feeds; protocols |
| K15 | The purchase recipe credits each transaction once; the other recipes conserve items and pay once | recipes |
| K16 | `createTestWorld` runs the production engine; a seed gives the same execution. A failure without a caller fails the test | script-tests: Reference |
| K17 | `chaos` and `simulate` check all six promises; `simulate` replays a seed exactly. `bench` exits with 1 after a wrong answer | testkit; benchmark: introduction |

## O: Operator's tools

| ID | Promise | Source |
|---|---|---|
| O1 | `backup`, `export` and `audit` read one consistent cut of all shards while the world runs | backup: introduction |
| O2 | A backup holds objects, messages, handlers, call IDs, dead letters, releases, settings and keys. The restored cluster finishes open trades | backup: Backup and restore |
| O3 | `restore` refuses an incomplete, damaged or newer backup, and a non-empty target. Old nodes cannot join; no event number is reused | backup: Backup and restore |
| O4 | `import` writes nothing if a line is bad, runs no `init` or hook, never changes an existing or destroyed object, refuses a file whose object a call has created, and completes when run again | backup: Import |
| O5 | Nothing creates an object of the file ahead of its line. Only reservations outlast a killed import by over 6 s | backup: Import |
| O6 | Export, import and export give the same bytes at any shard count. The runtime file's records are kept, and event numbers and new versions are raised | backup: Export |
| O7 | `export` fails if work stays open; with `--omit-open-work`, items and balances still add up | backup: Export |
| O8 | `audit` exits with 1 on each listed violation, never for open exchanges. `history` lists 20 moves | backup: Audit |
| O9 | Each version opens earlier data, backups and exports, with their open work. Incompatible nodes refuse each other. The format switches only when all nodes support it | upgrading |
| O10 | State that 0.1.0 saved wrongly is repaired, or named and quarantined | admin: State that 0.1.0 saved wrongly |
| O11 | SIGTERM hands over objects, calls and leaderships, and exits within 20 s. A rolling restart fails only attempts sent to the restarting worker | operations: Maintenance; testkit: Scenarios |
| O12 | New nodes get their share unaided. A new replica votes only once it is up to date; replicas spread over zones | operations: Store nodes; worker: Placement |
| O13 | A node with an empty disk rebuilds without loss. Only `cluster create` starts an empty world. A foreign, newer or locked directory is refused, also that of an earlier cluster with the same ID | operations: Deployment; store: Data directory |
| O14 | `object edit` applies only at the expected version. After `method disable` returns, new calls are refused. `wait-idle` waits for all messages, handlers and exchanges | cli: Objects, Pausing and repairing; operations: Exploit |
| O15 | Commands exit with 0, 1 or 2, and work while some workers are down. `call` uses one ID and reports `outcome_unknown` | cli |
| O16 | Every node serves probes and the listed metrics. Alerts fire at each new dead letter, a stale archive, and below 20% free disk | operations: Monitoring |
| O17 | A trace says when turns may be missing. The console loads nothing from other hosts, and plots missing data as gaps | tracing; api: Console |

## A: Access and security

| ID | Promise | Source |
|---|---|---|
| A1 | A player uses only what `playerAccess` lists, creates only its own object and cannot set the caller. Only `admin` inspects, deploys, operates and issues tokens | security: Roles; api: Calls |
| A2 | A player's error has only the code, `reason` and the script's `details` | security: Roles |
| A3 | Per player and worker: 50 requests/s (4 s burst) and 256 subscriptions. Its call IDs are UUIDv7s at most 5 minutes ahead | limits; security: Roles |
| A4 | No player gets another's private event, an event after a revocation, or by default one before its admission | guarantees |
| A5 | `canSubscribe` runs again on resume, after missed events and before a new release's events. A waiting migration needs both releases' `playerAccess` | sessions: Private events |
| A6 | No token exceeds its key's role. `exp`, `nbf`, `aud` and a provider's `iss` are checked; provider tokens are always players | security: Tokens |
| A7 | A removed or withdrawn key's tokens are refused, and their connections end within 4 s. An expired token gets no event | security: Tokens; CHANGELOG: 0.2.0 |
| A8 | Guest tokens need a loopback address and `Host`. Tokens in queries or cookies are never accepted. Admin token files and backups are owner-only | security; backup |
| A9 | Off loopback, TLS is required unless `--allow-plaintext`. Nodes prove `cluster.secret`. Renewed certificates apply within 1 s. Routes without a token hold no object data | security: Network; store: Connections |
| A10 | Malformed, oversized or deeply nested input costs only its request or connection | guarantees |

## N: New in 0.5.0

| ID | Promise | Source |
|---|---|---|
| N1 | A transaction applies wholly or not at all, is strictly serializable, and neither deadlocks nor starves | exchanges: Transactions |
| N2 | A watcher gets only committed values, in order, from after its start up to the last; access applies to each update | views: Guarantees |
| N3 | A signal runs at most once, under a lease and in order, and nothing volatile reveals an uncommitted write. Only a failure or migration resets the volatile state | volatile-state: Guarantees |
| N4 | An entity that changes zones neither vanishes nor doubles | volatile-state: Spatial views |
| N5 | `shard add` and `shard remove` fail no call, lose, repeat and reorder nothing, and continue after any crash. Everything that an object stores moves with it | operations: Shards |
| N6 | Handoffs, standbys, cells, gateways and partition keys change no guarantee | architecture |
| N7 | A slow worker loses its objects; a hot object gets an executor to itself; a settled cluster moves nothing | worker: Placement |
| N8 | Each archived cut is consistent, and has no write from after its time. The follower resumes after any crash. A time outside the archive, or damage, is refused before anything changes | backup: Archive |
| N9 | `object restore` reverts all named objects or none, once, and duplicates no item. Balance differences reach the ledger | backup: Restoring objects |
| N10 | Ledger entries name method, caller, call ID and release. `history` works for a destroyed item | services: The ledger feed |
| N11 | An interrupted upgrade from 0.1.0 to 0.4.0 continues, and keeps everything | upgrading |
| N12 | An index key equals its state's, through edits, exchanges, migrations, restores, imports, rollbacks and range moves | indexes: Guarantees |
| N13 | A page has every change that was answered before it, and the handler's own; no object twice, and no uncommitted key. A half-built index gives no answer | indexes: Guarantees, Builds |
| N14 | A bulk send runs exactly once on each object that existed at its start and still does, and at most once on later ones. A retry starts no second job | indexes: Bulk sends |
| N15 | A shard that is down gives `shard_unavailable`, and clients keep their connections and the other shards | api: Errors |
| N16 | The loss of one of three zones loses nothing, and every object answers meanwhile | testkit: Scenarios |
| N17 | After a restart of everything, objects with a waiting call are placed first. A new worker gets objects gradually | worker: Placement |
