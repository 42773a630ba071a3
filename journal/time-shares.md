# A weighted share between commands and ticks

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

## Not built

Credit for commands. A gateway still infers overload from [its calls' latency](gateway-admission.md), and an executor still rejects calls that have waited too long.
