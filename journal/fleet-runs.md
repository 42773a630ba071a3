# 200 workers on separate machines, with the clocked connection

## The question

On one 32-core machine, 23 JVMs and the load generator use 27 cores, and every thread waits for a core. That machine cannot show whether
one leader's link carries 200 workers, what period the clock chooses over a real round trip, or how long a failover takes when the
survivors have spare cores. 200 JVMs under this load need 20 machines of 8 cores.
