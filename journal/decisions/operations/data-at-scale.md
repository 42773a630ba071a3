# Data commands with bounded memory in the nodes

Version: 0.5.0.

Ten times the objects may take twelve times as long, and no node's memory may grow with them. A run with a small store heap showed that neither held: see [the measurements](../../measurements/0.5.0/data-commands.md).

| Problem | Decision | Rejected |
|---|---|---|
| A shard counted only the bytes of logs as unsaved. A reservation has none, so millions stayed on the heap until the next timed checkpoint | Each changed inactive object counts as 1 KiB, so the existing checkpoint and its backpressure bound them. That also covers bulk sends and index builds | A limit in the import, which would leave those out |
| Once the block cache could not hold all files' filters, a lookup read a whole filter and index, for about 300 µs | Partitions of both, in a part of the cache that data cannot take | Keeping them outside the cache, where they would grow with the data |
| In file order, each line cost a random read of its reservation | IDs are reserved in sorted order, and lines are sorted within a window of up to 512 MiB | A total order, which needs a temporary copy of the file and random reads of it |
| One thread decoded and formatted every object | Batches on all processors, handled in order. The files were byte for byte those of the earlier command, on 200,000 objects in three shards | |
| The audit kept several map entries and strings per object | IDs become indexes into primitive arrays | An external sort, which would bound the command's memory too |
| A page could be requested only after the previous one had arrived | The shard lists where its next eight pages end, and four are read at once. That scans the headers twice | Reading ahead in the shard, which needs state per reader and overlaps only two stages |

## Resent batches

After an election, a resent batch reports the objects that its first attempt created as existing. The import counted them so, and above 100 items it audited the whole world to learn their holders. On 16 shards with
20,000,000 objects, another election then cost it that cut, and it failed. A worker now compares the stored log of each unexpectedly existing object with its line, and every audit starts again if it loses its cut.

Assuming that a reserved object is the import's own would miss a concurrent import of other content. An object that a call has changed between the two attempts, or whose line has over 8 MiB, still counts as existing.

## What remains

- The commands keep every ID in memory, and the import also a few objects per line.
- A backup reads one page per shard at a time.
- No command was timed beside the full load of players.
