# Every feature at three sizes

`bench width` ran once on a 32-core machine, with 3 workers and 3 store nodes: 114 rows in 130 s, and no wrong answer. The
table has the median latency over WebSocket, in ms. The floor of about 2 ms was commit pacing at that commit.

| Feature | Smallest and largest size | Smallest | Largest |
|---|---|---|---|
| Write one map entry | 100 B, 64 MB of state | 3.1 | 3.0 |
| Write one byte | 100 B, 64 MB | 3.2 | 3.2 |
| Replace one field | 10, 100,000 fields | 2.6 | 3.0 |
| Shift and push an array | 10, 100,000 elements | 2.6 | 2.2 |
| List a page of an inventory | 10, 100,000 items | 2.0 | 2.0 |
| Move one item | 10, 100,000 items | 8.7 | 10.0 |
| Race for one item | 2, 200 contenders | 23 | 38 |
| Send | 2, 2,000 receivers | 7.4 | 17 |
| Call chain | Depth 1, 32 | 6.2 | 134 |
| Event | 2, 2,000 subscribers | 1.9 | 31 |
| First call to a stored object | 100 B, 6.4 MB | 4.0 | 25 (110 over HTTP) |
| Return the arguments | 100 B, 1 MB | 2.1 | 157 |

On an active object, no operation's latency grows with state that it does not touch. Activation does, because the whole
state is loaded at once.

The worst gap is the payload, at 150 ns a byte. We profiled it on 2 vCPUs with one worker and one store node, where 1 MB took
42 to 70 ms. The samples were spread over hashing the arguments, writing and parsing JSON, socket calls and copies, with no
single defect, so nothing was changed. Why the larger cluster was slower is not known.

## Payloads and events again

`bin/leasehold bench width --features payload,events --duration 0.7` ran alternately on commits `1320160` and `ea2694c`,
on 32 cores. Cells are the median latencies of three runs, in ms. No run had a violation. Other tenants disturbed the last
two runs of `1320160`.

| Row | First run, above | `1320160` | `ea2694c` |
|---|---|---|---|
| Payload of 100 KB, HTTP | 16 | 7.6, 9.5, 10.2 | 7.1, 7.5, 10.6 |
| Payload of 1 MB, HTTP | 142 | 30.1, 35.8, 37.6 | 28.3, 29.7, 37.1 |
| Payload of 1 MB, WebSocket | 157 | 44.5, 58.1, 58.9 | 38.4, 37.1, 47.6 |
| Event to 200, server-sent | 7.2 | 9.5, 12.5, 9.3 | 5.8, 4.8, 7.6 |
| Event to 2,000, server-sent | 48 | 48.6, 49.2, 38.4 | 16.5, 16.1, 18.8 |
| Event to 2,000, WebSocket | 31 | 26.6, 45.6, 29.8 | 13.0, 13.1, 15.6 |

**Most of the payload gap had already closed,** to 30 to 60 ns a byte. The commits in between were not bisected. One of them
stopped the start-up cache from keeping library methods at the first compiler tier.

**More than half of the event latency was the benchmark's.** One selector thread of the JDK's HTTP client read all 2,000
connections. `ea2694c` uses one client for every three cores. That corrects the measurement; the server is unchanged. It
spends 20 to 27 µs per subscriber, and its largest item in a profile on 2 vCPUs was the one socket write that each needs.

**Writing strings.** `JsonWriter.writeString` was a third of the executor's samples in that profile. Reading it showed a
worse case than the benchmark's ASCII payload: each other character allocated a string and an array. `ea2694c` encodes them
in place, and has the ASCII loop in a method of its own. The method alone, on 2 vCPUs, in three alternating runs:

| 1 MB of output, median of 41 writes, ms | Before | After |
|---|---|---|
| Cyrillic text | 11.2, 11.9, 11.7 | 2.0, 3.5, 3.5 |
| ASCII | 1.6, 1.6, 1.7 | 1.3, 1.9, 2.0 |

The guess that the ASCII loop would gain too was wrong, and the payload rows of the two commits overlap.
