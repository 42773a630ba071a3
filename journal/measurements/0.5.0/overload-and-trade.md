# Overload, a shard's outage and the trade workload

All runs used 8 of the 32 cores of an AMD EPYC VM while builds and tests kept the others busy, and some shared those 8 with builds of a lower priority. Each figure is one run.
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

## One shard down for a minute

Two shards on six store nodes. The healthy one has 6,000 ticking objects, half of whose sends go to the other, and four streams of 200 commands a second.

| From 1 to 60 s into the outage | Result |
|---|---|
| Ticks | 2,999 of 3,000 a second |
| Commands that send to either shard; that send nothing | p50 4 ms; p99 84 and 86 ms |
| Commands that await a healthy object, with the same method as 200 a second that await the other shard | p50 5 ms, p99 97 ms, none refused |

## Trade

**Scale 1 was not run, and scale 0.2 is not held on 8 cores,** so the target of a p99 of 150 ms is missed.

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
a log read and a record for its release. At scale 1 that is 170,000 of about 850,000 turns a second, and 30,000 activations. Its bytes were not measured apart; all nodes together wrote 73 MB/s at scale 0.2.

| Part, from a profile at scale 0.2 | Share |
|---|---|
| Exchange steps, plans and commits | About 10% of the executors' time |
| Loading and binding the items | Under 3% of it |
| RocksDB reads of headers and logs | About 15% of the stores' time |

We had guessed that the items' activations were the main cost, and considered letting the store append a move to an inactive item's log. They are under a tenth of all CPU time, and the header reads would remain, so that was not built.
An item that only records a rare move is now released after 0.5 s instead of 30 s, which at scale 1 keeps about 15,000 of them active instead of 900,000 (computed). No gain in CPU time or resident memory was measurable.

What stands in the way is the cost of an ordinary turn: at 37 to 47 µs for all nodes, 850,000 a second need the whole of 32 cores. A tenth of the commands also have 16 to 32 hops, so the target needs a hop of under 5 ms at that load.
