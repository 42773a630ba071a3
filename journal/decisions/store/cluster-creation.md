# A command creates the cluster

Version: 0.5.0.

**Problem.** The manual put `LEASEHOLD_BOOTSTRAP=true` in the environment file, and asked the operator to delete it later. With that line left and all three
data directories gone, 0.4.0 was ready within 12 s, with an empty world under the same cluster ID.

Empty nodes cannot tell a first start from lost volumes, so the permission must be something that does not persist.

| Option | Why not |
|---|---|
| A node with data refuses the flag | It causes an outage at the first restart, and does not help if the volumes were never persistent |
| A marker outside the data directory | Containers lose it with the volumes, and the credentials are often read-only |
| Running workers veto the creation | They restart in the same power failure |
| A flag with an expiry time | It works, but a chart would compute it anew at each upgrade |

**Decision.** `leasehold cluster create` asks one node, whose permission lasts 2 s. The command changes nothing if any node has data, so an installation hook can retry it.
The variable is no longer read. The flag stays for test clusters that listen on loopback; such a cluster can still be emptied by it.
