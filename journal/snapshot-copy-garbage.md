# Sending a snapshot allocated 500 times its size

Found by a model testing the rebuild of a node. Sending 25 MB made the leader collect 18 GiB.

**Cause.** SOFAJRaft grows a chunk's buffer by 1 KiB at a time, and chunks have 1 MiB.

**Fix.** `bin/node.options` sets `jraft.byte_buf.size` to the size of a chunk. In 1.4.1 only the file service allocates a buffer
of that default size.

**Cost.** A small file also allocates 1 MiB.

**Test.** `SnapshotTransferTest.readsChunkWithAllocationNearItsSize`, which measured 537,476,224 bytes without the setting.
