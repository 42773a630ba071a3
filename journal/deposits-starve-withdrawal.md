# Overlapping deposits starved a withdrawal

**Found by** a model testing exchanges under load.

**Symptom.** A bank had `canGive` and `onReceived`. While 20 objects kept depositing, a withdrawal waited for 22 s, until they stopped.

**Cause.** The withdrawal's hook needs a moment without other reservations. Deposits ask no hook, so each overtook the waiting withdrawal.

**Fix.** A leg that needs no exclusive reservation yields to an older request that waits for one, as a pin yields to a waiting move.

**Cost.** Each such exchange needs another attempt.

**Test.** `ExchangeAgentTest.legWithoutHookDoesNotOvertakeOlderWaiterWithHook`.
