# Slow hooks over many legs stalled an executor

**Found by** a model reading the exchange code, and reproduced by another in the simulator.

**Symptom.** A slow `canReceive` ran for each of 10,000 legs without a break, while the executor's other objects waited.

**Cause.** The CPU limit applied to each run of a hook, and one turn runs them for all legs.

**Fix.** The runs for one request share four times the CPU limit, with the usual allowance for warm-up. Passing that refuses the exchange and counts
as four overruns of its player, or else as one of the object. Spreading the runs over turns would need a lock, because each leg sees the provisional effects of the earlier ones.

**Cost.** An exchange whose hooks need over 4 s on one object is refused. From its second hook on, a request reads the thread's CPU time.

**Test.** `SlowHooksTest`. Without the limit it fails by its assertion, because the exchange succeeds.
