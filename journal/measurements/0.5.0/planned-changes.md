# Planned changes and cold starts, after the slow start of workers

This follows [the first measurements](cold-starts.md). The changes are those of [new workers](../../decisions/execution/starting-workers.md), the
[training's notification interval](../../decisions/operations/method-profiles.md), and the [room for a hot object](../../bugs/0.5.0/planned-changes.md). They were measured together.

## One machine, at full load

`bench --scale 1 --stored-objects 1 --warm-up 40 --duration 2 --faults cold-start,restart --fault-duration 12 --repair-duration 0.1` on 32 vCPUs of an AMD EPYC, with 515,000 objects and method profiles.
1d843ab0 alternated with itself without those changes. The runs were ended before the final check. In the first two pairs the host withheld 3 to 5 cores, and they were cut off during the restart, or before it.

| | Without | With | Target |
|---|---|---|---|
| Cold start, the two disturbed pairs: p50 / p99, s | 10.4 / 21.6; 8.5 / 21.4 | 7.3 / 20.1; 7.2 / 20.4 | |
| The third pair: waited for the host's CPUs, s | 76 | 0.4 | |
| Cold start: p50 / p99, s | 0.27 / 9.0 | 0.15 / 8.3 | p99 1 |
| Commands that failed | 1,434 | 2,737 | |
| Restart: a leader is elected, s | 7.7 | 7.6 | |
| Half, 90% and all of the probed objects accept writes, s | 17.1, 17.9, 24.3 | **12.1, 13.2, 16.7** | 15 |
| All objects tick, s | 17.7 | 22.4 | |
| Commands that failed | 46,033 | 53,262 | |
| Latency is normal | Not in 36 s | Not in 36 s | 30 s |

That is one pair, and its later run had the quieter host. It shows no gain for a cold start, and more failed commands. The cold start is better than the earlier 18 s with both variants, so other changes or the host caused that.

## Adding and removing workers

`bench --scale 0.08 --workers 3 --stored-objects 1 --warm-up 30 --duration 6 --faults scale-out,scale-in --fault-duration 8 --repair-duration 1` on 8 vCPUs, of which 1.0 to 1.4 were stolen.
One run each, with method profiles. Both held the load without a violation. The later commit also has other changes than those above.

| | 9d1df9cc | 1d843ab0 | Target |
|---|---|---|---|
| Steady state: p99 / longest call, ms | 64 / 121 | 80 / 158 | |
| Three workers are added: ready; even, s | 9.8; 29.3 | 10.2; **26.4** | 30 |
| Longest call while their JVMs start, ms | 602 | 610 | 250 |
| Longest call once they have objects, ms | 925 | 432 | 250 |
| Three of six drain: time, s; longest call, ms | 9.2; 307 | 9.1; **220** | 30; 250 |

## What stands in the way

- **Compilation.** A new worker used 20 CPU seconds for its compilers in its first minute, and 3 for its start and the release. C2 compiled about 4,000 methods, with no package above 13% of the code.
  On shared cores the compilers of the new workers delay the old ones: the 610 ms above came before any object had moved.
- **Failed commands.** The generator gives up a command that is refused 10 s after it was due. After an outage of 12 s, that is any refusal, and the restart had 366,000. Every player then has a call open, and gateways
  permit such callers 1.5 s of queue. A longer one was not tried, because overload needs the short one.
- **Normal latency in 30 s.** The players' backlog is the outage's commands, and it drains only with the capacity that compilers and missed ticks leave. Ticks ran at half their rate until 32 s.
- **A hot object's script** is compiled only on the worker that runs it, so each of its moves costs a cold period.
