# A voter is a data directory

Version: 0.5.0.

**Problem.** A store node was replaced as the manual says, its first machine booted again, and a partition followed. Each side had a
majority of names, and 0.4.0 lost 55 to 61 of about 117 acknowledged calls in three of three runs. The first fix, `Incarnations`, spread
a process number by gossip. It had two known windows, and let the old machine take the name back.

**Decision.** The Raft configuration names `NODE@DIRECTORY_ID`. A replica refuses a request that is addressed to another directory, so
its response is never counted for that one. A replacement is a learner until it is up to date, and one joint change swaps the two. The
safety of a replacement is then Raft's own: before the change commits only the old directory counts, and afterwards only the new one.
Directories of formats 1 to 4 have the ID 0, which is written as the bare name, so no stored configuration is converted.

The same run now loses 0 of 63 calls, the cut-off side acknowledges none, and the old machine exits at its first contact.

| Option | Why not |
|---|---|
| An ID per process, so that every restart is a configuration change | It would cover copies of a directory too. But after a full restart, or with one node restarting and another's disk full, no quorum is left to make the change. A process must then inherit its predecessor's vote, which needs a fence after all |
| The same, with a larger quorum (3 of 3, 4 of 5) while an inherited vote counts | It needs no fence. But a replica with a full disk can report and cannot acknowledge, so a restart beside it would become an outage. So would the whole copy to an empty node |
| The ID in `PeerId.priority`, which JRaft's `equals` ignores | A swap would be one entry without a joint phase, and JRaft drops a change between equal configurations |
| An ID per replica | A replica that is rebuilt after corruption would lose its vote while it copies. The recovery gate already bounds what it acknowledged |

These were worked through on paper; only the chosen one was built.

**What `Incarnations` still does.** A cloned machine or a restored volume has the same directory ID, and no quorum may exist to tell the
processes apart. The wrong guess was that the configuration would replace the class. It stays for that case, with both windows closed:

- The gate opens only when as many peers as a quorum needs have synced the new number. A restarting peer hears from one of them in its own gate.
- A node sends a new number on every connection ahead of later responses. With five replicas, a leader that the new process cannot
  reach therefore drops the old one before it can combine their acknowledgements.

By reading, one case remains, as it does for any rolled-back disk among five replicas. The leader holds the old process's acknowledgement of an entry that
no other follower has, and cannot reach the new process for the 1 s that the gate waits for the last report. It may then commit that entry with two copies.
A clone of a running machine's memory has the same process number, and is not told apart.

**Groups without enough real voters.** A new or restored group lists placeholders for the nodes that have no directory yet. When the gate opens
although half or more of the voters are placeholders, replaced or declared lost, `listForcedVoters` puts the reporting directories in their place.
The gate's conditions for opening are unchanged, except that another directory always counts as empty.

**Cost.** A replacement does not vote while it copies. With three replicas, a second failure in that time stops the group, where 0.4.0 continued.

## What JRaft 1.4.1 does, from its source

| Fact | Consequence |
|---|---|
| A peer ID may not be a voter and a learner in one change. `addReplicator` keeps an existing learner's replicator, whose acknowledgements never count, and the end of the change stops it. A node that finds its own ID among the learners starts no election timer | A learner has the port 2 and a voter the port 1. One change promotes it, with two replicators for a moment |
| `readLeader` asks only the new voters of a joint configuration | Swapping a voter would let a deposed leader confirm a read with the new one alone. The earlier changes added or removed one voter, so their quorums overlapped. During a change, `LeaderLog` confirms by a log entry. `VoterChangeTest` fails without that |
| `LogStorage.init` must restore the learners too | `RaftLogStorage` did not |
| A failed copy deletes its directory, also with `filterBeforeCopyRemote`. After the first failed file it lists each further one as copied | `ResumableSnapshotStorage` keeps the directory, and checks each file's size and tail before it resumes |
