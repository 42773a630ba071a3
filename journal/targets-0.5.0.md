# The targets of 0.5.0

Each target is **met**, **missed** with its figure and cause, or **not reached**, which means that it was not measured as stated. Figures are single runs unless a count is given, and the linked entries have commits and methods.
"One machine" has 32 vCPUs on a shared host. The final product is 39d31794, with one later fix to `import`. Several rows were measured only on earlier commits of 0.5.0.

## Scale

On separate machines, with TLS and three synced replicas.

| Target | Result | Figure | What stands in the way |
|---|---|---|---|
| Mesh at scale 5 for 10 minutes, p99 400 ms | Missed | [139 / 3,146 ms](measurements/0.5.0/largest-loads.md) on 16 shards, at its full rates; 741 ms between stalls | Each transfer of leadership stalls it for 2 to 10 s; a leader's round trip is 11 ms under load |
| World at scale 10 with 20,000,000 objects, p99 200 ms | Missed | [160 / 1,245 ms](measurements/0.5.0/scale-ten.md) at best, and [197 / 10,224](measurements/0.5.0/largest-loads.md) in the last of four runs, at 6,000,000 turns/s | The same round trips; hosts that withhold CPU; probably a saturated generator |
| Mesh capacity 1.8 times from 4 to 8 shards, and from 8 to 16 | Not reached | Four hold scale 2; eight did not hold 3.6; sixteen keep the rates of 5 | No capacity was bracketed. A record costs the sequencer [1.16 µs on four shards, and 0.78 on one](measurements/0.5.0/leaders.md) |
| 1,000 workers: held, p99 300 ms, no false failover | Missed | [Held at 206 / 672 ms](measurements/0.5.0/many-workers.md), with 34 false expiries (cd68285d) | A leader's frame period grows with its connections, to 32 ms. The expiries were not reproduced |
| 1 to 4 shards and back in 5 minutes, no failed command | Met | [139 and 76 s](measurements/0.5.0/shard-changes.md) | |
| No object paused for over 1 s meanwhile | Not shown | Slices paused for 0.25 s, but the slowest command took 2.2 s | A slice's pause leaves out the destination's grant |
| A zone is lost at scale 2: normal in 5 s | Missed | [6.5 s](measurements/0.5.0/many-workers.md), before a fix; [2.4 and 4.0 s](measurements/0.5.0/leaders.md) at scales 0.1 and 0.2 after it | A new leader waits for dead workers as for silent ones |
| Five replicas survive a restart a minute later | Met at scale 0.05 | [0.93 and 0.49 s](measurements/0.5.0/leaders.md), no failed command | |
| One shard is down: the others keep latency and rate | Latency met, rate missed, at scale 0.04 | [6 / 26 ms against 9 / 34; 80% of the ticks](measurements/0.5.0/leaders.md) | Probably ticks that await the failed shard; not measured |
| One shard on 32 cores is no slower | Met | [19 / 81 ms against 0.4.0's 46 / 204](measurements/0.5.0/final-comparison.md), in the one quiet pair | |

## Recovery

At the full load with 2,000,000 objects, unless stated. "Apart" is [on separate machines](measurements/0.5.0/faults-on-separate-machines.md).

| Target | Result | Figure | What stands in the way |
|---|---|---|---|
| A worker is killed: 0.5 s, worst of five | Missed | One machine with gateways: [0.52 and 0.51 s](decisions/execution/short-lease.md) in two runs of five. Apart: 0.79 s, worst of four. With built-in gateways: [0.90 and 1.06 s](measurements/0.5.0/final-comparison.md), and 8 s on a host that withheld cores | The slowest successor, whose host or cores are busy; then 0.1 to 0.3 s for the commands that waited |
| It pauses for 10 s: 1.3 s | Missed | Apart: 1.27 and 1.37 s. With built-in gateways, for 4 s: 1.67 and 1.76 s | A silent worker's lease ends after 1 s |
| The auction house's worker: 0.6 s | Met with gateways | 0.57 and 0.39 s; apart 0.56 and 0.38. With built-in gateways: 0.68 and 1.32 s | Its players must reconnect |
| Unaffected commands' p99: twice the steady state's | Missed | 2.0 to 3.4 times; apart 1.0 to 3.5 | Decoding 20,000 logs takes a CPU second within 0.2 s |
| The leader is killed: 0.8 s | Missed | One machine: 0.48 and 1.22 s. Apart: 0.89 and 1.41 s, with all writes after 0.58 and 0.41 | The new leader works off the backlog, partly with uncompiled code |
| It goes silent: 1.3 s | Missed | Apart: 1.31 s. [2.2 to 3.0 s](measurements/0.5.0/leaders.md) on saturated cores at scale 0.2 | The same |
| A worker or leader runs a fifth of the time: normal in 5 s | Met apart | 3.5 and 5.0 s. Not within 7 s on saturated cores | |
| Its link gains 600 ms | Met apart | 4 and 2 s | |
| Its link loses 5% | Worker met, leader missed | The leader handed over after 8.3 and 9.5 s | The detector of retransmissions needs 2%, and the leader reported 0.6% |
| Workers are doubled: even in 30 s | Met at scale 0.08 | [26.4 s](measurements/0.5.0/planned-changes.md) | |
| And no call over 250 ms | Missed | Apart: 716 ms | New workers' code is not compiled |
| Workers are halved at low load | Met at scale 0.08 | [9.1 s; longest call 220 ms](measurements/0.5.0/planned-changes.md) | |
| Rolling restart: no failed call, no tick 2 s late | Missed | Apart: ticks 5 to 10 s late; failures unknown. [Met at scale 0.1](measurements/0.5.0/cold-starts.md) | A store that has just restarted leads with uncompiled code, there on a slow host |
| Everything restarts: commands in 15 s | Met apart, missed on one machine | 11.2 s; [16.7 s](measurements/0.5.0/planned-changes.md) with 515,000 objects | A leader exists only after 6 to 8 s |
| And normal in 30 s | Missed | Apart: 35 s, with 8,089 failed commands. One machine: not within 36 s | Compilation, and 40,000 reconnections |
| Cold start: p99 1 s | Met once apart; missed | Apart: 332 and 1,401 ms. One machine: [8.3 s](measurements/0.5.0/planned-changes.md) | A new worker's compilers need 20 CPU seconds, and 20 workers share 7 spare cores |
| Hot swap: p99 twice the steady state's | Met apart, missed on one machine | 1.6 and 1.1 times; [420 to 540 ms](measurements/0.5.0/cold-starts.md) | Migrations and their compilation compete for saturated cores |
| Overload: 80% of the goodput, no expired lease | Missed | [42 to 107%](measurements/0.5.0/overload-and-trade.md), under 80% in 6 of 15, on 8 cores; no expiry | Gateways admit 3 s of fan-out work before a report takes effect (`SurgeTest`) |
| And normal 3 s later | Met on 8 cores | 0.5 to 3.0 s in 15 of 15. At full size 5.5 s, before the last fix | |
| An hour on noisy hosts: no false failover, no oscillation | First part met, second missed | No expiry in 144,000,000 commands; five transfers and eleven evacuations (84f41711) | The rule for leaders was changed since, and the lease shortened; neither ran for an hour. A worker with bursts of steal is judged anew after 20 s |
| Replaced mechanisms are deleted | Placement yes, flow control no | [Each of three candidates failed a test when disabled](decisions/execution/flow-control.md) | |

## Latency and throughput

| Target | Result | Figure | What stands in the way |
|---|---|---|---|
| World on 32 cores: held 5 of 5 from a cold start; 10 / 40 ms | Missed | [Held in 2 of 3, at 21 / 114 and 19 / 81 ms](measurements/0.5.0/final-comparison.md), after a ramp; not from a cold start | Cores are saturated, and [turns are bound by cache misses](decisions/execution/cold-turns.md) |
| On 13 cores | Missed | 21.3 and 21.5 | The same; no change of layout was built |
| World on 200 workers: 25 / 100 ms | Missed | [85 / 340 ms](measurements/0.5.0/many-workers.md); 0.4.0 had 66 / 291 on other machines | A leader's socket threads spend 140 µs on each pair of frames |
| Mesh there: `write` 21 ms, `chain` twice its limit, p99 250 ms | Missed | [112 / 594 ms](measurements/0.5.0/many-workers.md) for all commands. On 32 workers, [`write` 35 ms and `chain` 3.2 times](measurements/0.5.0/scale-ten.md) | The same, and a commit for each hop between shards |
| Counters: twice Pekko with PostgreSQL, and above Pekko in memory | Missed | [145,000/s against 107,000 and 156,000](measurements/0.5.0/peers.md), three rounds | 56 to 68 µs of CPU per call, for three replicas |
| p50 at 5,000 calls/s, and one caller's rate: no worse than that peer | Met | 2.05 ms against 2.36; 919/s against 722 | |
| One hot object: 60,000 calls/s | Missed | 27,000 with 64 callers; 57,000 to 89,000 with 1,024 | [64 callers need 1.07 ms per call](measurements/0.5.0/width.md), which one sync and the traversals take alone |
| `trade` held at scale 1, p99 150 ms | Missed | [Scale 0.6 is held at 28 / 224 ms](measurements/0.5.0/overload-and-trade.md); scale 1 is not | 44 µs per turn, and 15 turns per exchange: about 39 cores. Moving an item without activating it is not built |
| Each feature in `bench width`, through each client | Met | [38 features](measurements/0.5.0/width.md), no wrong answer | |
| Each within twice its limit | Missed | Small writes 2.3 to 8 times, small reads 6 to 57, the worst 191 | Wake-ups, which the limit does not count; Json.NET on Mono |
| Ten times the data in twelve times the time | Met, except `deploy`, which was not reached | [2.5 to 6.9 times](measurements/0.5.0/data-commands.md), with states of 100 bytes | |
| No node's memory grows with it | Heaps met | Resident sizes rose by 6 to 27% | Not examined |
| `audit`; `export` of 2,000,000 objects in 20 s | Met; missed | 18 s; 25 s, on 8 cores | 40% of the export's CPU is compilation |

## Views and movement

| Target | Result | Figure | What stands in the way |
|---|---|---|---|
| 15,000 moving players on 32 cores | Met | [15.4 cores](measurements/0.5.0/volatile-state.md), three runs | |
| Twice Colyseus's per core | Missed | 0.86 times; [0.77 at 3,000 players](decisions/gateway/signal-batching.md) | The kernel's read and write take half of the target's budget |
| 40,000 beside the full load, with the commands' p99 a quarter higher | Missed | [2,785 ms against 150 to 200](measurements/0.5.0/faults-on-separate-machines.md#moving-players-beside-the-durable-load) | Both kinds of traffic share the gateways' threads, and ten gateways were too few |
| A move reaches another client in 130 ms; 200 with durable turns | Met | 111 ms; 111 to 145 | |
| 6 KB/s per client | Met | 2.7 KB/s | |
| 400 players in a square: 250 ms | Met | 224 to 231 ms | |
| Consistent 1 s after the zone's worker is killed | Met, except in the crowd | 0.51 to 0.70 s; 1.10 s. Whole views are compared only at the end | Not examined |
| A watched guild keeps 80% | Met | [82, 95 and 96%](decisions/gateway/view-cost.md) for three views; single pairs 41 to 113% | |

## Restore, indexes and Kubernetes

| Target | Result | Figure | What stands in the way |
|---|---|---|---|
| The archive raises p99 by at most a tenth | Not shown | [177 and 199 ms, against 153 to 191](measurements/0.5.0/faults-on-separate-machines.md#an-hour-without-a-fault) apart. [Missed](measurements/0.5.0/archive.md) on shared cores | The hosts' noise is as large as the target |
| It has a cut at least every minute | Missed at the full load | The one incremental cut took 93 s, for five minutes of changes | Not examined; the follower had four cores and a tunnel |
| `inspect --at` in 2 s | Met | [1.4 and 1.6 s](measurements/0.5.0/data-commands.md) on 2,000,000 objects; 2.2 s on shared cores | |
| A page of 100 from 2,000,000 objects in 10 ms | Met | [3.2 / 6.0 ms](measurements/0.5.0/indexes.md) | |
| A key change costs 15% more CPU | Missed | 18%; later pairs 14 and 25% | 4 µs, spread over recent rows, checkpoints and replicas |
| `sendToType` to 200,000 in 10 s, without slowing players | Time met; missed | 6.5 s, with other calls' p50 a fifth higher | Its 150 to 300 µs per receiver share the log and threads with calls |
| Dockerfile and Helm chart | Met | Validated against the schemas and rehearsed as processes. No image was built | |
| The exploit is rehearsed from the manual, on a loaded cluster with several shards | Met | [The trial](reviews/user-trial-0.5.0.md) | |

## The check and the manual

| Target | Result | Figure |
|---|---|---|
| Independent check on the final code, with new seeds | Done, with six failed runs | [No loss or wrong answer](reviews/final-check-0.5.0.md): 5,000 simulator seeds, 74 reproductions, 30 random seeds (15 on each shard count), 11 histories, power loss, four releases' data and the archive. Three of 60 named `chaos` runs timed out on overloaded cores; one load hit the CPU limit; a 512 MiB worker ran out of memory; one script was wrong |
| The customer's three failures at full size | Met | A killed worker, one paused for 10 s, and the auction house's at 5,000 calls/s: [no violation](measurements/0.5.0/faults-on-separate-machines.md) |
| Alternating runs with 0.4.0 and the baseline | Done | [Three pairs each](measurements/0.5.0/final-comparison.md); the host disturbed three of the six runs beside 0.4.0 |
| README under 600 words; users' pages under 30,000 | Met | About 550; 28,000 |
| The journal is sorted, and superseded decisions are marked | Met | |
