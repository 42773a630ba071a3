# Debug logging blocked every snapshot transfer

Found by a model testing the operator's tools. With `LEASEHOLD_LIBRARY_LOG_LEVEL=debug`, a new cluster of three never became
ready.

**Cause.** `RaftEndpoint` gave SOFAJRaft a null request context, which a debug message dereferences.

**Fix.** Every request has a context.

**Cost.** None.

**Test.** `SnapshotTransferTest.copiesSnapshotWithDebugLogging`.
