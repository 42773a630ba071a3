# What a rollback undoes

Version: 0.3.0.

A rollback copied an earlier release whole, and nothing recorded that it was one. It therefore also restored `publishLedger`
(mints of 1, 20 and 300 gave a ledger total of 301), and a second rollback selected the release that the first had withdrawn.
The options were compared on paper; only the bold ones were built. Nothing was measured on a large world.

## World settings

| Option | Verdict |
|---|---|
| Store them in `WorldSettings`, with their own command | Worlds of 0.2.0 set them in `leasehold.json`, and the queue scripts read that file from their release |
| Read them from a canary's base, and keep queue objects out of canaries | An object never returns to a lower release, so a running canary of 0.2.0 would need an exception |
| Apply a canary's settings to the whole world at once | A trial on 1% of the objects could shrink the retention of all feeds, which cannot be undone |
| **Copy the current ones into the release that a rollback or canary creates** | The highest number still determines everything. The canary stores the deployed file for its promotion |

Copying alone was not enough: an object whose migration waits runs an earlier release, and published nothing. The executor
now reads `publishLedger` from the active release. Every key except `mutableModules` counts as a world setting, so that a
setting added later is kept by default.

## Which releases were rolled back

A release stores only its rollback target, and `ReleaseHistory` derives the rest. A flag on each withdrawn release would
be missing from existing worlds, whose descriptions do name the target. Our first model was a tree with a pointer that a
rollback moves to its parent. It selects a withdrawn release after `rollback`, `rollback`, `rollback 3`, `rollback`.

## Handlers that outlast a release

| Option | Verdict |
|---|---|
| Cancel the handlers of a rolled-back release | It would also end correct purchases halfway |
| Count handlers per release in the shards | Work in every record. A header's release is the object's, not its handlers' |
| **Ask each object with open work, when an operator runs the command** | No cost otherwise. The console polls the listing every 2 s, so it omits this part |

Whether a handler will use a removed method is undecidable. Refusing while any handler is suspended would make `--force`
routine in a world with a sleeping NPC. A warning alone comes after the activation. So `deploy` refuses if the name is a
string literal in code that the handler's type imports, and warns otherwise. The search is textual: an equal string with
another meaning also causes a refusal. Messages that are already queued are not checked; they become dead letters.

At first a computed name, such as `"add" + kind`, got only the warning, which came after the activation. Now a `call`, `send` or
`setTimer` whose method is not one literal counts as naming every removed method, and an object that does not list its handlers
counts as having one. The cost: a type that computes names and always has a suspended handler needs `--force` for each removal.
A later review extended the search to imported packages, and to reads of the three functions without a call, as in `const post = ctx.send`. Most large
packages contain some `fn.call(a, b)`, so a type that imports one pays the same cost. Following `ctx` through the code would avoid that, but needs a parser and alias analysis in the gateway.
Running the removed method from the handler's release was rejected, because a method may be removed to close an exploit.

## Quarantines

A release lifts a quarantine of the runtime, because it may fix the script. An operator's is marked and stays. Those stored
by 0.2.0 have no mark, so they stay too, unless they name a handler or worker deaths. That keeps some of the runtime's, whose calls
then fail with the remedy; lifting an operator's would reopen an exploit silently. Old logs must replay as they were applied, so the
settings command says which rule it has.
