# Links, and what happens after one breaks

Version: 0.1.0.

**Problem.** Executors, gateways, channels and the control group all need the current leader, and all must recover when
frames are lost. Four recovery protocols would be four sources of bugs.

## Finding the leader

- Redirect hints ("not leader, try X") need an answer from the old leader. A paused one gives none, so each client would
  wait for a timeout.
- Asking the control group puts it on the failover path.
- **Chosen:** each client holds a connection to every store node, and a node announces `(group, term)` when it starts to
  lead. The highest term wins, one network delay after the election.

A link is a FIFO stream to one term. It loses messages only by closing, so each client has one recovery rule: send
everything outstanding again on the next link.

## Duplicate deliveries

The design had each activation remember the inputs of its unacknowledged turns, to ignore a second delivery. That costs
a hash set operation per turn. Instead `Attach` names the last sealed batch, and the leader delivers nothing until that
batch is applied. Its queues then hold no input that the executor has taken, and the executor needs no such set.

Races found on paper while writing this:

1. An acquisition proposed for the old link commits after the new link has compared leases, and the object is owned but
   never granted. The attachment therefore passes through the log as a barrier.
2. An `Attach` that a partition delayed arrives on the old connection after the new one, and displaces the live session.
   Renewals use another link, so the registration would live on with no deliveries. A registration without an attached
   session for 10 s is no longer renewed.
3. A new leader answers `not_found` while the owner is about to resend the record that creates the object. Such verdicts
   wait until the owner has resynchronized.

## Reads

A read needs a quorum's confirmation after it arrived. Under load the next log entry's commit is such a confirmation, so
reads cost no round of their own. Renewals use a separate round, so that they never wait behind a large entry.

## A worker that hears nothing

When only the direction from store to worker failed, the worker ran nothing, but its renewals still arrived. It kept its
objects until the connection timed out, about 10 s. The shard could have detected this from acknowledgements in the
renewals, but would then have to stop confirming a lease before expiring it. The worker now simply sends no third renewal
while two are unanswered: a link loses nothing, so more would not be answered sooner. To the shard it is a silent worker,
at most 500 ms later. In the simulator, its objects have other owners within 2.8 s (`OneWayPartitionTest`).
