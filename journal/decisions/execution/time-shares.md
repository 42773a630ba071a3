# A weighted share between commands and ticks

Version: 0.3.0.

## Problem

An executor had one queue for all messages, so each hop of a command waited behind the messages of ticks. Ticks that were 1 s late got half of the time, but
cause about twice their own cost in messages, so that queue then grew without a limit. [Tick credit](tick-credit.md) does not help when the leader has room.

## Options

| Option | Result |
|---|---|
| Let the executor's queueing delay shrink its tick credit | Not built. The messages that delay a cold or hot executor come from the ticks of others |
| Five queues with one weight each | Not built. With weights that finish begun work first, a runaway chain of one command would leave ticks a twenty-fifth |
| A lowest class for ticks that catch up | Not built. It decides which objects are late, and changes nothing for commands |
| **Nested shares: loading 1:1 against the rest, clients 3:1 against ticks, and on each side messages 6:1 against roots** | Chosen. One class, `WeightedShare`, replaces a ratio of visits, two time credits and the rule for late ticks |

A request names its chain's root, but a response does not. It counts as a client's if a command's chain has run on its object since that object last had no open work.
In `TimeShareTest`, with 1,000 objects that have a backlog of tick messages, a command of nine turns takes under 200 ms; without the rule for responses it times out.

A frame waits for one slice after a delivery, and after that only for clients' work.

The cost is tick lateness: commands can now take three quarters of an executor for as long as they arrive.

## Results

Scale 1 with 515,000 objects on 32 vCPUs, in alternating runs with a warm-up of only 36 s. "After" also has [one renewal per worker](renewals-and-pings.md) and the
[changes to the period](../store/clocked-connection.md#a-multiple-that-follows-the-fleet), so the gain of each is not separated. Both builds sampled their waits. The host
withheld 82 and 61 s of CPU from the first two runs before, and at most 6 s from the others. No run had a violation.

| | Before | After |
|---|---|---|
| Commands, p50 / p99 in ms | 4,915 / 28,705; 54 / 281; 754 / 12,452 | 44 / 174; 70 / 245; 39 / 127 |
| Tick lateness at p99, upper bound | 10 s; 150 ms; 3 s | 10 s; 10 s; 150 ms |
| Load held | The second run | The third run |
| A worker is killed: recovery in s | 17.0; 3.9; 8.0 | 1.6; 2.6; 1.7 |
| Then the p99 of unaffected commands, in ms | 15,401; 1,368; 4,194 | 782; 1,065; 631 |

The backlog of the cold start has moved from commands to ticks, which were still catching up at 172,000 and 176,000 a second in the first two runs after. The target of 50 ms for
unaffected commands is missed by far, and we did not find where that time goes.

One run offered bursts to two workers with one executor each, at scale 0.1: 39,784 of 39,903 commands a second were useful, and then 53,999 of 55,428, which was the generator's limit.
Ticks kept their rate, and latency was normal 0.5 s later. That is not three times the capacity, so the target for overload remains untested.

### The waits of a hop

These are from the third run after. The sampled interval began late by mistake and includes the kill, so only its medians describe the steady state.

| Wait, in ms | Median | Mean |
|---|---|---|
| For the leader's next frame, at a period of 2.1 ms | 1.4 | 1.7 |
| Round trip, with the socket threads of both ends | 0.5 | 1.1 |
| For the executor's thread to take the frame | 0.3 | 1.0 |
| In the queue of clients' messages | 0.6 | 2.8 |
| For the worker's next frame | 0.8 | 1.7 |
| For the sequencer, and then for routing | 0.3 + 0.1 | 2.1 + 0.4 |
| **One hop** | **4.0** | **10.8** |
| Once per command: the gateway's frame, the commit, and the gateway's thread | 1.3 + 4.2 + 0.9 | 1.8 + 6.5 + 1.3 |

The period is at its floor on 20 workers, and causes about half of the sum of the medians. The rest is a long tail at every stage: executors waited 5.2 s for a CPU per 8.8 s that they ran, gateways 4.0 per 2.8, and
`store-link` threads 3.0 per 1.3. A period below 2 ms was not tried.

## Not built

Credit for commands. A gateway still infers overload from [its calls' latency](../gateway/gateway-admission.md), and an executor still rejects calls that have waited too long.
