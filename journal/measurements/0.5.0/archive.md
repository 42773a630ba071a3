# The archive and the restore of objects

Single runs on 8 cores of a shared host, where other work often took the sibling threads; `leasehold --version` took 1.1 s. They are of commits 8d956d84 and bebed4ca.
[The design](../../decisions/operations/archive.md) has the reasons.

## The follower

| World | Changing objects | First cut | Later cuts | Follower's CPU |
|---|---|---|---|---|
| `bench --scale 0.02 --stored-objects 2000000 --stores 1`, every 10 s | 6,000 | 140 s, 935 MiB | 0.3 s, 1.5 MiB | 48 s in all |
| `bench --scale 0.15 --stored-objects 1`, every 25 s | 45,000 | 11 s, 39 MiB | 1.2 to 2.8 s, 19 to 20 MiB | 15 s in 3 minutes |
| 2,000 players on three shards, every 5 s | 2,000 | 2.6 s, 0.1 MiB | 0.1 to 0.9 s, 0.1 to 1.5 MiB | |

Its resident size was 0.85 GiB in the first two, with the JVM's default heap. `ArchiveClusterTest` runs it with 256 MiB. In proportion, a cut of the full load would take 10 to 20 s and
130 MiB, or 220 GiB a day. That was not measured.

**The target of a tenth more p99 at the full load was not measured.** At scale 0.15 the load held, with a p99 of 98 ms. The mean of each second's p99 was 89 ms in the 23 seconds
within 1.5 s of a cut, and 63 ms in the other 102. With a cut every 50 s, that is about 4% on average. The host's contention changed p99 fivefold during that run, so this is only an estimate.

A later pair of runs, of commit 1aa55261, used `bench --scale 0.2 --workers 4 --stored-objects 1 --warm-up 50 --duration 150` on 8 cores, which the follower shared. p50 and p99 were
35.1 and 179 ms with the follower, and 33.5 and 183 ms without. One pair cannot resolve a tenth, and the cores were nearly saturated in both, on a busy host with a nearly full disk. The three cuts after the first took 4.2 to 6.5 s and
43 to 45 MiB, at one every 50 s. In proportion, that is 370 GiB a day at the full load, before merges.

One run of 7c3fea9b alternated phases of 18 s: `bench --scale 0.1 --workers 3 --stored-objects 1 --faults archive,archive,archive,archive,archive`, on 8 cores of a saturated host. After the first copy, p99 was 239, 377, 569 and 101 ms
in the phases with a cut, and 283, 105, 75 and 64 ms in those that followed. **That misses the target.** It overstates the cost: each cut took 4 to 6 s of its 18, where the default is one in 50 s, and its follower was
a new JVM on the nodes' cores and disk. The shard's share was not separated from the follower's.

A new leader's comparison was measured only on the small world, where it took 0.4 to 0.8 s. It reads every saved call, of which the full load has about 26,000,000, so the archive
may then have a gap of minutes.

## Commands

| Command | 4,000 objects | 2,000,000 objects |
|---|---|---|
| `inspect --at`, with the JVM's start | 1.1 to 1.5 s, 126 MiB | 1.2 to 1.7 s, 126 to 136 MiB |
| `restore --at` for a local cluster | 2.1 s | 23 s, and 4.2 GB until `cluster up` has loaded them |
| `restore --at --name` for a fleet | | 63 s |

## The rehearsal

Three shards on three store nodes, 2,000 players whose ticks await a call, and 24 clients that mint and pay without a pause. The steps are those of the manual. Between the exploit and the
repair, a shard was added and shard 0 removed. No client's call failed.

| Step | Result |
|---|---|
| `ledger --since --method --group-by object` | The two exploiters, in 4.9 s. Totals of about 105,000 entries took 7.7 s |
| `history` of the destroyed sword | Its holder and destruction |
| `object restore` of the victim alone | Refused, with the holder's name |
| Of four players, with a moved and a destroyed sword | 3.8 s |
| Of the 100 busiest players | 14 s; 5.1 s once a busy object is asked again |
| Of 1,000 players | Refused as busy for 60 s; 7.0 s after that change |
| Of 200 players three times, while a worker and a store node were killed | 4.1 to 8.7 s. The audit passed, its gold equalled the ledger's, and the archive had no gap |
| `restore --at latest`, with the shards 1, 2 and 3 | The same objects, items and gold as the original |

Objects that continuously start exchanges with each other are still refused as busy, because each waits for one that the restore has locked.

## The checks

`ArchiveFaultTest` passed 40 seeds before range moves existed, and 12 since, half of them with moves. It fails if the journal keeps the highest segment instead of the lowest (4 of 4 seeds), or omits
deletions other than headers' (2 of 4). The fault case of `ObjectRestoreTest` passed 25 seeds. In six, the faults outlasted the command's 60 s, and the outcome was unknown until they ended.
