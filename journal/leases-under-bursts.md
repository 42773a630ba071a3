# A healthy worker lost its lease when its renewal connection stalled

**Found by** a model that read [an earlier measurement](recovery-on-separate-machines.md). On separate machines with 8 vCPUs on shared hosts, one
healthy worker lost its lease at 112,000 commands/s, and three did at 228,000.

**Attempts.** Each ran `bench --stored-objects 1 --faults burst` with two bursts on one 32-core machine, with collection logs. No lease expired, and no check failed.

| Setting | Offered per second | Useful answers per second | Longest collection |
|---|---|---|---|
| Scale 1 | 98,000; 104,000 | 85,000; 70,000 | 290 ms |
| Scale 1, TLS, worker heaps of 1,100 MiB with two collector threads, bursts of 25 s | 69,000; 80,000 | 27,000; 31,000 | 652 ms |
| Scale 0.25, TLS | 52,000; 59,000 | 52,000; 59,000 | Under 500 ms |
| Scale 0.25, mesh | 55,000; 60,000 | 55,000; 59,000 | Under 500 ms |

The generator shares the cores, and could offer no more. Only the first two settings overloaded the cluster.

**Cause.** Renewals have their own threads and connections on both sides, so they wait behind no other traffic in a process. They are a thin stream, however, in which TCP
repeats a lost packet only after a timeout that doubles from 200 ms. In the simulator, holding back only that connection for 1.4 s, as three losses do,
expired the lease although the data connection was healthy. This fits a saturated network, but no capture shows that it caused the earlier expiries.

| Option | Drawback |
|---|---|
| Count the worker's data frames as signs of life | An executor stops sending when its lease lapses, so this adds only 0.4 s |
| A longer timeout | Delays every failover of a paused or unreachable worker |
| A second renewal connection | It is as thin as the first |
| Always renew on both connections | Doubles the renewals |
| **Renew on the data connection while a renewal is unanswered** | That connection gets no permit while a sequencer is 100 ms behind, so both can still be late at once |

**Fix.** The lease loop has a stream of its own in the data connection, and sends a `FallbackRenew` there with each renewal whose predecessor is unanswered.

- It is as safe as any renewal: the leader extends its timer before it answers, and the worker counts from the send time. Both keep the later deadline, so order does not matter.
- Only one is outstanding, and it leaves with the second unanswered renewal. A worker that hears nothing therefore falls silent no later than before.
- The leader answers at once, or says that it cannot. Waiting for a quorum would have displaced the renewals that wait on the other link.
- The first version let a late renewal cancel a [pause](forced-collection-outlasts-lease.md) that a later one had announced. The leader now keeps the report that was sent last.

In the simulator, a successor had the object 0.5 s after a kill, 1.1 s after a pause and 1.3 s after a one-way partition, both with and without the fallback.
A worker that is killed while its renewal connection is stalled counts as silent, which took 1.1 s. 3,000 seeds passed.
On real processes, a proxy held back one worker's renewal connection for 5 s. That caused three expiries with 0.3.0, and none with the fix.

**Cost.** One message type, and one link per worker and shard. A worker whose connections both stall for a second still loses its leases, because that cannot be told from a pause.
The bursts on separate machines were not repeated.

**Test.** `RenewalTest`.
