# A stall that the benchmark reported as lost ticks

Version: 0.3.0.

In a run at scale 1, a store defect stalled all turns twice. The final check reported 55 to 62 ticks, against an expected 63 to 70,
for 298,344 of 300,000 objects. Either the runtime had lost ticks (P3), or the benchmark had paused them too early. A pause skips
the ticks that an object has missed, as documented.

| Seconds after ticks resumed | Observation | Source |
|---|---|---|
| 84 to 91 | No ticks, and a **maximum lateness of 0 ms** | Timeline |
| 110 | The load ends. 44.5 ticks per object of 55 due, and the median tick is in the histogram's 60 s bucket | Timeline |
| 110 to about 125 | Workers collect their young generation every 3 s, so turns run | Collector logs |
| About 125 to 137 | No worker collects, so turns have stalled again. They resume when the leader finishes a checkpoint | Collector and store logs |
| 128 at the earliest | The benchmark requests the pause | The lower bound of 63 |
| 136 to 138 | The pause takes effect | The upper bound of 70 |

At twice the normal rate, 10.5 missed ticks take 21 s to make up, so the cluster cannot have been on schedule before the second
stall. Its 15 s of catching up allow 15 more ticks per object, and the final counts show 13 on average. No object's own tick counter
differed from its tick number. The timeline ends with the load, so the second stall is inferred, not sampled.

The benchmark waited for a 2 s interval whose maximum lateness was at most 1 s, which an interval without ticks satisfies.

Requiring at least one tick would miss a stall of some workers. Skipping the lower bound whenever ticks are missing would hide
objects that never tick again, which the old check found. `TickStatus` therefore requires 99% of the objects' ticks, and skips the bound
only while late ticks are seen to run. A stall of under 1% of the objects can still cause a false violation.
