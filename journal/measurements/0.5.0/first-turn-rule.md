# The first-turn rule: correctness and cost

See [the decision](../../decisions/scripts/first-turn-rule.md). All runs were on a 32-core VM that other work shared.

## Comparison with Node.js

`FailureFuzzer 1000 50000` took 195 s on six threads, with Node.js 20.

| Programs | Turns | Failed in the first turn | Failed later | Began an atomic block or exchange | Differ |
|---|---|---|---|---|---|
| 50,000 | 299,783 | 4,038 | 32,333 | 23,962 | **0** |

After every turn it compares the reply, state, balance, effects and outstanding operations. Operations complete in a seeded order. Each program runs
compiled, interpreted, with a reload after every step, and with a replay in the interpreter at random awaits. The host is `TestHost`, so
what the worker does, such as rejecting a failed handler's exchanges, is left to the simulator's `CleanupTest`.

`FailureOracleTest` runs 400 other seeds, the 164 programs of `refunds.js` with 11 accounts each, `failed-turns.js`, and 216 forms of recovery. The 400 seeds find each of these planted defects:

| Defect in `Step` | Programs that differ |
|---|---|
| Every failed turn is undone | 116 |
| The first turn is not undone | 14 |
| An atomic block is not undone | 54 |
| A replay undoes nothing | 61 |

## Cost of a step

`ScriptBenchmark` on the benchmark's world, alternating with 0.4.0.

| Workload | 0.4.0, bytes allocated | Now | Change |
|---|---|---|---|
| Mix | 2,365 | 1,689 | -29% |
| `orc.tick` with `room.step` | 2,355 | 1,603 | -32% |
| `auction.list` and `buyOut` | 2,034 | 1,801 | -11% |

Thread CPU per step of the mix, in µs. The ranges overlap in every series, so **no CPU gain is established**; that needs an idle machine.

| Heap, seconds argument | Load average | 0.4.0 | Now |
|---|---|---|---|
| First series | 130 | 4.2, 4.6, 4.1 | 3.7, 6.5, 4.7 |
| `-Xmx3g`, 1.5 | 7 to 33 | 5.1, 4.3, 4.2, 4.1, 4.1 | 4.9, 6.7, 4.5, 4.5, 6.4 |
| Fixed at 3 GB, pre-touched, huge pages, 3 | 9 to 75 | 2.6, 2.8, 3.4, 4.6, 5.1 | 2.1, 2.9, 3.0, 3.0, 3.0 |

The new code was slower in four pairs of five in the second series, and faster in four of five in the third. Both allocated 28% less.
