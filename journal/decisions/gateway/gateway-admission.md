# Admission control at the gateway

Version: 0.2.0. Partly superseded by [Flow control on measured queueing delay](../execution/flow-control.md).

Since 0.5.0 the window follows [reported queues](../execution/flow-control.md), not the latency alone.

**Problem.** Offered 40,000 commands/s by open-loop clients that resend after 1 s, 65e9703 answered about 3,200 while the
stores used 16 cores. A gateway forwarded every call and resend, up to 100,000, and the first refusal came from an executor,
after the store had routed the call. A call with a lost attempt was even forwarded again every 50 ms after `OVERLOADED`.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| A fixed rate | Capacity differs a hundredfold between scripts, and between a cold and a warm JVM |
| A permanent concurrency window | Calls that wait for a dead worker, or in `ctx.sleep`, fill it, and healthy objects are refused |
| The age of the oldest call that no later one has overtaken | One idle executor, or one saved reply, hides the queue |
| A rate controlled by delay | The delay is seen one delay late, which is several seconds at ten times the capacity |
| A queue in the gateway | FIFO serves every call at the maximum age; LIFO reorders pipelined calls |
| A window for each function | The function with the shortest chain keeps the queue at its own target, and the others starve |
| A detector for each function, and one window for those that it flags | Chosen |

`FunctionLoad` has the detector and `CongestionWindow` the controller. A resend joins its original in `ShardCalls`. Queries are
not joined: they ignore the call ID, so a client may reuse one, and the earlier read could miss an acknowledged write.

## In a queue model

`AdmissionLimitTest` runs the real forwarder in virtual time, in front of four FIFO executors with 1,000 calls/s in all. Seconds 9
to 18 of the overload, one seed:

| Load | Executors refuse after | Successes/s | Forwarded/s | Mean latency, ms |
|---|---|---|---|---|
| 1.5 times | 5 s | 998 | 984 | 339 |
| 3 times | 5 s | 998 | 1,009 | 457 |
| 10 times | 5 s | 996 | 997 | 241 |
| 3 times | 250 ms | 1,000 | 1,047 | 221 |
| 10 times | 250 ms | 1,000 | 1,047 | 220 |

Detection takes about half a second, which at ten times the capacity admits 4 to 5 s of work. The mean latency of the first 8 s
is therefore 1.9 s. A stall of 2.5 s of one, three or all executors causes no refusal.

The model found three wrong guesses:

- "A window that is too small reaches its minimum, where the base delay can be measured." With a handler that sleeps 1 s, replies
  arrived in bunches, and each bunch raised the window again. Throughput stayed at 157/s. A delay that stays constant while the
  window shrinks now counts as the base delay: 1,000/s.
- The window shrank whenever calls were late, and so refused 74 calls after a burst had ended. It now shrinks only while it refuses.
- After that change it never shrank when executors refused first, and 2,991 calls/s were forwarded. Their refusals now shrink it too.

Controlling the 25th percentile instead of the 10th cost under 1% of the throughput, and lowered the mean latency in two of
three loads (508 to 339, 356 to 457 and 338 to 241 ms), because less accumulates at the busiest executor.

## Callers that wait for each reply

At scale 1 on 32 cores, one worker was killed while the median latency was 400 ms. The commands of the next 10 s got 742,133 refusals
and a median of 4.4 s, while the stores fell from 8.2 to 6.9 cores and the generator rose from 4.0 to 5.9. Silence detection played no
part: no client left a silent gateway, and 506 calls were resent after a closed connection. The auction house's commands were faster
than the rest and no executor was half busy before the fault, which points to the gateways; the report does not name a refusal's source.

A player sends one command at a time, so 40,000 players can queue only 1 s of work. The window aimed at 200 ms, which ticks and chains
exceeded without any queue of commands. It therefore shrank, and refused players waited up to 2 s while capacity was free.

A caller without another unanswered call now gets a window of 1.5 s at the recent reply rate. In the model, 1,000 such players meet 300
to 700 ms of unrelated latency, and the capacity falls for 2 s. Refusals and mean latency over 33 s, one seed:

| Rule for such callers | Capacity falls to 15% of the load | To 30% |
|---|---|---|
| The common window | 9,060; 3,601 ms | 8,680; 2,319 ms |
| A window that follows the latest reply rate | 6,065; 1,714 ms | 4,600; 838 ms |
| A window that starts from the mean rate and shrinks by 1% per interval (chosen) | 3,267; 2,401 ms | 748; 1,077 ms |
| Never refused, which leaves the delay unbounded | 196; 2,206 ms | 0; 1,117 ms |

The model favors refusals: they cost nothing in it, and a call that is queued during the fault keeps its long service time. The price of
the rule is that an overload from ever new callers settles at 1.5 s instead of 0.25 s, with the same throughput. Added latency alone,
the first guess, caused no refusal under the old rule either; the limit begins only when the reply rate falls.

## On real processes

`experiments/overload/resend.mjs`, with one worker, one store node, TLS and C1 only. The generator and unrelated builds shared the
2 vCPU, so these single runs show the absence of a collapse, and not the share of capacity that is kept.

| Capacity before | Load | Successes/s | p99 of each second from the 7th, ms | Inspection | After it, at half load |
|---|---|---|---|---|---|
| 499/s | 3 times, 12 s | 458 (92%) | 546 to 1,103 | 263 ms | |
| 499/s | then 10 times, 14 s | 296 (59%) | 717 to 1,144 | 280 ms | p99 22 ms in the 4th second |
| 170/s | 10 times, 20 s | 159 (93%) | 408 to 762 | 337 ms | p99 10 ms in the 2nd second |

In the last run, the gateway thread used 98 µs per offered call, TLS and system calls included, and the generator 139 µs. In the
second, with three times the calls, the two probably took the missing capacity; that was not measured. The closed-loop warm-ups got
241 and 78 refusals. The executor's rule for calls that wait over 1 s for 5 s would explain them, and the model's closed loop
gets none from the gateway, but their source was not recorded.
