# Bugs of volatile state

## A flood of signals made the gateway refuse its sender's call

**Found by** `views.test.js`, which sends 1,000 signals and a call on a new connection.

**Cause.** Until `onConnect` has started, a connection's requests wait in a bounded queue. The signals filled it before the rate limit applied.

**Fix.** Signals may use only half of that queue.

## A player stayed frozen at a zone's border after a worker's kill

**Found by** the final check of `bench zone`: 12 of 3,750 views were wrong.

**Cause.** The signal that removed the player from its previous zone was lost, as signals may be. Of two records of an entity, the gateway showed the one that it had created later, and a snapshot had made that the stale one.

**Fix.** It shows the record that changed last. `SpatialViewsTest` covers this.

## A service's flood of signals delayed the other clients of its gateway thread

**Found by** the flood phase of `bench zone`: clients got 27% fewer bytes, and the median command took 83 ms instead of 23.

**Cause.** Signals have no response, so nothing limited a trusted connection, and it took most of the thread.

**Fix.** A connection is read at up to 50,000 signals a second.

## A write to a copied `SortedMap` or `ByteArray` was lost

**Cause.** A durable handler's copies of the volatile state are frozen plain values, but these two have no plain form. Their copies were ordinary unsaved nodes, which anyone may change.

**Fix.** The nodes of a copy are marked, the one function through which every write gets its transaction refuses them, and storing one in `ctx.state` copies it again.

## A sender's move reordered its signals

**Cause.** The signals of the previous owner and of the next one take different routes.

**Options.** Dropping those of a lower epoch turns every such move into a loss. Making the handoff wait for acknowledgements lets one slow receiver pause the sender's commands.

**Fix.** `SignalOrder`. The first signal to each recent receiver names its predecessor, and the receiver holds it until that has arrived, for at most 1 s. A later arrival is dropped.
A receiver remembers 4,096 senders, and passes them on when it moves.

## A signal overtook a deployment

**Options.** A signal could carry its gateway's version of the settings, but the gateway can be as late as the worker.

**Fix.** `SettingsBarrier`. A shard answers a change of the settings once each executor with objects has confirmed it or has lost its leases. The expected-failure test blocked the worker's link until the
deployment had returned, which now takes a failover. It sends its signals at the moment of the response instead, and a second test keeps the link blocked.
A first version also confirmed the settings of each attachment. That one message more made a tick 8 ms late in `TicksAndTimersTest`, and is not needed, because an executor runs nothing before it is attached.

## A hot swap changed a view's value at the same version

It was documented, but a client that compares versions would keep the old value.

**Fix.** An object whose type has views begins a new version when it adopts a release. That costs one record per object and deployment, at the object's next use. `ViewChecker` no longer excuses a new release.

## A replaced link delivered old signals after new ones

**Found by** `simulate --volatile --moves --seed 1076`, one of its first 300 seeds.

**Cause.** A gateway gave up a stalled link and opened another to the same executor. That still had the first one open, and ran its signals when they arrived.

**Fix.** A link begins with its gateway thread's ID and a rising number, and the executor keeps only the latest.
