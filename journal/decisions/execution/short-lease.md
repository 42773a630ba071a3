# A lease of 160 ms in small cells

Version: 0.5.0.

## Problem

With separate gateways, a worker's failover took 0.51 to 0.61 s against a target of 0.5. [Its longest step](../../measurements/0.5.0/worker-failovers.md#what-ends-last) was the lease of 250 ms, after which the commit and the grants
take another 0.06 s. On separate machines the copies were ready 0.1 s before their grants.

## Options

| Option | Verdict |
|---|---|
| **160 ms, renewed every 40 ms** | Chosen. The lease then ends 0.12 to 0.16 s after a kill, and the commit overlaps the preparation of copies, which ends 0.15 s after the suspicion |
| Still shorter | On one machine the sockets close after up to 0.12 s, and the copies would end no sooner |
| Commit the expiry early and withhold the grants | At most 0.04 s, and a new leader would need a rule to wait too. Not built |
| Rehearse a failover on live objects, to compile the decoding of logs | The background threads took 0.8 to 1.2 CPU seconds in first and second kills alike. Not built |
| A thread with a descriptor table of its own, whose socket closes before the memory is freed | Up to 0.1 s for a killed process, and nothing for a lost machine. Not built |

Only the lease is shorter. A worker is late after 125 ms and unresponsive after 250 ms as before: with 80 ms, a collection of the leader would make most workers late, and the leader would suspect its own network for a second or more.
Ticks yield for 0.3 s after the expiry instead of 0.2, so they resume when they did before. That was not measured alone.

## Costs

| | |
|---|---|
| Traffic | Computed: 25 renewals a second per node instead of 16. The lease grows from 40 workers on and is 250 ms again at 63, so larger cells are unchanged |
| Lapses | A node pauses if no renewal is answered for about 110 ms instead of 175. It loses nothing, and a slow round trip lengthens its next leases |
| False failovers after silence | The timeout is still 1 to 2 s |
| False failovers after a reset of all connections | A connection was opened again after 200 ms, so 2 of 8 simulated resets cost a worker its objects even with the longer lease. One that had lasted a second now waits 20 ms, and none of the 8 does. An outage of 0.1 to 0.2 s that also closes the connections now causes a failover |
| Memory | None |
