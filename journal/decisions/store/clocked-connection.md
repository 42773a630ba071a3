# One clocked connection per worker

Version: 0.3.0. Partly superseded by [The timers and thread handoffs of a hop](hop.md).

## Problem

In 0.2.0 every executor and every gateway thread had its own connection to the leader, and its own pacing rule. With 200 workers the leader
got 36,000 to 57,000 frames a second, and its link carried 240 MB/s in 67,000 packets. A frame costs a TLS record, a system call and a
wake-up whatever it holds.

## Design

A worker process has one data connection per store node (`ClockedNetwork`). Executors and the gateway open streams on it, which look like
the old connections, so the protocol above did not change and the simulator runs the same code. The store sends at most one frame per
period, and each permits one back. A worker keeps two unused permits. Renewals have a connection and a store thread of their own.

### Choosing the period

| Option | Why not, or why |
|---|---|
| A constant, as in the prototype (20 to 70 ms) | Right for one fleet size only |
| A budget of frames per second | Needs a model of the hardware |
| Grow while the queueing delay exceeds a fixed target | A delay that the period cannot cure, such as a saturated sequencer or a jittery network, drives it to its ceiling |
| **Keep the period at three times the round trip's queueing delay, and at least the sequencer's** | Chosen. Both cost a hop the same, so this is near their minimum sum, and a small constant delay gives a small period |

Only the last was run. Below 4,000 frames a second the period falls to 0.

### A multiple that follows the fleet

Three times the delay suited 200 workers. If frames share one queue that saturates at a period P0, which is proportional to the workers, then half the period plus
the delay is least where their ratio is proportional to the square root of P0. The multiple is now 1 for up to 22 workers, 3 for 200 and 6.7 for 1,000. The ceiling rose
from 100 to 250 ms, where 1,000 workers get 4,000 frames a second, and a step is at most 2 ms. This comes from the model, not from a comparison on a fleet.

A frame used to wait a whole period for a stream that was in a long task. It now waits for half a period and 2 ms. Exactly half would often expire just before a busy executor ends its
slice, and that executor's records would then wait for the next frame.

### Compression

Each direction is one Zstandard stream at level 1 with a 32 KiB window, so a small frame refers to earlier ones. It is on with TLS or a
peer that is not on loopback. The design had workers compress and the log store those bytes. A stream cannot be stored that way, and a
batch of eight records compresses badly alone, so the leader compresses each entry again, with Zstandard instead of LZ4, off the sequencer.

On 200 workers this cost the leader 0.47 cores for outbound frames, 0.18 for inbound ones and 0.36 for entries. A store therefore now
[compresses each frame by itself](../../measurements/0.3.0/fleet-runs.md#cold-compression-contexts).

## Results

| | Before | After |
|---|---|---|
| 32 vCPUs: frames to the leader per turn | 0.044 | 0.008 |
| 32 vCPUs: sequencer | 0.79 | 0.75 |
| 200 workers: the leader's link | 173 MB/s in 50,000 packets at a period of 20 to 70 ms (prototype) | 136 MB/s in 49,000 at about 10 ms |

It has a cost: each worker has one more thread on the path, 0.9 cores in all on 32 vCPUs. The first two runs with the clock were worse than
the one without (see [flat-sequencer.md](flat-sequencer.md)). The old pacing had limited the records in flight, and nothing replaced that
until [tick credit](../execution/tick-credit.md).

## Not built

- Lease handles in records.
- The removal of every other batching rule. `FramePacer` and the request acknowledgements are gone; the pacing of wake-ups, of an executor's
  alarms and of log entries remains.
