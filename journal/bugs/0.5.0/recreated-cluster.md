# A surviving worker joined a cluster that was created again

Four workers of one benchmark run were left running while the store nodes were emptied and created again, with the same cluster ID and credentials. They joined the new cluster, and ran its objects on
their cached release 1, which was another world's: calls failed with `Release 1 has no type entity`. With the same types, the wrong scripts would have run without an error.

The shard map now has a random `creationId`, and a process refuses store nodes with another one, as it does for another cluster ID. `RecreatedClusterTest` fails without that check.
