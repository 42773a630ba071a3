package dev.leasehold.store.peer;

import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.LinkMessage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The processes with which a store node has recently completed a round trip.
 *
 * @param clients all workers and gateways
 * @param clientsByShard for each shard of the node, those that use it
 * @param storeCount other store nodes
 * @param leaderCount groups that are led by one of those store nodes, or by the node itself
 */
public record Reachability(
    Clients clients, Map<Integer, Clients> clientsByShard, int storeCount, int leaderCount) {
  public static final Reachability NONE = new Reachability(0, 0, 0, 0);

  /**
   * {@code controlledWorkerCount} of the workers also reach the control group's leader, and {@code
   * sameZoneWorkerCount} are in the node's zone.
   */
  public record Clients(
      int workerCount, int controlledWorkerCount, int sameZoneWorkerCount, int gatewayCount) {
    static Clients countPings(List<LinkMessage.Ping> pings, @Nullable String zone) {
      List<LinkMessage.Ping> workers =
          pings.stream().filter(ping -> ping.role() == NodeRole.WORKER).toList();
      return new Clients(
          workers.size(),
          (int) workers.stream().filter(LinkMessage.Ping::reachesControlLeader).count(),
          (int) workers.stream().filter(ping -> zone != null && zone.equals(ping.zone())).count(),
          pings.size() - workers.size());
    }
  }

  /** Describes a cluster without gateways, in which every worker serves every shard. */
  public Reachability(int workerCount, int controlledWorkerCount, int storeCount, int leaderCount) {
    this(new Clients(workerCount, controlledWorkerCount, 0, 0), Map.of(), storeCount, leaderCount);
  }

  /** {@code groupIds} are the groups of which the node has a replica. */
  public static Reachability countPings(
      List<LinkMessage.Ping> pings,
      @Nullable String zone,
      List<Integer> groupIds,
      int storeCount,
      int leaderCount) {
    Map<Integer, Clients> clientsByShard = new TreeMap<>();
    for (int groupId : groupIds) {
      if (groupId != Frame.CONTROL_GROUP_ID) {
        clientsByShard.put(
            groupId,
            Clients.countPings(
                pings.stream().filter(ping -> ping.shardIds().contains(groupId)).toList(), zone));
      }
    }
    return new Reachability(
        Clients.countPings(pings, zone), clientsByShard, storeCount, leaderCount);
  }

  /** Returns the clients that need the leader of {@code groupId}. */
  public Clients getClients(int groupId) {
    return clientsByShard.getOrDefault(groupId, clients);
  }
}
