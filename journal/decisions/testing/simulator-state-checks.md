# Checking the shard's state in the simulator

Version: 0.2.0.

## Problem

The simulator checked only what clients saw. Delivery on append, messages that move to storage and copy-on-write
checkpoints can all go wrong without changing a history: a checkpoint is wrong only if a replica restarts from it and then
leads. The old seeds also missed the new code. Their heap was 2 GiB, so nothing moved to storage, and a commit took one
round trip, so no chain was more than one hop ahead of it.

## Decisions

**Three depths of checks.** The leader's queues are walked after each of its tasks; each shard has its own simulated
thread, so only the shard that ran is checked. Resident headers and counters are hashed after each entry. All content,
storage included, is hashed at checkpoints and every 512 entries. The first replica at a log index sets the expected hash.
Three seeds took 976, 2,429 and 1,033 ms with the checks, and 705, 1,659 and 728 ms without (C1, under a profiler), with the
same trace. Tests with thousands of objects leave the checks off.

**Faults aimed at chains.** A random kill rarely hits the milliseconds in which a chain is uncommitted. The double failures
start two chains and follow 2 to 20 latencies later.

**Overload needs a cost.** Simulated code takes no time, so no load overloads it. An executor's thread can now charge for
each reading of the wall clock, of which a turn has at least one. Slowing the whole process would have delayed renewals,
which have their own thread in production.

**Liveness with a faulty minority** keeps its faults until every object has answered. The model moves leadership to the
spared stores, so this tests shards and workers, and not the real probes of reachability.

**A backup is checked, not run.** Its restored state must equal a hash that some replica had, and each channel must satisfy
trimmed <= received <= sent. Continuing the world from it would need a second history.

## Defects found

| Found by | Defect | Fix |
|---|---|---|
| Reading, then a test | An item locked by an exchange holds responses. Two of 700 KB filled its window of 1 MiB, and the decision waited behind them forever | Only responses of up to 1 KiB are held; larger ones are sent to the item again |
| Reading, then a test | Requests held by locked items filled the executor's window of 64 MiB. No object of that executor got another input, nor did the decisions | Requests stop at 48 MiB, small inputs of short queues at 56, and continuations, which may overtake, at 64 |
| Reading, then a test | A new leader read a whole window of stored messages, with payloads, for each receiver: 1,294 bytes allocated per waiting message | Stored messages enter a window only as they can be delivered, and without their payload |
| Seed 3 | A gateway that had been cut off for 2.5 s answered a resend with `outcome_unknown`, against P5 | A resend shares the original's attempts only if it could have been forwarded |
| Reading, then a test | A replica that led again found its previous term's queue entry attached to a message in a backlog, and never delivered the message | Attachments are cleared at the start of a term |
| Reading | Backpressure kept each pair of root and receiver, and merged them twice a second | One entry per root, for the receiver that has been congested longest. With the latest one, a fast receiver would release the root again and again |
| Reading | The last waiting message of a fan-out retained an array with a slot for each of its batch's messages | Groups of 128 |

Rejected for the executor's window: exceeding it whenever it has been full for 200 ms. Slow receivers keep it full too, so it
would grow without bound.

Not changed:

- Resent batches are held per registration, not per object as designed. After a double failure, an executor that depends on
  the lost worker attaches up to 200 ms late. It still reloads only the dependents.
- Requests to a quarantined object become dead letters, which have no limit on disk and cause no backpressure.
- A quarantined object that holds over 1 MiB of responses gets no further message until the quarantine ends, so its callers
  wait instead of failing.

After the fixes, 120 further seeds passed in 124 s on one core.

## Backlogs on a real cluster

1,000 objects tick every 100 ms and send through a relay to a slow sink, 1 KB each. Three stores have 160 MiB of heap each.

- Version 0.1.0, with two shards, lost two stores to `OutOfMemoryError` within 12 s. This version opened that directory with
  the same heap, and another object answered in 48 ms. With ticks paused and a fast sink deployed, the world was idle 11 s
  later, and the sink had all 58,738 messages in order.
- This version, with one shard, had 19,539 queued inputs after 60 s, where unthrottled ticks send 600,000. No store ran out of
  memory, and another object answered in 10 to 19 ms. A fan-out of 900 KB to 600 objects then reached its last receiver within
  7 s, and slowed that object to 270 ms at most.
- Every query of the relay in that run exceeded its timeout of 1 s, so the queue was measured only at the end. The probable
  cause, not verified, is that the relay shared the sink's executor and had a full window of its own.

## The cost of planted defects

Each mutant reloaded every class, and so started the script engine cold.

1. Sharing `protocol` and `script` with all mutants failed: a codec is a hidden class, which only the record's own class
   loader can define.
2. Redefining classes in place with an agent detected the second defect in 0.7 s, and then crashed the JVM (25.0.3) in
   `VM_RedefineClasses::load_new_class_versions` while reverting the third.
3. Reloading only `shard.leader` or `gateway.forwarding`, which have no codecs, left the other mutants at 5 to 11 s each.
4. Kept: all mutants share a parent loader with `protocol`, `transport` and `script`, whose codec generator is changed to
   use a lookup from the record's loader. The rules of early delivery use directed tests instead of seeds. So does the
   backup without held channels, for which a seed search took 39 s.

The 19 defects took under 117 s on two overloaded cores, 87 s of it in the nine searches for a violated promise, whose
seeds now do more work. A gain over the earlier 50 s is therefore not shown.

## The benchmark's respawn check

It had stopped waiting 11 s, and exempted orcs that died in the last 11 s. That is weaker: the exempt orcs were checked for
neither their respawn nor their room, the last phase of a run is a fault, and in the run of CI every death is that recent. It
now waits until 11 s after the last death that a reply showed, and exempts nothing.

## Large runs

Of 10,048 seeds from 20,000, none violated a promise or an invariant. Seed 27,242 failed the coverage check, because none of its 53 crafts
succeeded; the cause was not investigated. After the last fix, 1,600 seeds from 40,000 passed.
