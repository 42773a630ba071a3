# Queries that write nothing

Version: 0.2.0.

**Problem.** A client's query that called another object became a logged handler: three records, two messages and replay
data per call, although nobody needs any of it after a failure.

## Design

The leader routes such calls and responses in memory (`NestedQueries`). Each response adds its object, epoch and version to
the read set of the client's answer. The answer leaves when all are committed and a quorum has confirmed the leader. If a
lease ended first, the query runs again. `ClientRequestTest` runs a chain of four calls: it appended 9 log entries as a logged
handler, and appends none now. Throughput was not measured alone.

| Question | Options | Choice |
|---|---|---|
| When to check a callee's version | Hold each response until it is committed, with no read set; or once, at the answer | At the answer. Holding costs one commit per hop on a busy object |
| Order after the caller's earlier sends | Ignore it; track what is routed; or wait for the caller's version | Wait. Most objects are committed already, and FIFO per sender is documented |
| Other shards, a backlog at the target, over 4 MiB of calls, a pending creation, a deploy or migration | A mechanism for each; or run the whole query again as a logged handler | Run it again. A query has no effects, and the logged path must stay for handlers that 65e9703 suspended |
| Handler IDs | A table from delivery to handler; or the negated delivery ID | The latter. No such handler outlives its link |

On several shards, most nested queries therefore run twice. That is the cost of having no unlogged channel between leaders.
`MutationTest` removes each of the four conditions (commit, epoch, quorum, order), and a scenario fails for each.

## Calls that nobody waits for

A deadline inside each delivery was the first idea. A retry extends the deadline at the leader only, so the executor would
reject a call that is still awaited, and a second delivery would lose its position among the client's calls. Instead the leader
sweeps its calls every 50 ms, in steps of 2,048, and sends a withdrawal. That costs a timely call nothing. The input stays in the
delivery window until the executor rejects it. Before, a read that timed out freed the window while its bytes were still in the
socket buffer of a stuck executor.

Strict priority of messages over commands would let ticks starve clients and operators, and a weighted choice between two
queues would let a command overtake an earlier message. So a mailbox moves one waiting command behind every eighth message
that arrives. Among objects, those with only commands get one visit in eight. The gain under overload was not measured alone.

Closing the connection of a gateway with many unread replies was rejected: it would send the same reads again. Its requests
are refused from 16 MiB on. Only events, which cannot be refused, close it, at 64 MiB.
