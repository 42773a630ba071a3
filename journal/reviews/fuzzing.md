# Fuzzing the decoders

Version: 0.1.0.

`bin/fuzz` runs [16 targets](../../testkit/README.md#fuzzing) under Jazzer 0.30. The targets are plain classes, so
`FuzzRegressionTest` runs them without Jazzer's agent, on earlier findings and seeded mutations.

Random bytes never pass a checksum. The input of a disk target is therefore a list of edits to valid files: flip, zero,
shift, truncate or delete. The `backup` target instead computes a matching SHA-256 for its input.

## Runs on 2 vCPU AMD EPYC

Two at a time. These runs are short, and the longer run below found two more defects.

| Target | Seconds | Inputs | Target | Seconds | Inputs |
|---|---|---|---|---|---|
| `http` | 13 | 41,000 | `entries` | 16 | 3,237,000 |
| `websocket` | 13 | 26,000 | `object-log` | 21 | 1,058,000 |
| `token` | 11 | 377,000 | `state-json` | 13 | 477,000 |
| `handshake` | 11 | 270,000 | `import` | 11 | 145,000 |
| `frames` | 13 | 105,000 | `segments` | 16 | 3,000 |
| `shard` | 26 | 191,000 | `snapshot` | 21 | 1,800 |
| `codec` | 6, interrupted | 399,000 | `metadata` | 11 | 118,000 |
| `peer-frames` | 11 | 1,192,000 | `backup` | 11 | 66,000 |

Each row is the target's last run on this machine, and found nothing. `segments` and `snapshot` are slow because
every input opens files. Control requests are fuzzed only as far as their codec. `cluster.json` and histories have no
target; Jackson decodes them.

## Run on 32 cores

All targets ran for about 200 s, at idle priority on a busy machine. `object-log` failed after 506,000 inputs and `shard`
after 544,000; neither was fuzzed again after its fix. `snapshot` hit the 20 s timeout in `RocksDB.open`, on a
seed. That was probably CPU starvation, since 48 young collections took 20 s; it was not run again.
The other 13 found nothing, in 213,000 (`segments`) to over 16 million inputs each.

## Findings

| Found by | Defect | Fix |
|---|---|---|
| `shard`, seeded mutations | A well-framed message of the wrong type threw on the group's loop, which ends the store's process. So would a malformed request body or an unknown source shard | `GroupHost` closes the connection |
| `shard`, Jazzer | An envelope without targets did the same | `ChannelReceiver` refuses it |
| `backup` | An invalid page, or a manifest that looks like UTF-32, gave an error that named no file | Both name the file |
| `object-log` | Unchecked casts of a reused node ID, and unchecked key table and slot indexes, threw other exceptions | `DecodingException` |
| `object-log`, by hanging the regression test | The root's ID as a value gave the root a parent, and `Linker.updateAncestors` looped forever while it allocated | The decoder refuses that ID |
| `object-log` | A change to an exchange that does not exist threw other exceptions. A saved NaN loaded, and failed only on export | Both are refused when decoded |
| `object-log`, 32 cores | Committing a loaded delta threw `NegativeArraySizeException`, outside the block that reports invalid logs | The block includes the commit |
| `shard`, 32 cores | One record with a false message number allocated 35 MB in `ConsumedSet`, as it would on every replica | The permitted gap is 2^22 instead of 2^28. Several such records still add up; only a faulty worker can send one |
| Reading, before writing targets | An authenticated frame's header allocated up to 160 MiB, and a compressed entry's up to 2 GiB | The frame's buffer grows as it arrives. LZ4's maximum ratio bounds the entry |

The `codec` target had accepted the messages that ended the store: they are valid records. Only passing them to a leader
showed the defect. The frame allocation was hidden by a limit of 256 MiB per input, which is now 32 MiB.

`bin/fuzz` could not have worked as first written: its class path lacked AssertJ and ArchUnit.

On real processes, `ContractClusterTest` sends 500,000 nested arrays, a number of a million digits, false lengths and
malformed frames. It also passed with heaps of 128 MiB on the workers and 96 MiB on the store.

After those fixes, `object-log` and `shard` each ran for 21 s without a finding. One timeout of `snapshot`, at idle priority on
a saturated machine, was not explained.

## False alarms

Some inputs seemed to allocate about 1 GB. Jazzer instruments a class on the thread that first loads it. An input that
exceeds the limit is now measured again, and the report has not returned.
