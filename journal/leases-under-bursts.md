# Leases under bursts: not reproduced on one machine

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

**From the code.** Renewals have their own threads and connections on both sides, and the leader does not count the time in which it was stalled.
An expiry therefore needs a second in which the worker's process or its network stands still, or 10 s without its data connection. The leader
cannot tell the first from a pause, after which it must expire the lease. The cause of the earlier expiries is unknown, so nothing was changed.

**In the simulator.** One loss mechanism fits a saturated network. Renewals are a thin stream, so TCP repeats a lost one only after a timeout, which doubles from 200 ms.
Holding back only the renewal connection for 0.6 s, as two losses do, costs no lease. After 1.4 s, as for three, the lease has expired although the data connection is healthy.
`RenewalTest.workerKeepsLeaseAfterThreeLossesOfARenewal` is expected to fail. No capture shows that this caused the earlier expiries, and none of these options was built:

| Option | Drawback |
|---|---|
| Count the worker's data frames as signs of life | An executor stops sending when its lease lapses, so this adds only 0.4 s |
| Renew on the data connection too | In a burst that connection gets no permit to send |
| A longer timeout | Delays every failover of a paused or unreachable worker |
