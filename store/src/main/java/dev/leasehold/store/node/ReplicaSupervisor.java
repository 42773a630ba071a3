package dev.leasehold.store.node;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.google.protobuf.Message;
import dev.leasehold.protocol.control.ShardCatalog;
import dev.leasehold.store.group.GroupHost;
import dev.leasehold.store.peer.PeerTransport;
import dev.leasehold.store.replication.AcknowledgementBound;
import dev.leasehold.store.replication.Replica;
import dev.leasehold.store.replication.ReplicaContext;
import dev.leasehold.store.storage.CorruptDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens, restarts and deletes this node's replica of one group. After an I/O error, such as a full
 * disk, the replica restarts from its files; after corruption, from an empty directory. Any other
 * error is a defect and fatal to the node. Methods run on the transport's loop unless stated
 * otherwise.
 */
final class ReplicaSupervisor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaSupervisor.class);
  private static final long RESTART_DELAY_NANOS = 2_000_000_000L;

  private final ReplicaContext context;
  private final GroupHost host;
  private final DataDirectory dataDirectory;
  private final Path directory;
  private final Consumer<Throwable> fatalErrorHandler;
  private volatile AcknowledgementBound bound = new AcknowledgementBound();
  private volatile @Nullable Replica replica;

  /** Answers recovery queries while a replica with intact files waits for its restart. */
  private volatile @Nullable Supplier<Message> stoppedReport;

  /** The open, close or delete operation that runs in the background. */
  private volatile CompletableFuture<?> operation = CompletableFuture.completedFuture(null);

  private volatile long nextOpenNanos = System.nanoTime();
  private volatile boolean hasPeers;
  private final AtomicLong failureCount = new AtomicLong();
  private boolean isAssigned;
  private boolean isRetired;
  private long lastRequestNanos = System.nanoTime();

  private interface Operation {
    void run() throws IOException;
  }

  ReplicaSupervisor(
      ReplicaContext context,
      GroupHost host,
      DataDirectory dataDirectory,
      Consumer<Throwable> fatalErrorHandler) {
    this.context = context;
    this.host = host;
    this.dataDirectory = dataDirectory;
    this.directory = dataDirectory.getReplicaDirectory(host.getGroupId());
    this.fatalErrorHandler = fatalErrorHandler;
    this.isAssigned = Files.exists(directory);
  }

  int getGroupId() {
    return host.getGroupId();
  }

  /** Returns the open replica, if any. Thread-safe. */
  @Nullable Replica getReplica() {
    return replica;
  }

  /** Returns how often the replica has failed. Thread-safe. */
  long getFailureCount() {
    return failureCount.get();
  }

  /** Returns whether the node has, or is about to have, a replica of the group. */
  boolean isAssigned() {
    return isAssigned;
  }

  void assignReplica() {
    isAssigned = true;
  }

  /** Starts creating the group's first replica, unless another operation is in progress. */
  void seedReplica(ShardCatalog.Entry entry) {
    if (operation.isDone()) {
      isAssigned = true;
      startOperation(() -> dataDirectory.seedShard(entry, context.databaseOptions()));
    }
  }

  /** Returns the time since a leader last addressed the replica. */
  long getIdleNanos() {
    return System.nanoTime() - lastRequestNanos;
  }

  void handleRequest(Message request, Consumer<Message> responder) {
    if (request instanceof AppendEntriesRequest || request instanceof RequestVoteRequest) {
      // The sender counts this node as a voter or a learner, whatever the local placement says.
      isAssigned = true;
      lastRequestNanos = System.nanoTime();
    }
    Supplier<Message> report = stoppedReport;
    Replica current = replica;
    if (current != null) {
      current.handleRequest(request, responder);
    } else if (report != null && Replica.isRecoveryQuery(request)) {
      responder.accept(report.get());
    } else if (!isAssigned && Replica.isRecoveryQuery(request)) {
      responder.accept(Replica.createEmptyReport(context));
    } else {
      responder.accept(PeerTransport.createError(RaftError.EAGAIN, "The replica is not open"));
    }
  }

  void runMaintenance(Collection<String> peerNames) {
    hasPeers = !peerNames.isEmpty();
    if (!operation.isDone()) {
      return;
    }
    Replica current = replica;
    if (current == null) {
      if (isAssigned && !isRetired && System.nanoTime() - nextOpenNanos >= 0) {
        startOperation(
            () ->
                replica =
                    new Replica(
                        context,
                        host,
                        directory,
                        dataDirectory.getLostNames(),
                        dataDirectory.isDataLossAccepted(),
                        bound));
      }
      return;
    }
    // The replica changes its files only after its first maintenance.
    stoppedReport = null;
    Throwable failure = current.getFailure();
    if (failure == null) {
      current.runMaintenance(peerNames);
    } else if (failure instanceof IOException error) {
      replica = null;
      startOperation(
          () -> {
            current.close();
            if (!(error instanceof CorruptDataException)) {
              stoppedReport = current.getFinalReport();
            }
            throw error;
          });
    } else {
      fatalErrorHandler.accept(failure);
    }
  }

  /**
   * Starts closing the replica, and returns whether it is closed. Another process may have voted
   * under this node's name, so {@link #runMaintenance} reopens it as after a restart of the node.
   */
  boolean suspendReplica() {
    if (!operation.isDone()) {
      return false;
    }
    Replica current = replica;
    replica = null;
    stoppedReport = null;
    if (current != null) {
      startOperation(current::close);
      return false;
    }
    bound = new AcknowledgementBound();
    return true;
  }

  /** Starts closing the replica of a deleted shard for good, and returns whether it is closed. */
  boolean retireReplica() {
    isRetired = true;
    return suspendReplica();
  }

  /**
   * Closes the replica and deletes its files. Returns false if another operation is in progress.
   */
  boolean deleteReplica() {
    if (!operation.isDone()) {
      return false;
    }
    Replica current = replica;
    replica = null;
    stoppedReport = null;
    isAssigned = false;
    startOperation(
        () -> {
          if (current != null) {
            current.close();
          }
          dataDirectory.deleteReplica(directory);
          LOGGER.info("Deleted the replica of group {}", getGroupId());
        });
    return true;
  }

  private void startOperation(Operation task) {
    operation =
        CompletableFuture.runAsync(
            () -> {
              try {
                task.run();
              } catch (IOException error) {
                recoverFromError(error);
              } catch (Throwable error) {
                fatalErrorHandler.accept(error);
              }
            },
            context.blockingExecutor());
  }

  private void recoverFromError(IOException error) {
    failureCount.incrementAndGet();
    nextOpenNanos = System.nanoTime() + RESTART_DELAY_NANOS;
    if (!(error instanceof CorruptDataException)) {
      LOGGER.error(
          "The replica of group {} stopped and restarts in 2 s: {}",
          getGroupId(),
          error.toString());
    } else if (!hasPeers) {
      fatalErrorHandler.accept(
          new IOException(
              error.getMessage() + "; there is no other replica, so restore a backup", error));
    } else {
      stoppedReport = null;
      bound.recoverFromLog(directory);
      try {
        LOGGER.error(
            "The replica of group {} is corrupt: {}. It was moved to {} and is rebuilt from its peers",
            getGroupId(),
            error.getMessage(),
            dataDirectory.getCorruptCopies().addCopy(directory));
      } catch (IOException moveError) {
        LOGGER.error("Cannot move the corrupt replica {}: {}", directory, moveError.toString());
      }
    }
  }

  /** Closes the replica. Runs off the loop, after maintenance has ended. */
  void closeReplica() throws IOException {
    operation.join();
    Replica current = replica;
    replica = null;
    if (current != null) {
      current.close();
    }
  }
}
