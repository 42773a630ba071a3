# Tick schedule

Version: 0.1.0.

**Problem.** 150,000 ticks a second must keep their planned times across failover. Each one is a
log record, so whatever the schedule stores per tick is paid 150,000 times a second on three replicas.

## What is stored

| Option | Bytes per tick (counted from the encoding) | `ctx.elapsedMs` |
|---|---|---|
| Next and last tick time in every record | 14 | real |
| One anchor (tick number, time), nothing per tick | 0 | planned only: a tick after a 5 s failover would see 2000 |
| **Lateness of the tick, relative to its planned time** | 3, or 4 from 128 ms | real |

The third is used. Loading replays the latenesses from the last absolute schedule, which a snapshot
or a restart of the schedule writes. A seeded test compares the loaded schedule with the live one
after each of 2,000 random records.

## Which clock

Planned times must mean the same on the next worker, so they are wall-clock times. A timer wheel on
the wall clock would stall for an hour if the clock jumped back an hour. The wheel therefore runs on
the monotonic clock and only says "look at this activation again", 5 s ahead at most. The activation
then compares its schedule with the wall clock. A planned tick more than one interval plus 1 s in
the future, or more than 60 s in the past, restarts the schedule. The same wake-up serves timers,
snapshot chunks and idle release, so an activation has one wheel entry and no timer object.

That was not enough. Simulator seed 35 set a timer on a worker whose clock was 2 h ahead; the next
owner fired it 2 h late. A wrong clock must not enter durable times at all. Each lease renewal now
returns the time of the store's majority, and a worker that is more than 1 s off uses that instead.

## No storm after a stop

A restarted schedule goes to the object's next phase slot (50 per interval, by hash of the ID), not
to "now". Objects that are loaded together therefore tick spread over one interval, once each.
Catch-up after a shorter stop is limited by one rule: a tick runs at least half an interval after
the one before. Ticks that fall due during `ticks pause` are skipped and use up no number.

## The version that clients see

The shard requires every record to raise the object's version, and the first implementation
returned that number to clients. Reading the idle-release path showed the defect: `inspect`, 30 s of
thought, then `object edit --expected-version` would always be refused, because the release of the
lease is a record too. The object log now has a version of its own, at 1 byte per changing record.
