# One budget of frames per leader

Version: 0.2.0. Superseded by [One clocked connection per worker](clocked-connection.md).

0.1.0 paced each link with its own timer, so the number of frames grew with workers times shards. On 200 workers the stores handled about
a million TCP segments a second.

| Option | Result |
|---|---|
| A fixed interval per link | An idle call waits at every hop, and the frame rate still grows with the workers |
| Flush whenever the loop is idle | Frames shrink until the system calls saturate the leader |
| **One budget for all links, served in turn** | Built: `FramePacer` |

The first two were rejected by reasoning, not measured again. The budget is 8,000 frames a second plus one per 16 items, with a burst of
2 ms. An executor answers each frame with one batch, so the budget also limits frames toward the leader.

| Cluster, full load | Frames | Wait for a frame |
|---|---|---|
| 20 workers on one machine | 0.054 and 0.044 per turn in the two directions | |
| 201 workers, not held | 36,000/s in and 7,700/s out | 62 ms |

The guess that the budget bounds both directions was wrong for many workers. Ticks and clients' calls start frames that answer nothing,
so 400 executors and 200 gateways sent the leader 36,000 frames a second. One connection per worker process would merge those; it is
not built.

## A wider budget did not help

At scale 0.5 on 201 workers, latency also grew without bound, and I blamed the wait for a frame. Letting the budget rise to 30,000 frames
a second when many links wait did not hold that load either. The leader sent only 9,700 frames a second, because its sequencer's queue
was 46 ms long, with 57,000 frames a second arriving. That run's leader had 12% steal time, so the comparison is disturbed. The change
was reverted for lack of a measured gain.
