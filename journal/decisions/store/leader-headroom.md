# A leader is judged by its headroom

Version: 0.5.0.

## Problem

At [ten times the full load](../../measurements/0.5.0/scale-ten.md), one shard fell behind in two of three runs. Its sequencer needed 3.3 µs per record, and the others about 1.8. The machine had
little steal time and short round trips, so `LeaderPolicy` saw no symptom. A loop of fixed work took 0.42 to 1.46 CPU seconds on machines of one model.

## Options

| Measure of a replica's speed | Assessment |
|---|---|
| The sequencer's CPU time per applied record | Rejected. A leader also routes and delivers: it used 0.48 cores where its followers used 0.25, and 0.54 against 0.32 in another run. That factor varies as much as the difference to be found |
| The CPU time of parsing, which every replica does | Rejected without being built. A leader parses small frames on several threads, and a follower whole entries in one loop |
| A trial: hand over when saturated, and keep the best leader | Rejected without being built. Under a real overload it would interrupt the shard two or three times |
| **The CPU time of a fixed task** (`SpeedMeter`) | Chosen. It is the same work in both roles: 1,000 cache misses, each followed by arithmetic, ten times a second while a sequencer is busy. That is 0.4% of a core and 8 MiB |

A speed alone is no reason to move: an idle shard gains nothing. So the policy compares **headroom**, the share of time in which a node gets a processor, less the load that the sequencer would have there.
Queueing delays are inversely proportional to it. The earlier rule for steal time is its special case without load, and has the same threshold, 60%.

| Against oscillation | Why |
|---|---|
| The load counts only after 2.5 s of saturation, and then as 67% | A successor must be 1.5 times as fast; see below |
| The successor must have compiled the leader's code | Interpreted code is slower than any processor, and the JIT distorts the task |
| A successor that lacks headroom within its first minute stays (`SlownessHistory`) | The slowness then follows the role, as through sibling hyperthreads |

A first formula multiplied the two shares. On paper it kept a throttled leader whose followers were a third slower, because their predicted load reached 1.

**The first version moved leaders on noise.** It counted any load, up to 75%. On 48 virtual machines during an import, at loads of 0.27 to 0.63, it made over 12 transfers in a minute, one of them back after 13 s, and the import failed. Under the mesh at scale 5, it made 12 in five minutes, and each stalled commands for 2 to 10 s.
With a load subtracted, ordinary differences in steal time (24% against 7%) were enough. The task took 364 to 521 µs there, and longer on leaders than on followers, which the runs on one machine below had not shown.

## Results

| Test | Result |
|---|---|
| A model with the production meters and policy, and samples that vary by a third (`SlowProcessorTest`) | A leader that becomes 1.8 times slower hands over within 5 s, to the fastest replica. No further transfer in 15 minutes; none for a difference of 15%, or at a load of 30% |
| Real processes, `bench store` on 8 shared cores. The leader's JVM was denied the C2 compiler, which costs CPU time and no steal time | Its task took 1,946 µs against 373 and 379. It handed over 2.4 s after the followers' warm-up, which had taken 36 s on those cores. One run |
| Does the role bias the task? Three healthy nodes on the same cores, in three runs | Leader 364, 655 and 701 µs; followers 392, and 621 to 695. The two followers of the first run above agreed within 3% in ten readings |

That run on real processes was of the first version, at a load of 0.42, which no longer moves a leader. With the final rule and a saturating load, the task took 1,859 µs against 406, and the leader handed over 0.7 s after
its successor's warm-up, which took 30 s. In two earlier attempts, the task had probably been compiled before the compiler was denied: it took as long as the followers', and the leader stayed for the whole minute.
So a slowness that the task does not share moves nothing.

**Not shown:** that the task is slow on the virtual machines where the problem was seen. The gauge `leasehold_store_processor_task_seconds` and the log line of each transfer have its time.

## The range balancer stays as it is

It moved its first range 100 s into that run. By its code, it needs 30 s in which a shard is busy and has more records than the mean, and a saturated shard has fewer. Weighing the records by each leader's task time
was rejected without being built: hosts change every 20 to 60 s, a move takes longer than that under load, and its copy yields to the very congestion that it should end. A shard whose three replicas are all slow therefore stays slow.

## A lossy link

On separate machines, a leader that lost 5% of its packets handed over after 8.3 s. Statuses give ten samples a second, and both links had to show three losses in 3 s at once.

| Option | Assessment |
|---|---|
| Bursts of probes, as for workers | Rejected on paper: 3.6 s, since the first loss still has to be met by chance |
| The workers' probes | Rejected on paper: a pause of the leader, or of a machine with many workers, looks the same |
| **The machine's share of retransmitted TCP segments** (`RetransmissionMeter`) | Chosen, from 2% and twice the peer's. A busy leader sends over 10,000 a second, so the average takes about 1 s. Loss toward the leader shows on both followers, and so counts against the same links |

The statuses remain for idle nodes, other systems and proxies. `chaos` imitates loss by delays, which cause no retransmission, so only unit tests cover the new path on one machine.
