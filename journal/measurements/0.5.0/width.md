# Every feature through every client

`bench width --transports http,ws,java,typescript,csharp` with 3 workers, 3 store nodes and the clients on 8 cores, once per column of ratios. Other work loaded the rest of the machine, and the JVMs had no method profiles.
A sync took 0.86 to 0.93 ms. No answer was wrong. One row of the first run failed because the benchmark's own payload exceeded the limit.

Times are medians in ms, of the first run (seed 50, before the changes below). "After" is a second run with seed 52. **Its small operations were about 1.5 times slower,** also those that no change touches, so compare only large differences.
The last column has `--shards 3 --gateways 1`. For payloads, parallel calls, sends, exchanges, creations, events and the ledger it is the first build, without Java and C#, on cores that builds also used.
Its other rows are the final build with seed 53, through every client.

| Feature | Size | Limit | HTTP | WS | Java | TypeScript | C# | Ratio | Ratio after | Ratio on 3 shards |
|---|---|---|---|---|---|---|---|---|---|---|
| `payload` | 100 | 1.1 | 6.3 | 3.0 | 3.5 | 3.0 | 4.7 | 2.8 to 5.8 | 4.3 to 6.7 | 5.4 to 30 |
| `payload` | 1,000,000 | 13 | 52 | 50 | 97 | 46 | 122 | 3.5 to 9.4 | 3.0 to 8.6 | 7.7 to 9.7 |
| `payload-text` | 100 | 1.1 | 6.8 | 4.4 | 5.0 | 4.7 | 4.7 | 4.1 to 6.3 | 5.2 to 6.4 |  |
| `payload-text` | 100,000 | 2.3 | 15 | 13 | 21 | 15 | 28 | 5.7 to 12 | 5.4 to 9.4 |  |
| `payload-records` | 100 | 1.1 | 6.0 | 4.2 | 4.3 | 4.0 | 5.5 | 3.7 to 5.6 | 3.7 to 6.1 |  |
| `payload-records` | 1,000,000 | 13 | 128 | 134 | 182 | 172 | 709 | 9.8 to 54 | 10.0 to 58 |  |
| `map-write` | 100 | 1.1 | 5.7 | 3.0 | 3.7 | 3.0 | 3.7 | 2.8 to 5.3 | 4.3 to 7.2 | 4.1 to 5.9 |
| `map-write` | 64,000,000 | 1.1 | 6.9 | 3.1 | 3.5 | 2.7 | 3.9 | 2.5 to 6.4 | 4.1 to 5.6 | 4.8 to 6.9 |
| `map-query` | 100 | 0.11 | 2.9 | 1.1 | 1.4 | 1.4 | 2.1 | 10 to 26 | 12 to 22 | 17 to 25 |
| `map-query` | 64,000,000 | 0.11 | 2.7 | 0.92 | 1.5 | 1.4 | 2.0 | 8.3 to 24 | 18 to 44 | 7.1 to 21 |
| `map-rank` | 10 | 1.1 | 7.6 | 3.3 | 3.9 | 3.8 | 4.7 | 3.1 to 7.1 | 4.3 to 6.1 | 5.9 to 6.8 |
| `map-rank` | 500,000 | 1.1 | 5.4 | 4.4 | 2.7 | 3.2 | 4.5 | 2.5 to 5.0 | 4.9 to 5.6 | 3.6 to 4.7 |
| `byte-array` | 100 | 1.1 | 7.2 | 3.5 | 3.7 | 3.7 | 5.5 | 3.3 to 6.7 | 4.9 to 5.9 |  |
| `byte-array` | 64,000,000 | 1.1 | 7.1 | 3.6 | 3.8 | 3.1 | 3.2 | 2.9 to 6.6 | 4.7 to 7.8 |  |
| `object-fields` | 10 | 1.1 | 4.7 | 3.4 | 4.3 | 2.9 | 3.5 | 2.7 to 4.3 | 4.7 to 6.3 |  |
| `object-fields` | 100,000 | 1.1 | 6.0 | 4.6 | 3.5 | 3.6 | 4.4 | 3.3 to 5.5 | 4.1 to 5.1 |  |
| `array-queue` | 10 | 1.1 | 6.9 | 2.7 | 3.6 | 3.2 | 4.1 | 2.5 to 6.4 | 3.7 to 5.8 |  |
| `array-queue` | 100,000 | 1.1 | 5.9 | 2.9 | 3.6 | 3.5 | 3.9 | 2.7 to 5.5 | 4.6 to 5.9 |  |
| `timers` | 1 | 1.2 | 9.0 | 4.6 | 6.8 | 6.0 | 7.3 | 3.9 to 7.5 | 4.8 to 7.7 |  |
| `timers` | 1,000 | 1.2 | 10 | 8.0 | 5.2 | 4.4 | 5.8 | 3.7 to 8.6 | 4.2 to 9.1 |  |
| `activation` | 100 | 1.1 | 6.1 | 4.7 | 4.7 | 4.0 | 4.7 | 3.6 to 5.4 | 4.8 to 8.6 |  |
| `activation` | 6,400,000 | 40 | 45 | 32 | 33 | 29 | 31 | 0.73 to 1.1 | 0.88 to 1.8 |  |
| `import` | 100 | 1.4 | 113 | – | – | – | – | 82 | 150 |  |
| `import` | 100,000 | 301 | 1630 | – | – | – | – | 5.4 | 6.4 |  |
| `call-chain` | 1 | 1.2 | 3.4 | 2.1 | 2.2 | 2.5 | 3.1 | 1.8 to 3.0 | 3.3 to 5.1 | 4.5 to 9.1 |
| `call-chain` | 32 | 3.6 | 4.8 | 3.2 | 4.1 | 3.4 | 4.0 | 0.89 to 1.3 | 12 to 18 | 2.5 to 5.7 |
| `keyed-chain` | 1 | 1.2 | 3.3 | 2.2 | 2.6 | 2.5 | 3.3 | 1.9 to 2.8 | 4.3 to 4.9 | 2.7 to 4.6 |
| `keyed-chain` | 32 | 3.6 | 26 | 27 | 25 | 24 | 25 | 6.5 to 7.5 | 13 to 19 | 13 to 16 |
| `query-chain` | 1 | 0.19 | 3.0 | 1.6 | 1.8 | 2.0 | 2.3 | 8.2 to 16 | 12 to 19 | 16 to 21 |
| `query-chain` | 32 | 2.7 | 25 | 23 | 29 | 24 | 23 | 8.4 to 11 | 6.3 to 13 | 39 to 44 |
| `parallel-calls` | 2 | 1.2 | 4.6 | 2.5 | 3.2 | 2.7 | 3.8 | 2.1 to 3.9 | 2.6 to 5.3 | 7.1 to 7.6 |
| `parallel-calls` | 200 | 2.4 | 8.1 | 5.8 | 6.8 | 6.1 | 6.5 | 2.4 to 3.4 | 4.2 to 6.8 | 7.9 to 11 |
| `send` | 2 | 1.3 | 4.8 | 3.3 | 3.8 | 4.0 | 5.5 | 2.5 to 4.2 | 5.1 to 6.5 | 3.2 to 4.6 |
| `send` | 2,000 | 13 | 26 | 16 | 20 | 19 | 20 | 1.2 to 2.0 | 1.5 to 1.8 | 1.7 to 3.1 |
| `inventory-list` | 10 | 0.11 | 3.2 | 1.5 | 1.4 | 1.4 | 2.5 | 13 to 28 | 10 to 25 |  |
| `inventory-list` | 100,000 | 0.11 | 3.1 | 1.2 | 1.3 | 1.2 | 1.7 | 11 to 28 | 16 to 33 |  |
| `inventory-move` | 10 | 1.3 | 7.1 | 5.0 | 5.5 | 4.9 | 6.4 | 3.9 to 5.6 | 9.1 to 14 |  |
| `inventory-move` | 100,000 | 1.3 | 8.6 | 6.9 | 7.6 | 6.8 | 6.4 | 5.1 to 6.8 | 9.3 to 12 |  |
| `exchange-legs` | 1 | 1.3 | 9.0 | 4.9 | 6.2 | 6.7 | 7.9 | 3.9 to 7.2 | 6.1 to 9.9 | 4.6 to 5.7 |
| `exchange-legs` | 100 | 2.4 | 10 | 8.2 | 9.7 | 11 | 10.0 | 3.3 to 4.4 | 5.2 to 7.8 | 4.2 to 6.5 |
| `exchange-race` | 2 | 1.7 | 18 | 13 | 14 | 14 | 19 | 7.6 to 11 | 12 to 20 | 5.0 to 6.7 |
| `exchange-race` | 200 | 10 | 53 | 48 | 32 | 30 | 77 | 2.9 to 7.5 | 4.9 to 14 | 5.8 to 9.8 |
| `transaction` | 1 | 1.2 | 5.2 | 2.9 | 3.2 | 2.9 | 3.9 | 2.3 to 4.2 | 3.0 to 8.3 | 4.7 to 5.6 |
| `transaction` | 100 | 2.4 | 12 | 7.9 | 9.2 | 11 | 7.1 | 2.9 to 4.9 | 5.0 to 7.6 | 5.7 to 7.5 |
| `keyed-transaction` | 1 | 1.2 | 4.6 | 3.1 | 3.5 | 3.5 | 4.6 | 2.5 to 3.7 | 4.4 to 6.2 | 4.7 to 6.1 |
| `keyed-transaction` | 100 | 2.4 | 13 | 11 | 12 | 11 | 13 | 4.5 to 5.5 | 5.0 to 6.4 | 5.3 to 5.9 |
| `create-destroy` | 1 | 1.5 | 15 | 12 | 12 | 11 | 12 | 7.3 to 9.9 | 9.5 to 12 | 4.7 to 5.7 |
| `create-destroy` | 100 | 4.5 | 22 | 21 | 20 | 20 | 23 | 4.4 to 5.2 | 7.7 to 9.4 | 8.4 to 8.6 |
| `events` | 2 | 1.1 | 5.0 | 3.1 | – | – | – | 2.8 to 4.5 | 4.5 to 6.5 | 6.0 to 8.6 |
| `events` | 2,000 | 21 | 51 | 22 | – | – | – | 1.1 to 2.4 | 1.4 to 2.3 | 2.5 to 3.2 |
| `event-burst` | 1 | 1.1 | – | 2.8 | 3.4 | 3.4 | 3.9 | 2.6 to 3.6 | 4.3 to 6.2 | 3.1 to 5.3 |
| `event-burst` | 5,000 | 3.5 | – | 21 | 43 | 23 | 1327 | 6.0 to 382 | 6.6 to 92 | 9.6 to 37 |
| `view-query` | 10 | 0.11 | 2.4 | 1.0 | 1.2 | 1.2 | 2.4 | 8.9 to 21 | 14 to 29 | 5.8 to 17 |
| `view-query` | 10,000 | 3.4 | 18 | 15 | 25 | 20 | 231 | 4.3 to 68 | 4.5 to 79 | 5.3 to 61 |
| `watch-start` | 10 | 0.11 | – | 2.0 | 2.6 | 1.4 | 2.3 | 13 to 22 | 29 to 43 | 13 to 29 |
| `watch-start` | 10,000 | 3.4 | – | 24 | 31 | 22 | 142 | 6.4 to 42 | 5.8 to 50 | 6.3 to 43 |
| `watch-update` | 10 | 1.1 | – | 4.8 | 4.9 | 4.5 | 5.4 | 4.2 to 5.1 | 5.9 to 7.0 | 5.1 to 6.5 |
| `watch-update` | 10,000 | 1.1 | – | 8.9 | 9.7 | 15 | 10.0 | 8.3 to 14 | 6.1 to 15 | 7.4 to 14 |
| `watch-computed` | 10 | 1.1 | – | 8.0 | 7.2 | 4.5 | 5.2 | 4.2 to 7.4 | 6.5 to 7.8 | 7.0 to 8.7 |
| `watch-computed` | 10,000 | 2.1 | – | 63 | 44 | 55 | 58 | 21 to 31 | 15 to 36 | 26 to 30 |
| `watchers` | 2 | 1.1 | – | 5.7 | – | – | – | 5.2 | 6.8 | 6.0 |
| `watchers` | 2,000 | 21 | – | 99 | – | – | – | 4.7 | 1.2 | 1.9 |
| `signal` | 100 | 0.11 | – | 1.9 | 2.0 | 1.9 | 2.9 | 17 to 26 | 16 to 26 | 17 to 23 |
| `signal` | 60,000 | 0.47 | – | 2.8 | 5.9 | 4.8 | 4.3 | 6.0 to 12 | 6.2 to 14 | 8.4 to 14 |
| `spatial-start` | 10 | 0.13 | – | – | 3.9 | 3.9 | 3.9 | 30 | 22 to 36 | 27 to 30 |
| `spatial-start` | 5,000 | 1.3 | – | – | 45 | 53 | 229 | 35 to 176 | 33 to 220 | 26 to 95 |
| `spatial-move` | 10 | 10 | – | – | 9.9 | 9.3 | 9.5 | 0.92 to 0.98 | 0.92 to 0.97 | 0.90 to 0.99 |
| `spatial-move` | 5,000 | 10 | – | – | 20 | 22 | 31 | 2.0 to 3.1 | 2.0 to 2.8 | 1.9 to 2.2 |
| `find` | 1 | 0.11 | 4.4 | 1.9 | 2.5 | 1.9 | 3.7 | 17 to 40 | 24 to 37 | 44 to 57 |
| `find` | 1,000 | 0.38 | 6.8 | 3.5 | 4.0 | 3.6 | 28 | 9.1 to 72 | 10 to 63 | 23 to 88 |
| `script-find` | 1 | 0.15 | 7.2 | 4.1 | 4.4 | 4.1 | 7.4 | 27 to 49 | 26 to 36 | 37 to 49 |
| `script-find` | 1,000 | 0.69 | 11 | 7.6 | 8.9 | 7.0 | 33 | 10 to 48 | 9.7 to 49 | 13 to 47 |
| `send-to-type` | 10 | 1.4 | 48 | 35 | 28 | 23 | 24 | 17 to 34 | 17 to 21 | 5.7 to 13 |
| `send-to-type` | 20,000 | 181 | 868 | 504 | 438 | 455 | 371 | 2.0 to 4.8 | 3.4 to 7.0 | 5.1 to 19 |
| `ledger-search` | 100 | 0.26 | 19 | – | – | – | – | 73 | 140 | 191 |
| `ledger-search` | 200,000 | 300 | 1237 | – | – | – | – | 4.1 | 5.6 | 7.0 |

## The worst ratios

| Row | Cause | Change | Its own gain |
|---|---|---|---|
| 5,000 events in C#: 382 | Mono's `ClientWebSocket` reads 125 bytes at a time, each through its thread pool (seen with `strace`). It ignores `SetBuffer`. Removing our own task switches gained nothing | The gateway joins small messages into arrays for clients that ask. A handshake of our own over a buffered stream would have lost .NET's proxies | 1,327 to 315 ms. Java: 43 to 25 |
| The same, and a first spatial value in C#: 220 | Two tasks per listener; a patch that was built and then cloned | One task per burst; the value is built directly | 315 to 121 ms, and 293 to 126 ms, in the run on 3 shards |
| Large results in C#: 54 to 72 | Our search for surrogates, substrings and exact parsing of fractions; and Json.NET's tokens | Character scans, and an exact division for short fractions | Reading the tokens of 1 MB: 120 to 45 ms, where Json.NET alone takes 36. **No gain from end to end,** because building its tokens takes 120 to 170 ms more |
| Views of 10,000 members | [The round's cost and its pause](../../decisions/gateway/view-cost.md) | | The table hides most of it: a row's few changes fit the pacer's burst |
| HTTP: 2 ms more than WebSocket | The benchmark's asynchronous client | A blocking one | Mostly gone |
| Fractions and escaped text | The JDK's slow parser, twice; a charset decoder per piece of text | Jackson's fast parser; one decoding | Not visible in these runs |

## What stands in the way

- **Small reads take 1 to 2 ms, against a limit of 0.11.** The limit counts a traversal at half a TCP handshake on loopback, in which no thread wakes. A query passes six traversals and a quorum's confirmation, each with a wake-up, in code that a lone client leaves cold. The parts were not timed separately.
- **A query that crosses shards twice: 39 to 48.** It starts again as a logged handler, and then pays a commit per hop.
- **Large values in C#: up to 95.** Json.NET builds about 4 to 6 MB of tokens a second on Mono, and they are the library's result type.
- **A find on 3 shards takes 5 to 7 ms,** of which the limit counts no request between leaders. It was not profiled.
- **Chains vary by a factor of 8 or more between runs.** Depth 32 took 3 ms in one row and 25 to 77 ms in the others. The first is presumably a chain that the planner had moved to one executor; we did not check.
- **A search of 100 ledger entries** reads and parses the feed's newest 256 KiB, whatever their times. **A small import** has a fixed cost of 110 to 200 ms.

## One hot object, and the counters' CPU

The [peers' harness](../../../benchmark/peers/README.md) ran cd68285d and dfaa0071 **at the same time** on the same 8 cores, twice, with 2,048 callers and Zipf keys. All counters matched.

| | cd68285d | dfaa0071 |
|---|---|---|
| CPU per call in µs, three windows of each run | 109, 104, 111; 115, 112, 105 | 113, 106, 106; 117, 105, 109 |
| 1,000 calls/s | 26.7, 27.4, 26.7; 21.7, 24.1, 25.7 | 26.6, 27.6, 28.3; 21.6, 24.9, 25.8 |

**The suspected loss of 7% does not show.** The later build does use 24% more CPU per call in its first 55 s, which a shorter warm-up would measure. We did not find out why.

| One object, on that loaded machine | 1 caller | 64 | 128 | 256 | 1,024 |
|---|---|---|---|---|---|
| Calls/s | 379 | 12,500, 13,800 | 27,000 | 29,000 | 57,000 |
| p50, ms | 2.5 | 4.8, 4.3 | 4.6 | 8.1 | 17 |

**60,000 calls a second with 64 callers is missed, and nothing was changed for it.** The rate is the callers divided by the latency, so it needs 1.07 ms. One sync and eight traversals take 1.0 to 1.1 ms here
before any thread wakes, and a call that arrives during a sync waits for part of a second one. The executor is not the limit, since more callers raise the rate.
