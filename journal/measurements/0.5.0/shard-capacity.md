# The mesh's capacity on 1, 4 and 8 shards

## The questions

They need separate machines, because on one the shards share their cores. [The first runs](cells-on-separate-machines.md) left them open.

1. Why did the p99 of the mesh at scale 2 rise to 10 s on both 4 and 8 shards?
2. Does the capacity grow with the shards, if each brings its own store nodes and workers?
3. Why do clients leave separate gateways that have not failed?
