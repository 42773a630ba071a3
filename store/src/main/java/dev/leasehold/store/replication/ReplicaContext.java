package dev.leasehold.store.replication;

import dev.leasehold.store.peer.PeerTransport;
import dev.leasehold.store.peer.ReplicaId;
import dev.leasehold.store.peer.StoreMember;
import dev.leasehold.store.storage.DatabaseOptions;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * What a replica needs from its node.
 *
 * @param blockingExecutor runs tasks that may block, each without waiting for another
 * @param checkpointLogBytes the log growth after which a checkpoint is written
 * @param freeDiskBytes one group's share of the free disk space
 * @param heapBytes one group's share of the heap
 * @param members returns the known store nodes, running or not, on any thread
 * @param directoryId see {@link ReplicaId}; final before the first replica opens
 * @param areIncarnationsSaved returns, on any thread, whether this node would still refuse all
 *     superseded processes after a restart
 */
public record ReplicaContext(
    String nodeName,
    PeerTransport transport,
    DatabaseOptions databaseOptions,
    Executor blockingExecutor,
    LongSupplier checkpointLogBytes,
    LongSupplier freeDiskBytes,
    LongSupplier heapBytes,
    Supplier<List<StoreMember>> members,
    LongSupplier directoryId,
    BooleanSupplier areIncarnationsSaved,
    SnapshotCopyPacer copyPacer) {

  ReplicaId getLocalId() {
    return new ReplicaId(nodeName, directoryId.getAsLong());
  }
}
