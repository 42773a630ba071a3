# Hot swap on the worker

Version: 0.1.0.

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

## A migration that waits for a long handler

Holding back all new work deadlocked on a handler that set a timer and then polled for its effect: the migration waited
for the handler, and the timer for the migration. With `ctx.sleep` it would also stop an object for up to an hour.

| Option (only the last was built) | Drawback |
|---|---|
| Run everything on the old release until no handler is suspended | A busy object always has one, so it never migrates. Every deploy would run some later calls on old code |
| Run everything until the old handlers end, then hold everything | The same deadlock, one generation later |
| The same with a timeout that doubles | Overlapping waits of an hour stop the whole object for an hour |
| Run each new handler provisionally, and hold it if it suspends | Twice the script time, and a 10 ms call waits behind an hour's sleep |
| **Hold all for 1 s, then only the functions of the oldest handler, with a growing timeout** | Callers of a long function wait for up to its duration. One unusual deploy stalls an object for 1 s |

The oldest handler identifies the long functions without measuring anything. A call that another object's old handler
awaits is always admitted, so an object that waits without end can keep a second one waiting. An operator sees both.

The history check "a call sent after a deploy runs the new release" had to follow. It now accepts old code only if the
object's next release migrates it and the history shows that a handler may have been open on it. Our first version
compared the two `stateVersion`s directly and failed 4 simulator seeds: an object that has skipped a release without a
migration waits on the release before that one.
