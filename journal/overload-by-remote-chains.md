# Chains from another executor failed an object's other calls

**Found by** a model reading `AdmissionControl`. Another reproduced it in the simulator.

**Symptom.** Objects on one worker called 20 objects of another at twice its capacity, with turns of 40 ms. Direct calls of those 20 objects, which need 8% of the time, waited
behind the messages. In 40 s, 61 of 80 timed out unexecuted or were rejected.

**Cause.** Messages are never rejected. The store stops their roots by the length of an object's queue, which slow turns on many objects reach only after minutes of work.

**Fix.** `LateChains` applies the rules for clients' late calls to the messages of commands. Under overload it stops the roots of late messages until the backlog has drained,
unless their function has a small share of the time, or such chains use less than half of the executor's. Their time also counts when a direct call's share is judged.
Stopping the method for the whole type would have rejected its calls on healthy executors too.

| Load, for 40 s | Failed direct calls of 80, before | After |
|---|---|---|
| Twice the capacity, 20 roots | 61 | 0 |
| Twice, 200 roots | 14 | 0 |
| Four times, 20 roots | 54 | 8 |

**Open.** A burst may queue for 5 s before anything is stopped. At four to eight times the capacity that can be more work than a call's timeout, and inputs run in arrival order.
By reading, a root that calls only once is stopped too late.

**Cost.** Such commands get `overloaded` for up to 0.75 s after the backlog has drained, also if they would call another executor next.

**Tests.** `TimeShareTest.overloadByChainsOfAnotherExecutorFailsNoOtherMethod`. An eightfold case is expected to fail.
The first test was corrected: 7 of its 20 objects had moved to the second worker, and it charged their turns to the first, outside any turn.
