package dev.leasehold.store.node;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.store.StoreNodeConfig;
import dev.leasehold.store.peer.PeerMessage.NodeStatus;
import dev.leasehold.store.peer.PeerTransport;
import dev.leasehold.store.peer.ReplicaStatus;
import dev.leasehold.store.peer.StoreMember;
import dev.leasehold.store.replication.ReplicaContext;
import dev.leasehold.store.shard.state.ShardMetadata;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the {@link Membership} to the data directory: creates the cluster, or saves the members
 * once the cluster is known to exist. Methods run on the transport's loop unless stated otherwise,
 * and writes in the background.
 */
final class MembershipWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(MembershipWriter.class);

  private final StoreNodeConfig config;
  private final DataDirectory directory;
  private final ReplicaContext context;
  private final PeerTransport transport;
  private final Membership membership;
  private final ClusterAdmission admission;
  private final Consumer<Throwable> fatalErrorHandler;

  /** The members in the data directory; empty until the node has joined. */
  private volatile List<StoreMember> savedMembers;

  private volatile CompletableFuture<?> directoryWrite = CompletableFuture.completedFuture(null);

  private volatile Map<String, Long> latestIncarnations = Map.of();
  private volatile Map<String, Long> savedIncarnations = Map.of();
  private volatile boolean hasIncarnationWriteFailed;

  MembershipWriter(
      StoreNodeConfig config,
      DataDirectory directory,
      ReplicaContext context,
      Membership membership,
      ClusterAdmission admission,
      Consumer<Throwable> fatalErrorHandler) {
    this.config = config;
    this.directory = directory;
    this.context = context;
    this.membership = membership;
    this.admission = admission;
    this.fatalErrorHandler = fatalErrorHandler;
    transport = context.transport();
    savedMembers = directory.getSavedMembers();
  }

  /** Waits for the write in progress. Must not run on a loop. */
  void awaitWrite() {
    directoryWrite.join();
  }

  boolean hasJoined() {
    return !savedMembers.isEmpty();
  }

  /**
   * Starts the write that is due, if none is in progress. Returns whether it creates the cluster,
   * and with it a replica of every group on this node.
   *
   * @param isLossRecorded whether the node is ready, and the groups have logged its data loss
   */
  boolean updateDirectory(NodeStatus localStatus, boolean isLossRecorded) {
    if (!directoryWrite.isDone()) {
      return false;
    }

    boolean clusterExists =
        hasJoined() || transport.listStatuses().stream().anyMatch(NodeStatus::hasJoined);
    boolean isRecovered =
        isLossRecorded && directory.isDataLossAccepted() && !hasLostVoter(localStatus);
    if (clusterExists
        ? membership.listMembers().equals(savedMembers) && !isRecovered
        : !admission.shouldCreateCluster(transport.listStatuses())) {
      return false;
    }
    if (!clusterExists) {
      membership.chooseInitialReplicaCount();
    }
    if (!hasJoined()) {
      transport.listStatuses().stream()
          .flatMap(peer -> peer.replicas().stream())
          .flatMap(replica -> replica.configuration().streamAllVoters())
          .filter(voter -> voter.nodeName().equals(config.name()))
          .forEach(voter -> directory.raiseDirectoryId(voter.directoryId()));
    }
    List<StoreMember> members = membership.listMembers();
    directoryWrite =
        CompletableFuture.runAsync(
            () -> {
              try {
                if (!clusterExists) {
                  LOGGER.info(
                      "Creating cluster {} with {} shards and up to {} replicas of each",
                      config.clusterId(),
                      config.shardCount(),
                      membership.getReplicaCount());
                  ShardMap shardMap =
                      ShardMap.createUniform(config.shardCount(), /* usesPartitionKeys= */ true)
                          .withCreationId(new SecureRandom().nextInt(1, Integer.MAX_VALUE));
                  directory.createCluster(
                      members,
                      shardMap,
                      context.databaseOptions(),
                      (groupId, writer) -> {
                        if (groupId != Frame.CONTROL_GROUP_ID) {
                          ShardMetadata.createInitial(shardMap).writeTo(writer);
                        }
                      });
                } else if (!members.equals(savedMembers)) {
                  directory.saveMembers(members);
                } else {
                  directory.deleteLostNames();
                }
                savedMembers = members;
              } catch (IOException | RuntimeException error) {
                if (clusterExists) {
                  LOGGER.error("Cannot save the list of store nodes: {}", error.toString());
                } else {
                  fatalErrorHandler.accept(error);
                }
              }
            },
            context.blockingExecutor());
    return !clusterExists;
  }

  /** Returns whether the latest argument of {@link #saveIncarnations} is synced. Thread-safe. */
  boolean areIncarnationsSaved() {
    return latestIncarnations.equals(savedIncarnations);
  }

  /** Starts saving {@code numbers} if they have changed, and no write is in progress. */
  void saveIncarnations(Map<String, Long> numbers) {
    latestIncarnations = numbers;
    if (!hasJoined() || !directoryWrite.isDone() || numbers.equals(savedIncarnations)) {
      return;
    }
    directoryWrite =
        CompletableFuture.runAsync(
            () -> {
              try {
                directory.saveIncarnations(numbers);
                savedIncarnations = numbers;
                hasIncarnationWriteFailed = false;
              } catch (IOException error) {
                if (!hasIncarnationWriteFailed) {
                  LOGGER.error("Cannot save the incarnations of store nodes: {}", error.toString());
                }
                hasIncarnationWriteFailed = true;
              }
            },
            context.blockingExecutor());
  }

  private boolean hasLostVoter(NodeStatus status) {
    return directory.getShardMap().listGroupIds().stream()
        .anyMatch(
            groupId -> {
              ReplicaStatus local = status.findReplica(groupId);
              ReplicaStatus leader =
                  local != null && local.isLeader() ? local : transport.findLeader(groupId);
              return leader == null
                  || !leader.isStableLeader()
                  || !Collections.disjoint(
                      leader.configuration().listVoterNames(), directory.getLostNames());
            });
  }
}
