# Sends after an accepted data loss were dropped

**Found by** a model testing the store.

**How it showed.** After `node recover` from a replica that lacked N sends to another shard, the next N sends to that shard were saved,
acknowledged and never delivered. Reading the code showed three relatives: a receiver that had missed 2^22 messages dropped every later
one, a reused chunk ID could throw on every replica, and a control group behind a shard's settings had all calls refused as stale.

**Cause.** An outbox's sequence numbers went back with its log, but the receiver's did not, so it took new messages for duplicates.

**Fix.**

- While a node runs with an accepted loss, each of its terms begins with the command `SkipSequences`. It raises every outbox's next number by
  at least 2^34, and to a multiple of the time, which covers a survivor that has also missed an earlier recovery.
- A receiver skips any gap. A source sends in order, so the missing numbers never arrive. Earlier log entries apply as they did.
- A shard answers older settings with its own, and the control group adopts them. A lost release becomes a copy of the active one, because
  a shard rejects records of a lower release number than the object has run on.

| Rejected on paper | Why |
|---|---|
| Ask the receiver for its position on each new link | New sends would wait for an unreachable shard, or have to be renumbered in storage |
| Skip in every term | Every message ID between shards would take 9 bytes, and correctness would rest on the clock alone |

**Cost.** Two new commands and four added fields. After a recovery, the ID of a message between shards takes up to 8 more bytes.

The first version left a race: only the nodes on which `node recover` ran knew of the loss, so if one was killed before its first commit, a
replica that had copied it could lead without the skip. Status messages now carry the flag, and peers keep it until its node has recovered.

**Tests.** `RecoveringPeerTest`, `AcceptedDataLossTest`, and `ControlGroupTest.continuesFromTheSettingsOfAShardAfterLosingEntries`.
