# Chains from another executor fail an object's other calls (open)

**Found by** a model reading `AdmissionControl`. Another reproduced it in the simulator.

**Symptom.** Objects on one worker call 20 objects of another at twice its capacity, with turns of 40 ms. Direct calls of those 20 objects, which need 8% of the time, wait
behind the messages and time out unexecuted. The same calls to another object of that executor all succeed.

**Cause.** Messages are never rejected. The store stops their roots by the length of an object's queue, which slow turns on many objects reach only after minutes of work.

**Options.** None was built. The executor could stop the root of each late message, but with many roots each has sent its message by then.
Stopping the method for the whole type would reject its calls on healthy executors too.

**Test.** `TimeShareTest.overloadByChainsOfAnotherExecutorFailsNoOtherMethod` is expected to fail.
