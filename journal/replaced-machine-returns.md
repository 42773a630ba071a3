# A replaced store machine that booted again split its shards

**Found by** a model checking histories. It replaced a machine as the manual says, let the old one boot again, restarted another node and cut one link.
Two majorities then acknowledged writes, each with its own process named `store-1`. Three of four runs lost 10 to 24 writes, and 0.3.0 lost 16.

**Cause.** Raft counts names. The recovery gate makes an old disk harmless, but assumed that the previous process of a name had ended.

**Fix.** `Incarnations` gives each process a number above its predecessor's. Peers spread the highest number of each name and close the connections of lower ones.
A process takes no number while a peer reports a running one of its name. One that learns of a higher number closes its replicas, waits in the same way,
and passes the gate again. The peers whose reports open a gate have thereby fenced every earlier process.

A model testing this fix found three gaps. With the numbers only in memory, two restarted peers accepted a cut-off old process again, and ten writes were lost; each node now saves them.
The waiting process also sent heartbeats and answered `node remove`; it now does neither, and gives workers the other one's address.
It also took the name from a paused replacement while a third node was down, which stopped every shard. A waiting process now takes it only if it reaches most other replicas of each of its groups. The first version of that counted nodes, and a further tester stopped a cluster of four with it.
By reading, it also found that a response to an earlier request still reached the fenced process; its connections now close at once.

| Option | Why not |
|---|---|
| A generation in the data directory | The manual's remedy for empty disks is to return to the original ones, which this would refuse |
| Comparing addresses | Two machines can have one DNS name |
| The superseded process exits | After a step of the clock, the number of a dead process can supersede a healthy one |

**Cost.** A starting node's first connection to each peer is refused, and the next follows after 0.1 s. If its predecessor's connections did not close, it waits
up to 3 s. Status messages have two more fields, and the data directory the file `incarnations`. If the replacement stops, a waiting old machine takes over, as a node with an old disk; by reading, if both have one DNS name, neither is ready until the old one is stopped.
With five replicas, a node that has not reported learns the new number from the others' status messages, so by reading it can accept the old process for one more of them.
The file is written in the background, so that a full or stalled disk does not keep a peer from restarting. By reading, the fence is lost if every peer restarts before that write
succeeds, while the replacement is cut off and the old process still runs.

**Tests.** `DuplicateNodeTest`, `IncarnationsTest`, `SupersededPeerTest`.
