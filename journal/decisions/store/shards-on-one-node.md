# Frame periods per shard, and channel sockets off the sequencer

Version: 0.5.0. It extends [the clocked connection](clocked-connection.md).

## Frame periods

**Problem.** A store node had one frame period, one congestion flag and one permit rule, and all followed its slowest sequencer. It also counted every connection as a worker. With cells, most of a node's
connections go to followers and are idle. Both were found by reading, and in the prototype of cells.

| Option | Assessment |
|---|---|
| A connection per shard and node | Independent, but multiplies the packets of a small cluster with many shards |
| A connection follows the slowest shard that it uses | Enough for a worker of one cell, but a gateway uses all |
| It follows the fastest | Then nothing bounds the queue of the slow shard |
| It follows the fastest, and the header names the congested and the stalled shards | Chosen. An executor holds back its batches for a stalled shard only |

A gateway's calls to a stalled shard are not held back while it also uses another shard of that node. Its admission limit and the node's input budget bound them.

In virtual time, a stalled sequencer now delays none of 3,000 messages to another shard on the same connection, and 176 idle connections leave the period at 2 ms instead of 6.

## Channel sockets

**Problem.** A leader compressed, encrypted and wrote its transfers to other shards on the sequencer. In the prototype, on separate machines, that was 28% of the sequencer's time.

`bench --workload mesh --scale 0.06 --shards 3 --workers 3 --tls`, alternately, on 8 cores of a saturated machine. The cores are sums over the three leaders.

| Sockets on | Sequencers, cores | Channel threads: running; in the run queue | `touch` p50, ms |
|---|---|---|---|
| The sequencer, first series | 0.43, 0.52, 0.48 | | 295, 174, 174 |
| Threads at normal priority | 0.35, 0.32 | 0.07, 0.06; 0.60, 0.69 | 565, 414 |
| The sequencer, second series | 0.57, 0.51, 0.78 | | 338, 717, 110 |
| Threads at the sequencer's priority (chosen) | 0.47, 0.57, 0.45 | 0.10, 0.12, 0.09; 0.09, 0.08, 0.09 | 393, 342, 291 |

The channel threads take about a sixth of the work that the sequencers did. The total does not fall, and the latencies vary too much to show a difference. A third run at normal priority was abandoned, because the machine was overloaded.

I had first kept the threads at normal priority on purpose. They then waited ten times as long as they ran, and every hop between shards waits for them.
