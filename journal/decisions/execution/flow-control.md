# Flow control on measured queueing delay

Version: 0.5.0.

## Problem

On separate machines [every failed run was a collapse](../../measurements/0.5.0/shard-capacity.md): one leader slowed down for some seconds, and the p99 stayed at 8 to 10 s.
`SlowLeaderTest` reproduces it. Chains of five calls take 0.4 s on three shards, and one shard's commits take up to 450 ms longer for 6 s. No processor is busy and nothing
queues. The gateway still refused 2,984 attempts, and 3 to 5 s after the fault commands took up to 9.2 s.

The [gateway's window](../gateway/gateway-admission.md) was the reply rate times 200 ms, and it shrank while calls were slower than that. With a latency of 400 ms that no queue
causes, each round halves the rate. The refused calls come back, so the limit never ends.

On real nodes, `bench --workload mesh --scale 0.1 --shards 3 --faults store-slow` did not collapse on the old version: its chains took 240 ms, and the leader had moved after 3 s.

## What there was

| Resource | Controls | Now |
|---|---|---|
| Any, seen from a gateway | A detector on end-to-end latency; a window with a base delay, a plateau rule and the loop's delay; a second window for sole calls | The window follows reports. The plateau rule and the loop's delay are deleted. The base is learned only while no queue is reported |
| Leader | Frame period; permits at 100 ms; entry pacing; tick credit at 20 ms, with its probe of slow commits and its restart after a failover; nothing for range scans | Kept. One `QueueLevel` also drives range scans, bulk jobs and the reports |
| Executor | Time shares; a detector and cost table for calls; another detector and cost table for chains | One detector and one table (`LateFunctions`). New: reports, and `CatchUpPacer` |
| A congested object or outbox | `Backpressure`, `OutboxBacklogs`, the limit on stored messages | Unchanged |
| Memory | Grant credit; uncommitted records; delivery, channel and send windows; input, output and call budgets | Unchanged. They count bytes and adapt to nothing |
| Gateway thread | Clients' backoff; a ping every 300 ms while a call waits | Pings back off: at most 7 in 9 s, from 30 |

So the controls now share their signals, but there are hardly fewer. `TickCredit` still has `CommitDelayProbe`, and `LateChains` overlaps with `Backpressure`.

## Options for the gateway

Only the last was built.

| Option | Why not |
|---|---|
| A higher latency target | Overload then settles at that target, and the same collapse begins above it |
| No limit at the gateway | Executors can refuse only commands. With 40,000 callers of one hub, each passes several chains before its root is stopped |
| Throttling by the fraction of refusals | It cannot collapse, but nothing refuses the messages of a chain |
| The leader's congestion bit as the signal | Ticks that catch up keep it flapping, so commands would yield to ticks |
| Holding calls instead of refusing them | It saves the retries, but adds pings, and a FIFO queue serves every call at its maximum age |
| **The window shrinks only while a leader or executor reports a queue of that function** | Chosen. Once the queue is gone it grows, so it cannot leave the resource idle. Without a report, the limit is 5 s of calls |

## Each change

Single runs. `bench overload --workers 2 --gateways 1 --duration 12` ran on 8 cores beside other work.

| Change | Before | After |
|---|---|---|
| Reports gate the window: refusals, and the slowest command after the fault, in `SlowLeaderTest` | 2,984; 9.2 s | 0; 0.58 s |
| A surge is detected by its arrivals: goodput of `messages` at ten times the capacity | 13% | 98% and 127% of a peak that was measured too early |
| An arriving message is judged by the backlog ahead of it: `TimeShareTest` at twenty times | Other methods time out | None fails |
| A report needs a standing delay: refusals in `SlowLeaderTest` with an executor that pauses | 783 | 0 |
| A root's stop ends with the backlog: a hub's busy time in `TimeShareTest` | 90% | 99% |
| Only callers that never overlap their calls get 1.5 s; executors queue 2 s, not 5 | Not measured apart | |
| Late ticks yield to waiting commands: their speed meanwhile, in `BacklogPacingTest` | 2 | At most 1.3. No gain was shown on real nodes |

[The measurements on real nodes](../../measurements/0.5.0/overload-and-trade.md) compare the whole.

## Retries use spare capacity

Latency was normal only 3.5 to 6.5 s after an overload. Its clients resend for 2 s more, and the window treated those resends like new calls. So new calls were refused, and came back for up to 2 s
after that. At half load, each second of displaced calls takes another second to drain.

| Option | Result |
|---|---|
| A shorter target delay | Not built. It shortens the last queue, and displaces as many calls |
| Priority by the timestamp in the call ID | Not built. A client with a slow clock would starve, and other IDs have none |
| **`RefusedCalls` remembers each refusal for 3 s, and its retries get a window of 0.1 s** | Normal after 0.5 to 3 s in [all 15 overloads](../../measurements/0.5.0/overload-and-trade.md#with-retries-behind-new-calls). In `AdmissionLimitTest`, the slowest call after 3 s took 564 ms, and now under 60 |

A call is forgotten after 3 s, so that it competes with new ones once more and cannot starve. Sequential callers are exempt. A query's retry has a new identity, and counts as a new call.

## No control subsumes another

Three seemed redundant. With each one disabled, a test of its behavior failed, so all stay.

| Disabled | Was thought to be covered by | Result |
|---|---|---|
| `LateChains` | `Backpressure`, and the gateways' windows | `TimeShareTest`: a command whose sends overload an executor is never stopped |
| `CommitDelayProbe` | The leader's congestion bit | `TickCreditTest`: where ticks slow the commits, their window stays at 2,000 instead of under 1,000 |
| The window of `SequentialCallers` | The priority of new calls | `AdmissionLimitTest`: 17,049 refusals after a fault, against a limit of 5,000 |

## Wrong guesses

- **"With reports, sequential callers need no larger window."** In the model of 1,000 players whose capacity falls to 15% for 2 s, refusals rose to 10,226 and the mean latency to 3.5 s, against limits of 5,000 and 3 s.
- **"Answers show an overload in time."** Handlers that call 200 objects share the executors, so at ten times the capacity none ended for seconds, and all were admitted.
- **"An input that has waited 100 ms shows a queue."** On contended processors some input always has. In a run of `trade`, gateways then refused 10,000 attempts a second while ticks ran at 1.4 times
  their rate: the old collapse, with a new trigger. A report now needs a mean above 50 ms in three consecutive intervals.
- **"A slow function finds its window by itself."** With handlers that sleep 1 s, replies came in bunches and the goodput was 77%. The minimum window now includes the function's usual latency.

## What remains

- A report and its effect take about 0.3 s (`SurgeTest`). At ten times the capacity, that admits 3 s of work.
- One executor with a standing queue limits a function on all shards, if a quarter of its calls are also 200 ms slower than usual for another reason.
- A queue for the disk, for activations or for a gateway's own thread is not reported. Only the limit of 5 s applies to it.
- A refused call is retried about twelve times in 10 s. Where gateways share their processors with the workers, that prolongs an overload.
- A slow shard's own ticks yield, but not those of other shards that send to it.
