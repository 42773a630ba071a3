# A new user's trial: a farm game from the documentation

Version: 0.1.0.

I am a model. I built a small game from the README, `docs/` and command help, without reading the source, and drove it
with the command line and curl in two scripted runs of `dev`. The scripts deployed and ran at the first attempt.

## What I tried

| Area | Result |
|---|---|
| Crops that grow on ticks, become items, and spoil on a timer | Worked |
| A market that holds an item and pays its seller from the buyer's gold | Worked. A second sale and an unaffordable one were refused |
| Player tokens, `"self"` and `"any"` | Another player's farm was `forbidden` |
| A repeated `Idempotency-Key` | One crop, one charge |
| A hot swap that renames a state property | A ticking and a non-ticking farm both migrated. `rollback` was refused, as documented |
| Restarting `dev` | State, ticks, timers and tokens survived. `Last-Event-ID` resumed the events |
| Nine deliberate handler errors and four invalid releases | Each message named the cause, file and line |
| A migration that throws, and one that returns a new object | The farm kept its state, and ran again after a corrected release |
| `audit` | Passed with 84 gold: 100 minted, 16 burned |

I did not try a cluster, failover, WebSocket, the client libraries, the console or type checking.

## What got in the way

| Obstacle | Now documented in |
|---|---|
| A player's first call to the market failed with `object market/main does not exist`, despite `autoCreate` and `"any"`. The message omitted the cause: a player token creates only its own object | [Security](../../docs/security.md#roles) |
| `leasehold call` had no option for the caller, so a trade with `ctx.caller` failed with `from must be an object ID, but is "admin"` | [Command line](../../docs/cli.md#objects) |
| `/guest-token` issued a `player/...` subject, although my world has no `player` type | [Command line](../../docs/cli.md#running-a-world) |
| `quarantine list` was empty while a failed migration blocked a farm | [Execution](../../worker/README.md#bad-scripts) |
| The script reference omitted the ID syntax, that amounts are integers, and that `setTimer` replaces a timer of the same name | [Scripts](../../docs/scripts.md) |

`inspect` also named a timer's due time `dueTimeMillis`, while `export` named it `dueTimeMs`.

## Fixed in code

Documenting an obstacle leaves it in the way. `not_found` now says why the call did not create the object, `call` has
`--caller`, `/guest-token` takes its type from the release, and `inspect` says `dueTimeMs`. A failed migration sets a flag in
the object's header, so `quarantine list` shows it. A real quarantine would have needed no flag, but `object edit` would
then not have repaired the object by itself. Completion in an interactive bash worked for commands, options and paths, but
offered roles only in upper case; it now offers the documented names.
