# Long turns starved other objects and functions

**Found by** a model that ran `chaos --scenario overload` beside other fault runs.

**Symptom.** One object did not answer the liveness check within 60 s. With 12 such runs on 32 cores, seeds 905001 to 905012, two failed,
and the others needed 44 to 74 s for both parts of the check. An expensive call then takes about 200 ms.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| Objects took turns by visits. A visit of short turns ends after 1 ms, but a long turn cannot be interrupted, so a busy trader got 1 ms for every 200 ms of each counter | An object with further inputs stays first in its `RunQueue` until it has run as long as the last round's [mean visit](slow-turn-multiplies-stall.md) |
| An overloaded executor rejected every late call, so a rare, cheap method was refused as often as the one that caused the overload | `AdmissionControl` exempts a function with less than half of an equal share of the time |
| An inspection waited for a round of other objects' calls | An operator's request schedules its object like a message. The order in the mailbox is unchanged |

The last two alone did not help: 3 of 12 runs failed, each on a trader. With all three, the same 12 runs passed, and the check took 8 to 21 s.

**Rejected.** Deferring an object after a long visit, by rounds, would turn one collection pause into many seconds on an executor with
thousands of objects. Letting inspections overtake an object's own calls would reorder what clients have pipelined.

**Cost.** After a long visit or a pause, the objects with a backlog may together run for that long too. Calls of an exempt function wait instead of failing.

**Tests.** Three cases of `TimeShareTest`, each of which failed without its fix.

The longest visit was [later replaced by the mean](slow-turn-multiplies-stall.md). The 12 runs passed again.
