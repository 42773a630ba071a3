# Cells and gateways on separate machines

## The questions

On one machine, shards share their cores with workers and generators, and 38 JVMs there gave no result. These questions need separate machines:

1. With 200 workers and several shards, do objects still end [short of ticks](../0.4.0/fleet.md#findings)?
2. Does the mesh's capacity grow from 1 shard to 4 and 8, now that each worker serves one shard?
3. Where does the time go on each machine, and does the partitioned generator offer those loads?
