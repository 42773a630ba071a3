# A damaged manifest kept a replica down

Found by a model testing nodes with damaged files. After one flipped bit near the end of a snapshot's `MANIFEST`, the node used a
core in `RocksDB.openReadOnly`, logged nothing and never became ready.

**Cause.** RocksDB accepts some damage in the last record as an interrupted write. Why it then loops was not established.

**Fix.** `ManifestChecksums` verifies every record before either kind of open, so also for received, restored and earlier
releases' snapshots. A stored checksum of the file would not have covered the last of these.

**Cost.** Each open reads the manifest once more.

**Test.** `ReplicaFilesTest.reportsAnyDamagedByteOfManifestAsCorruption`. Without the fix it shows a damaged manifest that opens;
the loop itself was seen only on a real node.
