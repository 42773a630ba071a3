# Tests for scripts

Version: 0.2.0.

**Problem.** Authors could test only against `dev`, in real time. A mock of `ctx` in Node.js would start faster, but would
have to repeat rollback, exchanges and replay, so `createTestWorld` runs the simulator in a child JVM.

- **Lockstep.** If each request ran to its end, tests could not race two calls or look at a sleeping handler. If the JVM
  ran freely, results would depend on speed. A step therefore ends as soon as one request has ended.
- **Limits.** The simulator's engine has no watchdog, so an infinite loop would hang a test. `createShared` has one.
- **Long waits.** Simulating an hour took 1.3 s with one ticking object. Idle periods now move only the wall clock: a test
  that advances 31 days took 0.2 s.
- **Failover at every await.** Killing the worker that often would trip the crash loop detector. The executor instead
  releases the object, and replays it from the shard's log. A new context costs about 70 ms and differs from a used one only
  with `mutableModules`, so only worlds with a `leasehold.json` get new ones.
- **A leak.** 300 worlds took 82 ms each at the median and 1.85 GB. The first guess, off-heap arenas, was wrong. A profile
  showed a new context per world: `RuntimeScripts` returned a new `Release` for each load, and shared engines cache by
  identity. Every simulated worker had the same leak. It now returns one instance.
