# Repairing the key lists of 0.1.0

Version: 0.3.0.

A delta writes each list of keys once, and later objects refer to it by number. The encoder of 0.1.0 numbered only shared
lists, while every decoder numbers all lists of up to 64 keys. They differ after a private list: that of an object which an
earlier turn removed from the state, and which gains or loses a key in this turn. `{currency, amount}` then read as
`{name, rewards}`, or the delta did not decode. Version 0.2.0 corrected the encoder without marking its deltas, so stored
data has both numberings.

| Option | Result |
|---|---|
| Use the old numbering when decoding fails | Misses the silent case, in which both lists have the same length |
| Use the old numbering for handlers that began on 0.1.0 | 0.2.0 may have written their later steps, and a snapshot can cut off the entry that names the version |
| Quarantine every object with a removed object in a delta | Safe, but stops many correct objects |
| Enumerate which lists were private | 2^n scans for n removed objects, even if no number follows them |
| Search for the list of each number, and backtrack | Chosen. A delta without numbers takes two scans, and logs after the first suspension of a later version none |

A reading must parse to the end of the delta. It must not refer to a list that is certainly private, give a known object other
keys by a number, or skip the list of an object that the delta does not name as changed. A later suspension by 0.1.0 excludes
today's numbering. One reading is applied, also to the comparison in a replay. With two, or after 256 scans, the objects are
reported until they have left the state, and no snapshot begins, because it would make the guess permanent.

New deltas that could be mistaken begin with a two-byte operation that has no effect. Replay ignores it, since the steps of
0.2.0 lack it.

The engine of 0.1.0 wrote the nine logs of `KeyListRepairTest`. Seven read correctly, and two are ambiguous. One of those had
been expected to have one reading: a snapshot had dropped the removed object, and with it the proof that its keys changed. It
also revealed a defect in the first scanner, which resolved references to nodes that only the delta itself defines, refuted
every reading, and kept the wrong keys.

A correct delta of 0.2.0 can be reported too, if its handler began before the log's snapshot and both numberings fit. State
that an earlier version read wrongly and then wrote to a snapshot leaves no evidence.

We then read every path by which this version could lose the evidence. A snapshot does not begin, and lifting the quarantine
revokes the lease, so the next load sets it again. An export did lose it: the line held one reading, and the import ran it, at the
latest after the next deploy. The export now adds an operator's quarantine whose reason lists the possible keys.
