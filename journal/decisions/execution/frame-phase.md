# When a zone runs its frame

Version: 0.5.0.

**Problem.** All zones ran their frames at multiples of the interval. Each gateway thread then updated its 940 clients in one burst of 30 to 40 ms, at the same time as every worker and generator was busy.
A move reached another client in 153 ms at the 99th percentile, against a target of 130. [The measurements](../../measurements/0.5.0/volatile-state.md) have the figures of each step.

| Option | Result |
|---|---|
| A phase from each zone's hash | Not built for zones with neighbors. With zones of 470 m and a radius of 100, a client sees two zones on average. It would get two messages per frame, and a write is the largest cost; or it would wait up to a frame for the second zone. Zones without neighbors do use it |
| Publishing several times per frame, each time for a part of the clients | Not built. It shows the state between signals and `frame`, and delays a game whose frames move the entities by up to a frame |
| A phase that the script declares | Not built. Every world would have to know the trick |
| **A phase that rises with x** | Built (`FramePhase`). The runtime takes the median x of 31 entities, and delays the frame by 1.6% of the interval per radius, up to 75% and back |

A frame keeps its nominal time, so neighbors still report the same one, and clients interpolate as before.

With the sweep alone, a client waited for all eight neighbors, and so for two steps of the sweep. A gateway now updates a client once the zones whose entities' bounding boxes it is near have reported.

**Limits.** Zones wider than about 18 radii are further apart than the 30 ms that a gateway waits, so clients at their borders get two messages. A world that is narrow along x gains nothing.

**Result.** On 32 idle cores, with 15,000 players, the p99 is 111 ms. The aligned frames were not run there, so the sweep's own gain is not known.

**Wrong guess.** I expected to see that gain on 8 cores of a shared machine. They were 75% busy, and there most of that delay is waiting for a core.
