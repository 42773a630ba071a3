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
