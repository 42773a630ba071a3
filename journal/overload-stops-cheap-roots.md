# One player's jobs got other players' commands rejected

**Found by** a model testing the fix for [overload by remote chains](overload-by-remote-chains.md).

**Symptom.** One command began 40 jobs that kept sending to themselves. Two other players called the same method, and each sent one message to a busy job.
All their later calls of that method got `overloaded`. In the simulator, the command that began the jobs was also still rejected after 30 s.

**Cause.** `LateChains` judged the cost by function, and released no root while any late message kept arriving.

**Fix.** A root is stopped only if its own time is at least a quarter of the late roots' mean, weighted by time. Each root is released 5 s after its last late message.
A message that is 8 hops or more from its root stops nothing, because rejecting commands does not drain such a job.

**Cost.** A counter for each of up to 4,096 late roots. By reading, an overload that consists only of such deep messages stops no root.

**Test.** `TimeShareTest.overloadByOneCommandDoesNotStopSameMethodOfOtherObjects`.
