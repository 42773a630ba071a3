# A new script author's trial

Version: 0.2.0.

The question was whether the README and `docs/` suffice to write and test a TypeScript world with an npm package. The author
was a model that had not written the code, and it read no Java source. It used commit 7f83f99, to which the line numbers
refer, with Node.js 20.20.2 on a 2-core machine that was also running CI. Each time is from one run. Everything ran in
`createTestWorld`; nothing ran on `dev` or a cluster.

## The game

- `shop.buy` validates its arguments with zod 4, creates ore for gold in one exchange, and sets a restock timer.
- `hero.craft` destroys two ores and creates a sword in one exchange, then has a 5 s cooldown with `ctx.sleep`.
- A second release changes the price and migrates `craftCount` to `experience`.

Five tests ran with and without `failoverAtEveryAwait`: concurrent purchases, invalid orders, a retry followed by the restock,
the cooldown, and a hot swap during the cooldown. All ten passed, with the generated test. The type check passed at the first
attempt. The only failing run omitted `leasehold.json` on purpose, to see the error.

| Step | Time |
|---|---|
| From opening the README to passing tests | 9 minutes |
| `init --typescript` | 1 s |
| `npm install`; `npm install zod` | 5.3 s; 1.8 s |
| `npm run check` | 3.4 s |
| `npm test`, 11 tests in two files | 41 s |
| The first test of each file | 7.9 s, 7.1 s |
| Later tests without failover; with a hot swap | 0.6 to 0.8 s; 3.5 s |
| Later tests with failover; with a hot swap | 0.8 to 5.0 s; 6.9 s |

## Documentation and behavior

| | Observation | Status |
|---|---|---|
| 1 | `api.md:55` says of `script_error`: "Its last turn was undone." `guarantees.md:50` also names no exception. The handler below failed with `script_error` and kept its 5 gold. `scripts.md:95-96` documents that, but shows only a compensating `catch`. A `finally` for cleanup also saves the partial changes of a `try` block with a bug | Open |
| 2 | `script-tests.md:44` said that a handler that depends on the data of `mutableModules` fails under `failoverAtEveryAwait`. It failed when it stored a module's counter before the `await`. When it kept the counter in a local variable, it logged 2 before the `await`, then saved and returned 1, with no error | Page corrected; behavior unchanged |
| 3 | A test world ran a `player` call with `callId: "order-1"`. `api.md:36` requires a UUIDv7 from a player | Open |
| 4 | No page showed the directory that `deploy` needs. A copy outside the world lacked esbuild. A copy without its own `leasehold.json` deployed, and failed at its first use of zod | Section added |
| 5 | `script-tests.md:75` suggests tens of milliseconds per test, and 70 ms per context. The tests with zod took 0.6 to 6.9 s | Figures added |
| 6 | `init` writes no `.gitignore` for `node_modules`, and prints the `npm install` command twice | Open |

```js
try {
  await ctx.sleep(10);
  ctx.balances.mint("gold", 5);
  null.property;
} finally {
  ctx.state.isDone = true;
}
```

## Error messages

These named the cause clearly: an unlisted zod, a missing migration, an unknown import field, an unknown method, a player's
call to an absent shop, missing esbuild, and `deploy` of a `scripts` directory. These were less clear:

| Message | Problem |
|---|---|
| `a player token does not get the cause. See 'leasehold logs --errors'` | A test world opens no port for that command. The default `onLog` did print the cause |
| `The handler did not repeat its saved steps when it was replayed` | It names neither the differing value nor `mutableModules` as a possible cause |
| `holder must be an object ID, but is "service"` | It does not say that `"service"` is the test's default `caller` |

## Caveats that admit a wrong result or a loss

From reading `scripts.md`, `guarantees.md`, `api.md`, `backup.md`, `storage.md` and `upgrading.md`. Only the first was run.

### Under default settings

| Location | Quotation | Consequence |
|---|---|---|
| `scripts.md:95-96` | "is saved even if it then throws" | Observation 1 |
| `scripts.md:57` | "An error does not undo the exchange" | The hook's changes are missing until its dead letter is retried |
| `scripts.md:111` | "a rejection that nothing handles undoes its turn. If the reply has already gone, it appears in `leasehold logs`" | The caller has seen a success |
| `guarantees.md:39-40` | "If the two replicas that stored a write both lose it before either has been rebuilt, it is gone" | Loss after two disk faults |
| `guarantees.md:41` | "cannot notice that its whole directory was replaced by an older copy" | Silent rollback of a single store node, as in `dev` |
| `guarantees.md:52`, `scripts.md:237` | "does not run to its end" | Other handlers' 128 MiB of log can fail a suspended handler. This game's cooldown flag would then stay set |
| `guarantees.md:53` | "its item can be in no `inventory` for a moment" | Transient |
| `guarantees.md:55` | "its missed ticks are not caught up" | After a stop of over 60 s; `README.md:4-5` says "no tick is lost" without a condition |
| `guarantees.md:56`, `api.md:101` | "Events are not stored for good" | Reported as a `gap` |
| `guarantees.md:32` | "until it is acknowledged, times out or leaves the retention" | An undelivered entry can expire |
| `api.md:60` | "the outcome of earlier ones is forgotten" | After 10 minutes; the call is not repeated |
| `backup.md:105-106`, `upgrading.md:64` | "It has no scripts, token keys or operator settings" | Disabled methods and quarantines do not survive export and import |
| `storage.md:141`, `145-146` | "A damaged record in the last batch is a torn tail and is dropped"; "that position can be as old as the kernel's writeback delay" | After a power loss, a single store node may not detect damage to its latest writes |
| `upgrading.md:16` | "An export of 0.1.0 has nothing that ties it to its `.runtime` file" | A missing or wrong file may go undetected |

### After an option or an operator's action

| Location | Quotation | Condition |
|---|---|---|
| `scripts.md:209` | "neither saved nor undone, so it must not affect results" | `mutableModules`, which 7 of the 10 tested packages need; observation 2 |
| `backup.md:36` | "Remove again any key that was revoked since" | `--keep-keys` |
| `backup.md:120-121` | "leaves that work out" | `--omit-open-work` |
| `storage.md:57-58` | "No acknowledged write is lost, provided that the other two have their current disks" | Replacing a lost node while another has restarted |
| `storage.md:69-70` | "items can be duplicated or lost" | `--accept-data-loss` |

## Afterwards

The game ran on a cluster of three stores and two workers. The hero's worker was killed during the craft's `sleep`, and the release with
the migration was deployed. The call returned its sword, a second craft ran the new code, and `audit` passed.

`api.md`, `guarantees.md` and the README now state the `catch` rule and the 60 s limit for missed ticks. The behavior behind the caveats
above is unchanged. An export that omits quarantines and disabled methods is the clearest one to fix.
