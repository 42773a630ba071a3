# A trial of 0.5.0 from its manual

By a model that wrote none of the product, on 9d1df9cc and an overloaded machine, so nothing was timed. The worlds were written from the manual; the Java and C# programs also needed the libraries' signatures.

| Trial | Result |
|---|---|
| The tutorial, with `npm test` | As documented |
| A world with a transaction, views, signals, a spatial view, indexes and bulk sends, from JavaScript, Java and C# at once, while two shards were added and one removed | Each client saw the others move, and none got a mail twice. 46,554 background calls, none failed |
| The exploit, on three shards under that load: ledger, history of a destroyed item, `object restore` (refused for a duplicate, dry run, real, repeated), `restore --at`, `audit` | As documented |
| A time outside the archive; a damaged or missing layer, cut or index | Each is named, and nothing is written |
| A running 0.4.0 with its example game, upgraded by the changelog; then the new game and `shard add` | The audits agree. The JavaScript client of 0.4.0 ran throughout, with 540 calls, no error and no gap. Its Java and C# clients and its command line work |
| 120 variants (encodings, line ends, typing errors) of an import, a call's arguments, `leasehold.json`, a script and a token file | No silent misreading and no crash. Each refusal names a cause |
| The Kubernetes section, read against the chart | True, but silent about the missing archive follower |

## Fixed

| Finding | Fix |
|---|---|
| A file of 3 GiB as `@FILE` or token ended in an `OutOfMemoryError`. A directory gave "Is a directory", and a binary history "Input length = 1" | The errors name the file, and text files are limited to 128 MiB |
| A missing option of a group printed "error: Error: ..." | One prefix |
| The console could not start a bulk send, and `chaos` could not kill a zone | Both are built. `zone-loss` passed with three replicas, and with five and two gateways |
| The page for Orleans users denied transactions. The limit of 64 shards and the result of `client.sendToType` were undocumented | Corrected |
| The JSON parser's settings for script data were written twice | `JsonText.createFactory`. The other repeated lines of the product that were read are signatures and record components |

## Left

- `check` on a 3 GiB file without a line break still runs out of memory. It is a test tool that reads its own output.
- `shard list` can show more active than stored objects while objects are being created, and a change's percentage can reach 100 during its last move.
