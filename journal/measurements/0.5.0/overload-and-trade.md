# Overload, a shard's outage and the trade workload

Unless stated, runs used 8 of the 32 cores of an AMD EPYC VM while builds and tests kept the others busy, and some shared those 8 with builds of a lower priority. Each figure is one run.
"Before" is cd68285d, and "after" has the [new flow control](../../decisions/execution/flow-control.md), with the other changes up to fdd374d0.

## Three and ten times the capacity

`leasehold bench overload --workers 2 --gateways 1 --duration 12`, with 2,000 players that resend each second for 3 s. Goodput counts the answers within 3 s, as a share of the peak. No lease expired.

| Saturated | Load | Goodput before | After | Normal latency after the overload, s: before | After |
|---|---|---|---|---|---|
| Executors | 3 times | 97% | 104% | 5.5 | 6.5 |
| | 10 times | 71% | 99% | 5.0 | 3.5 |
| One hub | 3 times | 54% | 59% | 5.5 | 4.5 |
| | 10 times | 45% | 61% | 6.0 | 4.0 |
| Messages, 200 calls per command | 3 times | 67% | 142% | 4.0 | 2.5 |
| | 10 times | 1%, and 33 commands failed with `script_error` | 87% | Not in 8 s | 2.5 |

- **The targets of 80% and 3 s are met only for messages.** Executors miss the time, and the hub missed both in this run. Resends continue for 2 s after an overload, and the commands that they displace back off for up to 2 s.
- **The hub** was idle while the roots of its calls were stopped. With shorter stops, a later run gave 89% and 93%, of a peak of only 303 a second on busier cores. Latency was normal 3.5 s after ten times the load. After three times it was
  37 ms at 4 s, but rose to 268 ms at 7 s for an unknown reason, which counts as no recovery.
- A goodput above 100% shows that the peak was measured too low: the probes of `messages` rose from 389 to 728 a second while its code was still being compiled. Its multiples of the capacity are therefore too high as well.
- Another pair of runs, at a load average of 180 and with a nearly full disk, gave 73, 63, 77 and 78% for the first four rows after, and 79, 141, 85 and 65% before.

### With retries behind new calls

The same command. "Before" is 9d1df9cc, and "after" [gives retries only spare capacity](../../decisions/execution/flow-control.md#retries-use-spare-capacity). The machine's load average was 75 to 190. Every run is listed, and no lease expired.

| Saturated | Load | Normal after, s: before | After | Goodput, %: before | After |
|---|---|---|---|---|---|
| Executors | 3 times | 3.5 | 2.5, 2.5, 2.5 | 98 | 101, 82, 96 |
| | 10 times | | 2.5, 2.0 | | 91, 72 |
| One hub | 3 times | 3.5 | 2.0, 3.0 | 81 | 78, 81 |
| | 10 times | 5.0 | 2.5, 2.5, 2.5 | 96 | 76, 91, 82 |
| Messages | 3 times | | 2.0 | | 82 |
| | 10 times, early in its cluster's life | 2.0, 2.5 | 0.5, 0.5, 0.5 | 70, 62 | 42, 42, 62 |
| | The same, repeated at once | 3.0 | 1.5 | 124 | 107 |

- **Latency was normal within 3 s in all 15 overloads.** Clients resend for 2 s of those. Normal is twice the p99 before the overload, so a noisy start makes it easier: the 0.5 s of `messages` are 2.5 s if normal is 60 ms.
- **Goodput was under 80% in 6 of the 15,** and in 2 of 6 before. The generator and the gateway share these cores, and at ten times the load handle 30,000 refusals a second on them. The pairs that ran directly after each other
  differ by -2, -5, -28, 0 and -17 points, so a loss is not excluded.
- **`messages` loses its first 4 s** on both versions: its goodput by second was 7, 11, 45, 4, 318, 431, 680, and before 5, 3, 12, 0, 494, 480, 165. Over 3 s of work are admitted until the first report takes effect, and those commands end together. The simulator reproduces that, and [two attempts](../../../experiments/surge/README.md) did not fix it. The repetition lost 1 s, and 3 s before.
- At three times the hub's capacity a player sends a command every 2.5 s. Gateways take it for a sequential caller, and allow a queue of 1.5 s.

## One shard down for a minute

Two shards on six store nodes. The healthy one has 6,000 ticking objects, half of whose sends go to the other, and four streams of 200 commands a second.

| From 1 to 60 s into the outage | Result |
|---|---|
| Ticks | 2,999 of 3,000 a second |
| Commands that send to either shard; that send nothing | p50 4 ms; p99 84 and 86 ms |
| Commands that await a healthy object, with the same method as 200 a second that await the other shard | p50 5 ms, p99 97 ms, none refused |

## Trade

**Scale 1 is not held on 32 cores, and scale 0.6 is, at a p99 of 224 ms.** The target is 150 ms at scale 1.

`bench --workload trade --scale S --stored-objects 1 --warm-up 51 --duration 10`, alternately, on 32 otherwise idle vCPUs of an AMD EPYC, with method profiles. Each row is one run.
1e6280a6 has the priority of new calls, and activates objects in batches.

| Scale | Commit | Commands, p50 / p99 in ms | Cores: workers + stores + generators | Steal | Held |
|---|---|---|---|---|---|
| 1 | 9d1df9cc | It had not begun its load after 190 s, when it was ended | | | |
| 1 | 1e6280a6 | 1,794 / 13,042 and rising, 19 s into the full rate, when it was ended | 20 to 24 for the nodes | 0 | No |
| 0.6 | 9d1df9cc | 59 / 721 | 11.3 + 9.3 + 2.9 | 0.62 | No. No final check |
| 0.6 | 1e6280a6 | 28 / 224 | 11.5 + 9.2 + 2.9 | 0.07 | Yes; no violation |

The two runs at scale 0.6 used the same CPU time, and the first lost more to its host, so their latencies show no gain.

### Where the time goes at scale 0.6

That is 472,000 turns, 24,000 commands, 6,000 exchanges and 18,000 activations a second. 7.8 cores were idle, and the three replicas wrote 289 MB/s to one disk.

| Command or stage, ms | p50, or a stage's mean | p99 |
|---|---|---|
| `write` | 16 | 189 |
| `gather` | 25 | 243 |
| `trade` | 46 | 293 |
| `chain`, 16 to 32 hops | 109 | 276 |
| `message_queue` | 1.1 | 9.0 |
| `frame_period` | 1.4 | 2.9 |
| `sequencer_queue` | 0.6 | 5.3 |
| `commit` | 8.8 | 161 |
| `log_sync` | 0.9 | 6.4 |

| Threads | Cores |
|---|---|
| Executors | 7.8, the busiest 0.73 |
| Gateways | 2.8 |
| The leader's sockets; its sequencer; its blocking tasks; its readers | 2.0; 0.75; 0.76; 0.41 |
| Both followers' parsing, with their reads of headers; readers; sequencers | 1.3; 1.1; 0.55 |

What stands in the way:

1. **CPU time.** A turn costs 44 µs on all nodes, so scale 1 needs 34 cores, and 5 for the generators (extrapolated). The profile is flat: no method has over 5% of the executors' time, and all exchange steps have about 12%.
2. **One sequencer,** which is three quarters busy at scale 0.6. A second shard makes half of the hops wait for a commit, and a chain has up to 32.
3. **The tail of commits.** Even a `write` has a p99 of 189 ms. The syncs were short; the cause was not found.

**Moving an item without activating it was not built.** All reader threads together used 1.5 cores, and reads of headers are about a third of the followers' parsing. With the items' turns that is at most
an eighth of the nodes' time, where a third must go. It also needs a new kind of log command.

### Activations in batches

Each item went to the emptiest executor, and so had its own `Acquire` command, grant and request for logs. Now a read of headers waits for the one in progress unless it has 16, and its objects go to one executor, up to a 256th of
what that has. In `ActivationBatchTest`, 600 objects take 80 commands instead of 174. In the pair above, the followers used 4.6 cores instead of 4.9, and the leader 4.6 instead of 4.4: **no gain in total was shown.**
We had guessed that the requests cost more than the reads. But the leader's readers take 23 µs per header on both versions.

### On 8 cores

These are of cd68285d and fdd374d0.

| Scale | Version | Commands, p50 / p99 in ms | Refusals in 20 s | Held |
|---|---|---|---|---|
| 0.16 | Before | 188 / 893 | 0 | Yes |
| 0.16 | Before, again | 2,048 / 11,600 | Not recorded | Cut off at the time limit |
| 0.16 | A single late input was a report | 782 / 14,811 | 191,600 | No |
| 0.16 | After, without the backoff of pings | 159 / 1,966, and still falling | 13,142 | No |
| 0.2 | After | 946 / 8,356 | 578 | No |

The two runs before differ more than the versions do. The nodes need about 6 cores at either scale and the generator 1, so other work decides the outcome.

### What an exchange costs

Counted from the protocol, for a trade of three inactive items with a partner and, on average, 1.5 other holders: 16 messages and 17 turns in four sequential hops. Each item adds a header read on three replicas, an acquisition,
a log read and a record for its release. At scale 1 that is 170,000 of about 850,000 turns a second, and 30,000 activations. In the simulator, one with a single other holder took 15 turns, 3 activations and 3,590 bytes of log entries before compression. It waits for two commits: the items' acquisition, and its end.

| Part, from a profile at scale 0.2 | Share |
|---|---|
| Exchange steps, plans and commits | About 10% of the executors' time |
| Loading and binding the items | Under 3% of it |
| RocksDB reads of headers and logs | About 15% of the stores' time |

We had guessed that the items' activations were the main cost, and considered letting the store append a move to an inactive item's log. They are under a tenth of all CPU time, and the header reads would remain, so that was not built.
An item that only records a rare move is now released after 0.5 s instead of 30 s, which at scale 1 keeps about 15,000 of them active instead of 900,000 (computed). No gain in CPU time or resident memory was measurable.
