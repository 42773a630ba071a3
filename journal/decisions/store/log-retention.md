# How much log to keep, and who leads after a restart

Version: 0.3.0.

## Problem

A leader wrote no snapshot for 6 GiB of log while a peer was down, and for 16.5 GiB while one was connected but behind. A follower
with a full disk counted as catching up, so the leader filled its own disk of 320 MiB in 60 s. Opening a replica created a working
copy of its database, so neither could then report its position, and freeing the follower brought no leader back.

The same rule lengthened restarts. At scale 1, opening and replaying took 24 s, because a replica with 50 s of log to replay was
elected over one with 20 s.

## Retention

| Option | Assessment |
|---|---|
| A fixed reserve of free space, or a ballast file | No size suits both a disk of 320 MiB and a snapshot of 6 GB |
| Write snapshots but keep the log | JRaft truncates at each snapshot |
| Keep nothing for a peer that is down | A restart of a few seconds could cost a copy of the whole snapshot |
| Keep it for peers with progress in the last 30 s, and limit the log to a fraction of the free space | Chosen. The limit also helps a small disk without any fault |

A replica now checks its snapshot with a read-only RocksDB, which writes no file. That was not enough: a full replica opens, passes its
gate and fails again within about 100 ms of every 2 s. So the supervisor answers with the stopped replica's last report.

One run with three processes, each on a tmpfs of 120 MiB, under `bench store` with 2,000 objects: while one follower's disk was
full for 25 s, the leader kept 38 to 63 MiB free and committed throughout. The leader's disk was then filled too, and the follower's
freed. The group had a leader and two current replicas within 5 s.

## Who leads after a restart

| Option | Assessment |
|---|---|
| Rank candidates by the age of their snapshots | Only a replica with the longest log can win, and after a crash the logs differ by an entry or two |
| Transfer leadership after the election | JRaft refuses until the leader has applied an entry of its term, which is after the replay |
| The replaying leader sends `TimeoutNow` to a follower that has finished | Chosen. It needs no estimate, and also accounts for slower machines |

Opening no longer reads the segments that the snapshot covers, which are at least half of the log.

One restart of three processes on 2 shared vCPUs, with 114 MB of segment files: the JVMs had started after 3.4 to 3.7 s, the elected
replica handed over at 6.2 s, and its successor led at 6.4 s. The gains were not measured separately, nor at scale 1.

## Other bounds

RocksDB's `WriteBufferManager` bounds the memtables of all groups. Its own stall was rejected on paper: it ends only when memory is
freed, which a failed flush never does. The writer instead waits for its own flush, which can return an error.

`corrupt/` keeps two copies per replica. Keeping the newest ones would let a series of damaged snapshots from a peer evict the only copy
with acknowledged writes, so the first since the node was last up to date stays.
