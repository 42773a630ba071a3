# Fault tests failed on two slow cores

**Found by** CI, in a run whose steps took about 1.4 times as long as usual. `hot-swap` had an `overloaded` attempt, the ticks of `cold-start` did not catch up in 60 s,
and its 600 remaining objects then delayed `scale-out`. No run lost or repeated anything.

**Cause.** Six restarted JVMs saturate two cores for about a minute under the scenarios' fixed load. A catch-up takes as long as the lag, so it cannot end in 60 s once
restart and warm-up together take longer than that. It was no regression: on two pinned cores `GuaranteesClusterTest` took 332 s at 649c656e and 339 s at f8c3a582.
The profile is flat: stores use 46% of the time, workers 36% and the test 18%, and compilation is about a fifth of each.

**Changes.** Loads, seeds, limits and conditions are unchanged.

- The final check polled 64 late objects five times a second, four times the scenario's load. It now waits for half of an object's lag.
- Small clusters compile at a tenth of the usual thresholds, and use the serial collector for their 512 MiB.

Seconds, two runs each, on pinned cores of a busy 32-core machine, with a real-time loop taking a part of each core:

| Part taken | Scenario | Before | After |
|---|---|---|---|
| 15% | The whole class | 430, 439 | 400, 411 |
| 20%, on a busier machine | `full-restart` | Failed after 180, 221 | Passed in 86, 120 (with huge pages) |
| The same | `hot-swap` | Not usable after that failure | Failed twice |

**Remaining.** The gain is small. On cores of about half the usual speed, these tests still fail.

**No gain.** Intervals of 10 to 50 ms between log entries, less inlining, a larger code cache, and synchronous compilation. Higher thresholds made it worse.
