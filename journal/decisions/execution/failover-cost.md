# A failover that does less work

Version: 0.5.0.

At the full load, a worker's failover took [1.2 to 1.5 s](../../measurements/0.5.0/first-full-load.md), on a machine with few idle cores.

| Change | Why |
|---|---|
| Followers keep the saved logs of resident objects in memory | Reading them from RocksDB was the longest step |
| One command passes all objects, and is encoded while the lease runs out | The sequencer visited each object several times |
| A plan is completed at the expiry | The rest took the slow path of unowned objects |
| Ticks yield to a failover and to a new leader | They can wait, and are about half of the load |
