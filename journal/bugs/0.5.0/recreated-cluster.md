# A surviving worker joined a cluster that was created again

Four workers of one benchmark run were left running while the store nodes were emptied and created again, with the same cluster ID and credentials. They joined the new cluster, and ran its objects on
their cached release 1, which was another world's: calls failed with `Release 1 has no type entity`. With the same types, the wrong scripts would have run without an error.

The shard map now has a random `creationId`, and a process refuses store nodes with another one, as it does for another cluster ID. `RecreatedClusterTest` fails without that check.

## Store nodes did not compare the `creationId`

Found by a model that reviewed that fix. Suppose that no volume mounts, an operator runs `cluster create` all the same, and later mounts the real disk of one node. On real processes that node exited with
"was replaced ... can never be used again ... start this one with an empty directory", which tells the operator to erase the real world. By reading, both sides had also adopted the other's shard map and catalog before
that, if it had the higher version, and a catalog deletes replicas.

`ClusterAdmission` now refuses such a peer before anything is adopted, and names the cause. A node adopts only the map of a peer that has joined, because a creator that crashes before saving draws another ID.
`RecreatedStoreTest` failed with the misleading message before.
