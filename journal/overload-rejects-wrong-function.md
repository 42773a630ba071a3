# An overload by nested calls rejected an unrelated method

**Found by** a model testing the fix for [starvation under overload](starvation-under-overload.md).

**Symptom.** A cheap method called an expensive one of another object, at twice the executor's capacity. A method that used 8% of the time was rejected.

**Cause.** `AdmissionControl` compared only the time of the called functions' own turns.

**Fix.** From its first late call on, a function is also charged with the turns that descend from it on the same executor.

**Limit.** Chains that begin on other executors are [stopped separately](overload-by-remote-chains.md).

**Cost.** One map lookup per nested turn while calls are late.

**Test.** `TimeShareTest.overloadByNestedCallsRejectsTheMethodThatMakesThem`.
