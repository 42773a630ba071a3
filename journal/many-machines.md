# 1,000 workers, and twice the nodes

## The questions

1. Do 1,000 worker processes run for 10 minutes without a false failover, and how long does recovery from losing 1 and
   then 100 take? A small worker needs about 200 MB, so they do not fit on the 32-core machine with 64 GiB.
2. Does throughput double when workers and store nodes double? On one machine they share the same cores, so it cannot.

The smallest cluster for the first is 11 machines of 8 cores and 32 GiB for the workers, 3 for store nodes and 1 for the
load. The second uses machines of 2 cores: 3 + 3 and 6 + 6.
