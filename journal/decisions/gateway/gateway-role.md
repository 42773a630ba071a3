# Gateways as a role, and their failure detector

Version: 0.5.0.

**Problem.** The gateway lived in the worker. A worker's death closed its players' connections, and their reconnects arrived during the failover. With cells, a worker's gateway would also
have connected every worker to every leader again. A separate gateway has no registration, but P5 relied on one: the gateway forwarded only under its worker's lease.

| Failure detector | Assessment |
|---|---|
| Pongs from the leader's node, as in the prototype | A leader without a quorum still answers them |
| Probes on each forwarding link | Tests the real path, but a busy gateway thread or a withheld frame permit would look like an outage, and overload would become `unavailable` |
| A lease without a registration, in the existing renewals | Chosen. It inherits the lease thread, the quorum rule, the fallback connection and the store's clock, and costs a worker no message. The leader's part is six lines |

Both kinds of gateway use it. One behavior changed: a worker whose registration has expired now forwards calls while it registers again.

A built-in gateway links to shards outside its cell only while it has clients. That is all or nothing, because hashed IDs take any real client to every shard.

Leadership counts gateways separately from workers. In one sum, two gateways that are cut off from a leader would be lost among 30 workers, and no client would reach the shard.
