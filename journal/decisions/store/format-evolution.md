# Formats that can evolve

Version: 0.2.0. Partly superseded by [Earlier formats leave the commit path](format-migration.md).

## Problem

The codec wrote a record's components in order, with no names or lengths, so one more field made all stored bytes
unreadable. Nodes compared one protocol number for equality, so every upgrade needed a full stop.

## Adding fields

| Option | Result |
|---|---|
| A version in the envelope, passed to the reader | Rejected. Payloads, rows and object log sections are opaque bytes without an envelope, and those of 0.1.0 end up inside new containers |
| Optional trailing fields, present if input remains | Works only for the outermost record, and not in lists |
| A length before each record, or Protocol Buffers | A byte or more for each record on the path of a turn, and a second decoder for the released data |
| A marker that no earlier value begins with | Chosen |

Every value begins with a canonical LEB128 integer or a boolean, so a byte of 0x80 or more followed by 0x00 never
begins one. Those two bytes now precede a record that has added fields with non-default values. A record without added
fields gets the same generated code as before. The one change for all records is a comparison at the end of a multi-byte
integer, which refuses an unexpected marker; it was not timed.

The first idea, a fixed marker, was ambiguous: a record and its first component begin at one offset, as do an empty
variant and the value after it. The marker therefore carries the record's height, which differs among all records that
can begin at an offset. Unknown fields are refused, not skipped: a replica that skipped one would diverge.

## Negotiation

A version per connection was rejected, because payloads are relayed and stored: what two nodes agree on says nothing about
the third that reads it later. The cluster has one active version, in the world settings, so each shard sees the switch
at one position in its log. The handshake only keeps out a node that lacks it.

The control leader switches by itself when every registered node supports more. An operator's command would allow a
longer trial, but a forgotten one leaves new features off; one old worker gives the same trial. A down node counts, since
it may only be cut off. An old worker that connects just before the switch and has not registered yet is disconnected by the
next heartbeat check, within a second of the peer learning the version.

No format 3 exists, so the test's later nodes differ only in the number that they announce.

## Freezing 0.1.0

The first fixture caught a trade by killing a busy cluster, which cannot select what is open. The new one uses an
interrupted import: messages to a reserved ID wait indefinitely, so each handler is suspended at a chosen `await`.
Quarantine could not do that, as it fails calls and turns sends into dead letters; it holds only the undelivered responses.
The same scenario is written twice: with a snapshot after every entry, and after a restart with no snapshot. The
archive of 139 KB has 22 suspended handlers on two releases, and 168 queued inputs.
