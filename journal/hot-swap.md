# Hot swap on the worker

## Shards learn of a release at different times

A sender on the new release may call a new method of an object whose shard has not applied the new
settings yet. Every request and exchange step therefore carries its sender's release (1 byte), and an
executor treats the highest number that it has seen as active. This was found on paper.

## Bug: a command sent after `deploy` ran the old release

Simulator seed 1654 reported a call that was sent 7 ms after the deployment had returned, and ran the
old scripts. During a one-way partition, a deposed leader had delivered it under the old settings.
That leader could commit nothing, but the worker's lease was still good, and it resent the record to
the new leader, which accepted it. Fencing checks who ran a turn, not who delivered its input.
`method disable` had the same defect.

| Fix | Cost |
|---|---|
| Deliver a call only after a quorum has confirmed the leader | One more round trip for every call |
| Reject every record of an old release | Each deployment would reload all objects with a record in flight |
| **Reject a client's call in a resent batch if the settings have changed since it ran** | A reload of those objects, only when a reconnect and a settings change coincide |

With the third, the seed's trace shows the rejection for the affected object, and passes.

## A migration that throws

The object could keep running the old release, but then a command sent after `deploy` would run old
code without any sign. Its calls fail instead, with the migration's error. Its state, timers and
ticks wait for the next release.

## Ticks while a migration waits

A waiting migration first held back ticks with all other new work. They were then as late as the
object's slowest suspended handler: up to 2.7 s in a failed run of `hot-swap` on two saturated cores.

| Option | Verdict |
|---|---|
| Catch up faster afterwards | The ticks are still late, and their load comes with that of the migrations |
| Run every tick on the old release | Ticks that suspend could keep the migration waiting for ever |
| **Run them on the old release until one suspends** | The wait grows by one tick handler at most |

Timers and calls are still held back. The effect at full scale was not measured.
