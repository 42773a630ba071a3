# Journal

The journal records why each design was chosen, with its options, numbers and failures. The [manual](../README.md#documentation) describes the present.

| Directory | Content |
|---|---|
| [decisions/](decisions) | One file per decision, by area. Its second paragraph names the version, and the entry that supersedes it |
| [measurements/](measurements) | Runs and their figures, by version |
| [reviews/](reviews) | Independent checks, code readings and trials |
| [bugs/](bugs) | One section per bug, by version and area |
| [targets-0.5.0.md](targets-0.5.0.md) | Each target of 0.5.0: met, missed or not reached |
| [leads.md](leads.md) | Suspicions that nobody has confirmed |

Read these first:

1. [Decisions taken before the first line of code](decisions/store/initial-decisions.md)
2. [Suspended handlers are replayed against the object log](decisions/scripts/script-replay.md)
3. [The exchange protocol](decisions/scripts/exchange-protocol.md)
4. [Delivering messages when they are appended](decisions/store/delivery-on-append.md)
5. [The flat sequencer](decisions/store/flat-sequencer.md)
6. [Local delivery in turn groups](decisions/execution/local-delivery.md)
7. [A restarted replica does not trust its disk](decisions/store/store-recovery-gate.md)
8. [The deterministic simulator](decisions/testing/simulator.md)
9. [One prepared handoff for moves and failovers](decisions/execution/prepared-handoff.md)
10. [Where the time goes at the full load](measurements/0.5.0/first-full-load.md), [on separate machines](measurements/0.5.0/failovers-on-separate-machines.md), and [on 1, 4 and 8 shards](measurements/0.5.0/shard-capacity.md)
11. [0.5.0 beside earlier versions](measurements/0.5.0/final-comparison.md), [every fault on separate machines](measurements/0.5.0/faults-on-separate-machines.md), [ten times the load](measurements/0.5.0/largest-loads.md), and [200 and 1,000 workers](measurements/0.5.0/many-workers.md)
12. [Flow control](decisions/execution/flow-control.md), and [where an executor's time goes](decisions/execution/cold-turns.md)
13. [Moving ranges between running shards](decisions/store/range-moves.md)
14. [The final independent check](reviews/final-check-0.5.0.md)
