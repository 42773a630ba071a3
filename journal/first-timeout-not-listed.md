# A timed-out first call of a method was not listed by `trace`

Found by a model running the tests under load. `OperatorClusterTest.tracesCallAcrossWorkerKillAndHotSwap` failed when every
attempt of its call timed out.

**Cause.** To keep invented names out of memory, a gateway counted a method only after a worker had answered a call of it. A
method whose calls all timed out at that gateway thread was neither listed nor counted by `top`.

**Fix.** A timeout also proves that the method exists, because the gateway forwards only calls that the release defines.

**Cost.** None. The cluster test is unchanged.

**Test.** `CallListingTest`.
