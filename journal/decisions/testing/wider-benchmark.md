# A workload without locality, and recovery measured from outside

Version: 0.2.0.

## Problem

The [first benchmark](benchmark-design.md) flattered the cluster. Its rooms form closed rings of four, its state compresses
well, nobody subscribes, and a player has one command in flight, so overload queued in the generator. Recovery was read
from the workers' own metrics: it said 2.5 s for a silent worker while players waited up to 4.7 s. With TLS, the generator
once opened 316,689 connections for 40,000 players and completed no command.

## Decisions

**Bounds replace exact predictions.** With several commands open per player, no reply can be predicted. A recorded history
of 40,000 commands a second would take longer to check than to produce. Instead, each object counts and sums its writes, and the
generator keeps the writes issued and acknowledged, and the highest count seen by any client. A reply must lie between what was seen
before its command and what has been issued. That finds stale reads and rolled-back writes across players at constant cost.
At the end the bounds coincide, unless a command was abandoned without an answer; a burst therefore weakens the final check of
the objects that such commands reach. Each player trades only its own five items, so their holders are exact. The cost is that
only the world workload has races for one item. `MeshWorkloadTest` plants defects for these checks. On a running cluster, one write
sent from outside the generator was reported by seven later replies, and by the final count and sum.

**Clients give up.** Clients that resend every second without limit make the offered load grow with the backlog: by
calculation, 3.5 million attempts a second after 10 s at 400,000 commands a second on a cluster that answers 50,000. The run would
measure the generator. They stop after 10 s, or 3 s in a burst, and such commands are reported as failed.

**Relays, not several generators.** Independent generators would split the auction house's model and the bounds above, and
event latency would need synchronized clocks. Relays take the sockets and TLS. The cost is one more round trip in every
latency. An echo measures it, and it is reported, not subtracted. Local relays no longer pace their wake-ups, which could add
4 ms each way to a target of 8 ms. For the same reason the generator batches for 0.4 ms instead of 1, and uses ZGC. The gain of
these three was not measured.

**Silence is counted in echoes.** From reading the code and [the earlier profile](../../measurements/0.1.0/full-scale-runs.md#tls): socket threads that
were busy with TLS did not read replies, clients took that for a silent gateway and reconnected, and thousands of concurrent
handshakes shared one thread until all timed out. Now a timeout advances only when an echo has returned through the socket
thread, and a thread runs at most 256 handshakes. An earlier limit of 32 was rejected as lenient, because it spread out the reconnection
after a worker's death; 256 per thread admits all players of one of 20 gateways at once. The storm itself was not reproduced.
On 2 cores with cold JVMs, 2,400 TLS clients connected in 23 s, and after one of their two gateways was killed every command
completed, the slowest in 8 s. At those 10 ms per handshake, a full queue needed 2.5 of the timeout's 4 s, so the timeout is now 7 s.

**One write per object measures recovery.**

| Option | Why not |
|---|---|
| The workers' time of their last activation | Not what clients see; it was 2 s short |
| The players' own commands | They miss most objects |
| Polling each object | 15,000 calls per round during the failover |
| A sample | It misses the one large object that loads last. Used only for store nodes, whose failure reaches all objects |

One waiting call per object, paced at 60,000 a second, adds a tenth to the turns of scale 1 for a quarter of a second, which is
also the floor of the figure. The probe's field is in the imported state and its code runs in the warm-up, so that it causes no
deoptimization. Probes still give those objects a waiting call, which a scheduler could favor. Their effect on other
commands was not measured.

**The snapshots use a query.** Inspecting 300,000 objects took one HTTP request each and returned their padding. A reader
object now queries 200 at a time for their counters. The check no longer waits 11 s for orcs to respawn: it leaves out
those that a reply showed to have died since then. (A review found this weaker and undid it; see [simulator-state-checks.md](simulator-state-checks.md).) Tokens are created during the import.

**Another version runs through its own command line.** Putting its jars on our nodes' class path would have given it our JVM
options and node arguments, and our importer's binary requests.

**Sync delay is a preloaded library.** An option in the store would not exist in 0.1.0, and would miss RocksDB's syncs. With 2 ms
requested, a sync on tmpfs took 2.17 ms.

## Mistakes

- Netty's `Ticker` does not share the origin of `System.nanoTime`. The first run reported commands that ended 920 s before
  the signal, and empty intervals as normal latency. The unit tests passed, because they used one clock throughout.
- A run whose set-up outlasted the time of an external fault ended without its final check. It now reports the fault as missed.
