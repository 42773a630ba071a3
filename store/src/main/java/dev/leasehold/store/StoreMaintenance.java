package dev.leasehold.store;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.store.node.MaintenanceRequest;
import dev.leasehold.store.peer.PeerMessage.NodeStatus;
import dev.leasehold.store.peer.ReplicaId;
import dev.leasehold.store.peer.ReplicaStatus;
import dev.leasehold.store.peer.StoreMember;
import dev.leasehold.store.replication.Replica;
import dev.leasehold.transport.Connection;
import dev.leasehold.transport.machine.Polling;
import dev.leasehold.transport.netty.NettyEventLoop;
import dev.leasehold.transport.netty.NettyNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Creates a cluster, and rebuilds and removes its store nodes. An interrupted operation is safe to
 * repeat. A refused one throws {@link IllegalArgumentException}.
 */
public final class StoreMaintenance implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(5);
  private static final int REQUEST_TIMEOUT_SECONDS = 5;

  private final NettyEventLoop loop = new NettyEventLoop("store-maintenance");
  private final NettyNetwork network;
  private final List<String> seedAddresses;
  private final Duration stepTimeout;
  private final Consumer<String> progressListener;

  public StoreMaintenance(
      NettyNetwork network,
      List<String> seedAddresses,
      Duration stepTimeout,
      Consumer<String> progressListener) {
    this.network = network;
    this.seedAddresses = new ArrayList<>(seedAddresses);
    this.stepTimeout = stepTimeout;
    this.progressListener = progressListener;
  }

  /**
   * Waits until all seed nodes are running, and creates an empty cluster on them. Returns false,
   * having changed nothing, if one of them has a cluster's data.
   */
  public boolean createCluster() throws IOException, InterruptedException {
    // Concurrent commands ask the same node.
    List<String> addresses = seedAddresses.stream().sorted().toList();
    Map<String, NodeStatus> nodes = new HashMap<>();
    Polling.waitUntil(
        stepTimeout,
        POLL_INTERVAL,
        () -> {
          for (String address : addresses) {
            try {
              nodes.put(address, sendRequest(address, new MaintenanceRequest.GetStatus()).status());
            } catch (IOException _) {
              nodes.remove(address);
            }
          }
          return nodes.size() == addresses.size()
              || nodes.values().stream().anyMatch(NodeStatus::hasJoined);
        });
    if (nodes.values().stream().anyMatch(NodeStatus::hasJoined)) {
      return false;
    }
    if (nodes.size() < addresses.size()) {
      throw new IOException(
          "No cluster was created, because the store nodes at %s do not answer; check the addresses and the credentials"
              .formatted(
                  addresses.stream().filter(address -> !nodes.containsKey(address)).toList()));
    }
    waitUntil(
        "the node at "
            + addresses.getFirst()
            + " has reached all of its --stores and created the cluster",
        () ->
            sendRequest(addresses.getFirst(), new MaintenanceRequest.CreateCluster())
                .status()
                .hasJoined());
    return true;
  }

  /** Replaces each replica on the running node {@code name} with a fresh copy, one at a time. */
  public void rebuildNode(String name) throws IOException, InterruptedException {
    NodeStatus node =
        listNodes().stream()
            .filter(status -> status.name().equals(name))
            .findFirst()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "No running store node is named "
                            + name
                            + "; to replace a lost one, start it with the same name and an empty data directory"));
    List<String> runningNames = listNodes().stream().map(NodeStatus::name).toList();
    for (StoreMember member : node.members()) {
      if (!member.isRemoved() && !runningNames.contains(member.name())) {
        throw new IllegalArgumentException(
            "Store node "
                + member.name()
                + " is not running; start or remove it before rebuilding "
                + name);
      }
    }
    for (ReplicaStatus replica : node.replicas()) {
      int groupId = replica.groupId();
      waitUntil(
          "two other replicas of group " + groupId + " are up to date",
          () ->
              sendRequest(node.address(), new MaintenanceRequest.RebuildReplica(groupId))
                  .isAccepted());
      waitUntil(
          name + " has copied group " + groupId,
          () ->
              sendRequest(node.address(), new MaintenanceRequest.GetStatus())
                  .status()
                  .hasCurrentReplica(groupId));
      progressListener.accept("Rebuilt group " + groupId + " on " + name);
    }
  }

  /** Permanently removes {@code name}, running or not, and waits until its replicas have moved. */
  public void removeNode(String name) throws IOException, InterruptedException {
    List<NodeStatus> nodes = waitForQuorums(name);
    try {
      requestRemoval(name, nodes);
    } catch (IOException _) {
      // The leader may have failed since its last status.
      requestRemoval(name, waitForQuorums(name));
    }
    NodeStatus contact =
        nodes.stream()
            .filter(node -> !node.name().equals(name))
            .findFirst()
            .orElse(nodes.getFirst());
    seedAddresses.addFirst(contact.address());
    for (int groupId : contact.shardMap().listGroupIds()) {
      waitUntil(
          "group " + groupId + " has moved off " + name,
          () -> {
            ReplicaStatus leader = ReplicaStatus.findLeader(listNodes(), groupId);
            return leader != null
                && leader.isStableLeader()
                && !leader.configuration().includesNode(name);
          });
      progressListener.accept("Group " + groupId + " no longer uses " + name);
    }
  }

  /**
   * Concurrent commands all ask the control group's leader, so it counts the remaining nodes after
   * the earlier removal. Another node would learn of that only with the next status message.
   */
  private void requestRemoval(String name, List<NodeStatus> nodes)
      throws IOException, InterruptedException {
    NodeStatus leader =
        nodes.stream()
            .filter(node -> ReplicaStatus.findLeader(List.of(node), Frame.CONTROL_GROUP_ID) != null)
            .max(
                Comparator.comparingLong(
                    node -> requireNonNull(node.findReplica(Frame.CONTROL_GROUP_ID)).term()))
            .orElseThrow();
    sendRequest(leader.address(), new MaintenanceRequest.RemoveMember(name));
  }

  /**
   * Replicas move through their group's log, so a removal cannot help a group that has no quorum.
   */
  private List<NodeStatus> waitForQuorums(String removedName)
      throws IOException, InterruptedException {
    long deadlineNanos =
        System.nanoTime() + Math.min(ELECTION_TIMEOUT.toNanos(), stepTimeout.toNanos());
    while (true) {
      List<NodeStatus> nodes = listNodes();
      List<Integer> groupIds =
          nodes.getFirst().shardMap().listGroupIds().stream()
              .filter(groupId -> !hasQuorum(nodes, groupId))
              .toList();
      if (groupIds.isEmpty()) {
        return nodes;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IllegalArgumentException(
            "%s was not removed, because groups %s have no quorum. %s"
                .formatted(removedName, groupIds, Replica.LOST_NODE_REMEDY));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private static boolean hasQuorum(List<NodeStatus> nodes, int groupId) {
    ReplicaStatus leader = ReplicaStatus.findLeader(nodes, groupId);
    if (leader == null) {
      return false;
    }
    List<ReplicaId> voters = leader.configuration().voters();
    return 2
            * nodes.stream()
                .filter(
                    node -> voters.contains(node.getReplicaId()) && node.hasCurrentReplica(groupId))
                .count()
        > voters.size();
  }

  private List<NodeStatus> listNodes() throws IOException, InterruptedException {
    IOException failure =
        new IOException(
            "No store node answers at " + seedAddresses + "; check the addresses and the secret");
    for (int attempt = 0; attempt < seedAddresses.size(); attempt++) {
      try {
        MaintenanceRequest.Result result =
            sendRequest(seedAddresses.getFirst(), new MaintenanceRequest.GetStatus());
        return Stream.concat(Stream.of(result.status()), result.peers().stream()).toList();
      } catch (IOException error) {
        failure.addSuppressed(error);
        Collections.rotate(seedAddresses, -1);
      }
    }
    throw failure;
  }

  private void waitUntil(String description, Polling.Condition<IOException> condition)
      throws IOException, InterruptedException {
    if (!Polling.waitUntil(stepTimeout, POLL_INTERVAL, condition)) {
      throw new IOException(
          "Timed out after " + stepTimeout.toSeconds() + " s waiting until " + description);
    }
  }

  private MaintenanceRequest.Result sendRequest(String address, MaintenanceRequest request)
      throws IOException, InterruptedException {
    CompletableFuture<byte[]> response =
        new CompletableFuture<byte[]>().orTimeout(REQUEST_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    network.connect(
        address,
        MaintenanceRequest.SERVICE_ID,
        loop,
        new Connection.Listener() {
          @Override
          public void onOpened(Connection connection) {
            connection.send(MaintenanceRequest.CODEC.encode(request));
            response.whenComplete((_, _) -> connection.close());
          }

          @Override
          public void onFrame(byte[] frame) {
            response.complete(frame);
          }

          @Override
          public void onClosed() {
            response.completeExceptionally(new IOException("The connection closed"));
          }
        });
    try {
      MaintenanceRequest.Result result = MaintenanceRequest.Result.CODEC.decode(response.get());
      if (result.error() != null) {
        throw new IllegalArgumentException(result.error());
      }
      return result;
    } catch (ExecutionException error) {
      throw new IOException("The store node at " + address + " did not answer", error);
    }
  }

  @Override
  public void close() {
    loop.close();
  }
}
