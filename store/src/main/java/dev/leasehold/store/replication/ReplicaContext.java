package dev.leasehold.store.replication;

import dev.leasehold.store.peer.PeerTransport;
import dev.leasehold.store.storage.DatabaseOptions;
import java.util.concurrent.Executor;

/**
 * What a replica needs from its node.
 *
 * @param blockingExecutor runs tasks that may block, each without waiting for another
 * @param checkpointLogBytes the log growth after which a checkpoint is written
 */
public record ReplicaContext(
    String nodeName,
    PeerTransport transport,
    DatabaseOptions databaseOptions,
    Executor blockingExecutor,
    long checkpointLogBytes) {}
