# Fuzzing the decoders

`bin/fuzz TARGET [SECONDS]` runs one target under Jazzer 0.30. The targets are plain classes, so `FuzzRegressionTest` runs
them without Jazzer's agent, on earlier findings and 1,000 seeded mutations each. Every input must allocate under 256 MiB.

The runs so far were short: 15 to 25 s each, three or four at a time on 2 vCPU AMD EPYC.

| Target | Property | Inputs | Result |
|---|---|---|---|
| `codec` | Every static `Codec` refuses or round-trips | 950,000 | Nothing. This was the method handle implementation |
| `frames` | Only checksummed frames of the input are delivered | 11,000 | Nothing |
| `http` | No handler throws; no call or subscription is left over | 29,000 | Nothing |
| `websocket` | Each message gets one response that is valid JSON | 19,000 | Nothing |
| `state-json` | Accepted state survives saving and exporting | 168,000 | Nothing |
| `object-log` | A log loads or throws `DecodingException` | 354,000 | See below |

The three network targets build a pipeline per input and reach only about 1,000 inputs a second, so their evidence is weak.
The Raft log's segment files, the transport preamble and backup files have no target.

## Findings in the object log

- Unchecked casts of a reused node ID, and unchecked key table and slot indexes, threw other exceptions. Loading state now
  reports them as `DecodingException`.
- A log that used the root's ID as a value gave the root a parent, and `Linker.updateAncestors` looped forever while it
  allocated. The regression test found this by hanging. The decoder now refuses that ID, and the test has a timeout.
- **Open:** a change to an exchange that does not exist is refused, but by `IllegalStateException` or
  `NoSuchElementException` from `ExchangeState.applyChange`. A saved NaN loads, and fails only when it is exported.
  `bin/fuzz object-log` still reports both. Neither can come from a log that a worker wrote.

## False alarms

The first input of a run seemed to allocate 1 GB. Jazzer instruments classes on the thread that first loads them, and the
report went away once the seeds ran before the measurement. `object-log` still reports about 820 MB once per run, for a
10-byte custody section. Its seeds load no custody class, so the cause is probably the same; that is not confirmed.
