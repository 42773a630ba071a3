# A restarted replica does not trust its disk

Version: 0.1.0.

## Problem

Raft assumes that a replica remembers its votes and acknowledgements. With replicas A, B and C, where A and B hold a
write, a B that returns with an old disk can elect C and the write is gone. B cannot detect the rollback.

## Options

| Option | Outcome |
|---|---|
| Refuse votes until caught up (the spike) | Deadlocks after a restart of all nodes, and B can still acknowledge a deposed leader |
| Gate only an empty disk | Misses a restored volume or VM image |
| Collect term and last position from peers that intersect every majority | Chosen |

After the reports, the replica records a vote for itself in the highest term and refuses vote requests, its own
included, from logs behind the highest position. This is enforced in our RPC layer, so JRaft is unmodified. The cost:
with one node down, a second that restarts stays out.

Details that came from reading JRaft 1.4.1:

- A leader may hold B's acknowledgement of an entry that it has not synced yet, and commits when its own sync ends. Its
  report therefore covers its log in memory, not only its disk.
- A sole voter elects itself without any RPC, so the filter cannot stop it. That case waits for all known nodes.
- A follower refuses pre-votes from outside its configuration. An empty replica gets the reported one.

## Bootstrap is a special case of recovery

The first sketch gave all replicas an initial configuration when every report was empty. That silently recreates a
shard as empty if its three disks are wiped while other nodes survive. Instead one node writes a snapshot at index 1 for
every group, and the others are ordinary empty replicas. Restore uses the same path, and every cluster start exercises
snapshot installation.

## Bugs

| Bug | Cause | Found by |
|---|---|---|
| No candidate was ever eligible if the longest log was lost after being reported | The minimum position was fixed for the life of the process. A leaderless replica now repeats the query | A second model reading the code |
| A leadership transfer left the group without service for good | Wrong guess: JRaft does not run a data entry's closure on success, the state machine must. The transfer waited for that closure | `StoreNodeTest`, and the same reading |
| A received snapshot stayed on disk until the next restart | JRaft never closes the reader that it passes to `onSnapshotLoad` after a download | `StoreNodeTest`, waiting for the directory to change |
| One damaged byte in a snapshot's metadata file made the node exit at every start instead of rebuilding | JRaft's parser trusts the lengths and type name in that file and throws unchecked exceptions. The file is now checked first | `chaos` with disk corruption |

## Empty nodes and five replicas

With one of three nodes lost and another restarted, the remedy is an empty node under the lost name. Checking whether
that is safe found three cases:

| Case | Before | Now |
|---|---|---|
| One empty replica; the others have their disks | Safe: every write is on one of them | The waiting node and `node remove` name this remedy. If the group had no leader, the log says that it relies on the other disks |
| Two of three empty, as after a failed mount | They elected the survivor, however far behind, without a message | The gate stays closed until an operator accepts the loss |
| Two of five empty | Each counted the other among its three reports, so both could miss the only other holder of a write | An empty replica's report counts only once all voters have reported |

My first rule, "refuse if most reports are empty", was wrong twice. A new cluster looks the same, so a log with no write
since its creation is exempt. And two existing tests find corruption on one node while another is being rebuilt, where
nothing is lost. A node therefore keeps an upper bound of what a discarded replica acknowledged, from memory or from its
intact log, and counts as empty only if no reported log reaches that bound. Both tests pass unchanged.

Two rolled-back disks of five cannot be recognized, so a gate that has three reports waits 1 s for the fourth.
"Votes only after it has caught up" remains implemented as "votes only for a log as complete as those reported", for the
reason in the first table.

The replica count travels in the member records, and the highest value wins. That needs no agreement, lets an existing
cluster go from three to five, and keeps one wrong option from removing copies.

## Not covered

The report of a peer is trusted. If two of three disks are rolled back, writes that only those two held are lost without
an error. So are those of two wiped nodes, if the third has been down since before the cluster's first write.
