# Transactions: the `calls` leg of an exchange

Version: 0.5.0.

## Problem

Only items and currency could change atomically in several objects. A trial studio needed 22 lines of two-phase commit for a guild bank withdrawal, and
317 of 400 concurrent calls were refused. With hooks instead, it overdrew the budget in 113 of 200 races. The one existing lock, `requires` with a version, served
170 to 350 exchanges a second to 32 initiators.

## How a call's changes wait for the decision

| Option | Result |
|---|---|
| Run the call again at the settlement, from logged observations, and fall back to the stored delta and a reload if it diverges | The first design, not built. It needs the call's release to stay loaded, runs the script twice, and has a path that only a divergence takes |
| Keep the step uncommitted in memory | Not built. Every reader of the state (snapshots, views, `inspect`, plans) would have to avoid it, and a failover needs the first option anyway |
| **Undo the step, store its delta and effects with the vote, and apply the delta** | Built. The settlement runs no script, so it also works in a quarantine, after a hot swap and in an export |

The design assumed that a delta applies only during a load, and that a snapshot under the lock would invalidate it. Neither holds for a handler's first step. It reaches
only attached nodes, whose IDs a snapshot keeps. The encoder notes the nodes that the delta names, and after a reload one traversal finds them. So snapshots need not wait.

## Contention

Under wait-die, the younger request is told to retry once the lock has ended, and its new request arrives a round trip later. Exchanges with calls therefore use wound-wait: they
queue, and an older one that waits for them makes them start over. The others keep wait-die. The two are safe together, because the youngest exchange of any cycle has calls, and is wounded.
One log entry makes all younger waiters wait for the next lock; otherwise each would cost a turn per transaction. I did not measure wait-die with calls, so wound-wait has no figure of its own.

That leaves one transaction per round trip. The steps of a call now use local delivery and count toward affinity, so a steady caller moves to the callee's executor, where a transaction is one turn group.

`leasehold bench transactions --workers 4 --accounts 50000 --concurrency 2048 --duration 5 --warm-up 12`, on 32 AMD EPYC cores with three store nodes and the generator, alternately.
Each transaction is one WebSocket call. No call failed, and every final balance was right.

| Per second | Target | Every step logged | With local delivery |
|---|---|---|---|
| Uniform keys | 50,000 | 62,993; 66,989; 60,708 | 69,020; 67,016; 67,109 |
| Hot initiator | 10,000 | 33,211; 35,374; 33,048 | 35,774; 34,117; 31,053 |
| 32 callers, one callee | No failure | 671; 671; 646 | 4,100; 4,013; 829 |
| The same, with a second, random callee | | 538; 514; 486 | 858; 603; 623 |

A uniform transaction costs about 200 µs of the cluster's CPU. The logged rate of the contended callee is two hops of 0.75 ms. The local rate is near 32 callers per commit.
In the third run most callers evidently stayed on other executors; I did not find out why. The planner does not move objects to a busy executor, and one remote caller holds the lock as long as many local ones.
These runs preceded the shorter hop.

## Not built

| Idea | Why not |
|---|---|
| Vote on the next call before the previous decision | Its initiator could not run `commit`, whose local variables cannot be undone |
| Shared locks for calls that change nothing | It would help concurrent readers of one object. The lock is one field throughout `ExchangeState`, and readers must not starve the held inputs |
| Let the contended callee decide | `commit` needs its result, and may throw |

## Mistakes

- The benchmark first used the JDK's HTTP client, which stays below the target rate even for plain calls.
- My comparison of a call with a direct call passed while both failed, on a `Uint8Array` in state. It now asserts the result.
- Views, signals and frames waited for every lock, so contention stopped them entirely. See [the review](../../reviews/independent-check-of-scale-out.md).
