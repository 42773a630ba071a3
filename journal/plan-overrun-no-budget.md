# An endless plan used up no overrun budget

**Found by** a model testing exchanges.

**Symptom.** Each of six calls whose plan looped for ever ran until the CPU limit. With the loop in the method, the third failed at once.

**Cause.** The result of a plan or `commit` did not say that a limit had stopped it.

**Fix.** It does, and the executor charges the handler's function, as for any other step.

**Cost.** None.

**Test.** `OverrunTest.chargesExchangeCallbackToItsMethod`.
