package dev.leasehold.store.node;

import dev.leasehold.store.peer.PeerTransport;
import dev.leasehold.store.peer.ReplicaStatus;
import dev.leasehold.store.replication.Replica;
import dev.leasehold.store.storage.DiskSpace;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.ToLongFunction;

/** The replication metrics of each group on this node, and those of its disk. */
final class ReplicaMetrics {
  private ReplicaMetrics() {}

  static void registerDiskMetrics(MeterRegistry registry, DiskSpace diskSpace) {
    Gauge.builder("leasehold.store.disk.free", diskSpace::getFreeBytes)
        .baseUnit("bytes")
        .description("Usable space on the data directory's file system")
        .register(registry);
    Gauge.builder("leasehold.store.disk.size", diskSpace::getTotalBytes)
        .baseUnit("bytes")
        .description("Size of the data directory's file system")
        .register(registry);
  }

  static void registerMetrics(
      MeterRegistry registry, ReplicaSupervisor supervisor, PeerTransport transport) {
    registerGauge(
        registry,
        supervisor,
        "leader",
        "1 if this node leads the group",
        status -> status.isLeader() ? 1 : 0);
    registerGauge(
        registry,
        supervisor,
        "current",
        "1 if this node has an up-to-date replica",
        status -> status.isCurrent() ? 1 : 0);
    registerGauge(
        registry,
        supervisor,
        "term",
        "The Raft term, which rises with each election",
        ReplicaStatus::term);
    registerGauge(
        registry,
        supervisor,
        "log.index",
        "The index of the last synced log entry",
        ReplicaStatus::lastIndex);
    registerGauge(
        registry,
        supervisor,
        "lag.entries",
        "Entries that the leader has reported and this replica lacks",
        status -> {
          ReplicaStatus leader = transport.findLeader(status.groupId());
          return leader == null ? 0 : Math.max(0, leader.lastIndex() - status.lastIndex());
        });
    FunctionCounter.builder(
            "leasehold.replication.failures",
            supervisor,
            source -> (double) source.getFailureCount())
        .description("Replica restarts after an I/O error or corruption")
        .tag("group", DataDirectory.formatGroupName(supervisor.getGroupId()))
        .register(registry);
  }

  private static void registerGauge(
      MeterRegistry registry,
      ReplicaSupervisor supervisor,
      String name,
      String description,
      ToLongFunction<ReplicaStatus> reader) {
    Gauge.builder(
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
