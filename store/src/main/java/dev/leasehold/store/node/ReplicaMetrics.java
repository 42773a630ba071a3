package dev.leasehold.store.node;

import dev.leasehold.store.peer.PeerTransport;
import dev.leasehold.store.peer.ReplicaStatus;
import dev.leasehold.store.replication.Replica;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.ToLongFunction;

/** The replication metrics of one group on this node. */
final class ReplicaMetrics {
  private ReplicaMetrics() {}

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
