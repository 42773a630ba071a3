package dev.leasehold.store.node;

import dev.leasehold.store.peer.PeerTransport;
import dev.leasehold.store.peer.ReplicaStatus;
import dev.leasehold.store.replication.Replica;
import dev.leasehold.store.storage.DiskSpace;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/** The replication metrics of the groups that this node hosts, and those of its disk. */
final class ReplicaMetrics {
  private final MeterRegistry registry;
  private final PeerTransport transport;
  private final Map<Integer, List<Meter>> groupMeters = new HashMap<>();
  private volatile int targetCount;

  ReplicaMetrics(MeterRegistry registry, PeerTransport transport, DiskSpace diskSpace) {
    this.registry = registry;
    this.transport = transport;
    Gauge.builder("leasehold.store.disk.free", diskSpace::getFreeBytes)
        .baseUnit("bytes")
        .description("Usable space on the data directory's file system")
        .register(registry);
    Gauge.builder("leasehold.store.disk.size", diskSpace::getTotalBytes)
        .baseUnit("bytes")
        .description("Size of the data directory's file system")
        .register(registry);
  }

  /** Adds or removes the group's series. Runs on the transport's loop. */
  void updateGroup(ReplicaSupervisor supervisor, int newTargetCount) {
    targetCount = newTargetCount;
    if (supervisor.isAssigned()) {
      groupMeters.computeIfAbsent(supervisor.getGroupId(), _ -> registerMeters(supervisor));
    } else {
      removeGroup(supervisor.getGroupId());
    }
  }

  void removeGroup(int groupId) {
    if (groupMeters.containsKey(groupId)) {
      groupMeters.remove(groupId).forEach(registry::remove);
    }
  }

  private List<Meter> registerMeters(ReplicaSupervisor supervisor) {
    return List.of(
        registerGauge(
            supervisor,
            "leader",
            "1 if this node leads the group",
            status -> status.isLeader() ? 1 : 0),
        registerGauge(
            supervisor,
            "current",
            "1 if this node has an up-to-date replica",
            status -> status.isCurrent() ? 1 : 0),
        registerGauge(
            supervisor,
            "target.replicas",
            "The number of replicas that the group should have",
            _ -> targetCount),
        registerGauge(
            supervisor,
            "term",
            "The Raft term, which rises with each election",
            ReplicaStatus::term),
        registerGauge(
            supervisor,
            "log.index",
            "The index of the last synced log entry",
            ReplicaStatus::lastIndex),
        registerGauge(
            supervisor,
            "lag.entries",
            "Entries that the leader has reported and this replica lacks",
            this::countMissingEntries),
        FunctionCounter.builder(
                "leasehold.replication.failures",
                supervisor,
                source -> (double) source.getFailureCount())
            .description("Replica restarts after an I/O error or corruption")
            .tag("group", DataDirectory.formatGroupName(supervisor.getGroupId()))
            .register(registry));
  }

  private long countMissingEntries(ReplicaStatus status) {
    ReplicaStatus leader = transport.findLeader(status.groupId());
    return leader == null ? 0 : Math.max(0, leader.lastIndex() - status.lastIndex());
  }

  private Meter registerGauge(
      ReplicaSupervisor supervisor,
      String name,
      String description,
      ToLongFunction<ReplicaStatus> reader) {
    return Gauge.builder(
            "leasehold.replication." + name,
            () -> {
              Replica replica = supervisor.getReplica();
              return replica == null ? 0 : reader.applyAsLong(replica.getStatus());
            })
        .description(description)
        .tag("group", DataDirectory.formatGroupName(supervisor.getGroupId()))
        .register(registry);
  }
}
