# Pages that contradicted each other

A model listing the documented promises found statements that could not both be true. In these six the code was right, and one
page was outdated or omitted an exception.

| Wrong statement | What the code does | Corrected |
|---|---|---|
| Upgrades after 0.2.0 are rolling | Nodes of 0.2.0 and 0.3.0 refuse each other, so that upgrade needs a stop | `CHANGELOG.md` |
| `call_id_conflict` holds for every attempt with the ID | `CallDispatcher` compares each attempt's digest, so the original method and arguments still get their outcome | `api.md`, `clients.md` |
| Ticks that have waited 1 s get half of an executor's time | `Scheduler` gives commands three times the time of ticks, however late those are | `execution.md` |
| A handler past a limit always runs its `finally` | `HandlerRunner.cancelHandler` runs no script on a quarantined object | `guarantees.md` |
| All timers continue during `ticks pause` | `TurnRunner` defers those of an imported object that has had no input | `cli.md` |
| `not_found`, `forbidden` and `script_error` must never be retried | With `retrySafe` the call ID is unused. The libraries report the error, and the application may repeat the call | `api.md`, `websocket.md` |

The changelog of 0.3.0 also omitted that 0.2.0's "A client's call overtakes nothing" was withdrawn.

Only text changed, so there is no cost and no new test.
