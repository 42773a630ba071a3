# Store membership without the control group

Version: 0.1.0. Partly superseded by [A voter is a data directory](voter-identity.md) and [Moving replicas](replica-moves.md).

## Problem

Store nodes must be added and removed under load, and each group must know where its replicas belong. The design put the
shard map in the control group.

## Options

Neither was measured; the choice is about dependencies.

| Option | Assessment |
|---|---|
| A map in the control group, with a controller that issues moves | The control group needs addresses and a placement of its own before it can run, and a repair would depend on its health |
| Members spread by status messages, placement computed by each leader | Chosen |

The member list is only an address book and the input of a deterministic placement function. Quorums come from each
group's Raft configuration, so nodes that briefly disagree about members can cause a needless move but no unsafe one.
Clients need no map, because leaders announce themselves.

Removal is permanent. Otherwise a removed node that restarts with an empty disk would add itself again.

## Weakness

The placement balances replica counts greedily, so a change of members can move more replicas than the minimum. Plain
rendezvous hashing moves the minimum but is uneven with a handful of shards. Moves are not throttled, beyond one voter
at a time per group.
