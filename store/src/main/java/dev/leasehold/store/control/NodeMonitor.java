package dev.leasehold.store.control;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.control.CellAssignment;
import dev.leasehold.protocol.control.ControlChange;
import dev.leasehold.protocol.control.ControlRequest;
import dev.leasehold.protocol.control.ControlResponse;
import dev.leasehold.protocol.control.NodeInfo;
import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.protocol.shard.LinkMessage;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.EventLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tracks which registered nodes are up. Heartbeats stay in the leader's memory; only a changed
 * {@link NodeInfo} is logged, so an idle fleet causes no commit.
 */
final class NodeMonitor {
  private static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(3);

  /** Workers and gateways have no data, and an autoscaled fleet does not reuse their names. */
  private static final Duration WORKER_RETENTION = Duration.ofHours(1);

  /** Outlasts the failover of a dead worker's objects. */
  private static final Duration RELEASE_RETENTION = Duration.ofMinutes(1);

  private record Report(ControlRequest.Heartbeat heartbeat, ClientSession session, long timeNanos) {
    long getFirstHeartbeatNanos() {
      return session.getFirstHeartbeatNanos();
    }
  }

  /**
   * Of two processes with one name, the greater keeps it. The later one wins, because it may
   * replace a process that hangs or is about to exit.
   */
  private static final Comparator<Report> NAME_PRIORITY =
      Comparator.<Report, Boolean>comparing(
              report -> report.heartbeat().node().role() == NodeRole.STORE)
          .thenComparing(report -> !report.heartbeat().statistics().isDraining())
          .thenComparingLong(Report::getFirstHeartbeatNanos);

  /** How long both must have sent heartbeats before the other process is refused. */
  private static final Duration NAME_CONFLICT_DURATION = Duration.ofMillis(1500);

  private final ClusterRouter router;
  private final EventLoop loop;
  private final Map<String, NodeInfo> registry;
  private final Supplier<CellAssignment> cells;
  private final Set<ClientSession> openSessions;
  private final Map<String, Report> reports = new TreeMap<>();

  /** By release number, the time of the latest heartbeat that listed it. */
  private final Map<Integer, Long> releaseReportNanos = new TreeMap<>();

  private final long startNanos;

  NodeMonitor(
      ClusterRouter router,
      Map<String, NodeInfo> registry,
      Supplier<CellAssignment> cells,
      Set<ClientSession> openSessions) {
    this.cells = cells;
    this.router = router;
    this.loop = router.getLoop();
    this.registry = registry;
    this.openSessions = openSessions;
    this.startNanos = loop.getNanoTime();
  }

  /** Records {@code heartbeat}, unless a live process with {@link #NAME_PRIORITY} has its name. */
  ControlResponse answerHeartbeat(ControlRequest.Heartbeat heartbeat, ClientSession session) {
    long nowNanos = loop.getNanoTime();
    session.recordHeartbeatTime(nowNanos);
    heartbeat.loadedReleases().forEach(number -> releaseReportNanos.put(number, nowNanos));
    NodeInfo node = heartbeat.node();
    Report report = new Report(heartbeat, session, nowNanos);
    Report holder = reports.get(node.name());
    if (holder == null
        || holder.session() == session
        || !isUp(holder)
        || node.role() == NodeRole.STORE
        || NAME_PRIORITY.compare(report, holder) > 0) {
      reports.put(node.name(), report);
    } else if (holder.timeNanos()
            - Math.max(report.getFirstHeartbeatNanos(), holder.getFirstHeartbeatNanos())
        >= NAME_CONFLICT_DURATION.toNanos()) {
      NodeInfo other = holder.heartbeat().node();
      return new ControlResponse.Failure(
          ErrorCode.REFUSED,
          "--name (%s) must be unique, but the %s at %s (pid %d) has it too"
              .formatted(node.name(), other.role().getLabel(), other.url(), other.pid()));
    }
    boolean needsCells =
        node.role() == NodeRole.WORKER && heartbeat.knownCellVersion() != cells.get().version();
    return new ControlResponse.HeartbeatAccepted(
        listLoadedReleases(), needsCells ? cells.get() : null);
  }

  private List<Integer> listLoadedReleases() {
    releaseReportNanos
        .values()
        .removeIf(timeNanos -> loop.getNanoTime() - timeNanos > RELEASE_RETENTION.toNanos());
    return List.copyOf(releaseReportNanos.keySet());
  }

  ControlResponse.Nodes listNodes() {
    Map<String, ControlResponse.NodeStatus> statuses = new TreeMap<>();
    registry.forEach(
        (name, node) -> statuses.put(name, new ControlResponse.NodeStatus(node, false, null)));
    reports.forEach(
        (name, report) ->
            statuses.put(
                name,
                new ControlResponse.NodeStatus(
                    report.heartbeat().node(), isUp(report), report.heartbeat().statistics())));
    return new ControlResponse.Nodes(List.copyOf(statuses.values()), cells.get());
  }

  /** Returns the zone of each worker that is up and not draining. */
  Map<String, @Nullable String> listRunningWorkers() {
    Map<String, @Nullable String> zones = new TreeMap<>();
    reports.forEach(
        (name, report) -> {
          NodeInfo node = report.heartbeat().node();
          if (node.role() == NodeRole.WORKER
              && isUp(report)
              && !report.heartbeat().statistics().isDraining()) {
            zones.put(name, node.zone());
          }
        });
    return zones;
  }

  /**
   * Returns the session of {@code nodeName} if it is up; for null, those of all live workers and
   * gateways.
   */
  Map<String, ClientSession> findLiveSessions(@Nullable String nodeName) {
    Map<String, ClientSession> sessions = new TreeMap<>();
    reports.forEach(
        (name, report) -> {
          boolean isSelected =
              nodeName == null
                  ? report.heartbeat().node().role() != NodeRole.STORE
                  : nodeName.equals(name);
          if (isSelected && isUp(report)) {
            sessions.put(name, report.session());
          }
        });
    return sessions;
  }

  /** Returns the difference between the registry and the heartbeats, or null if there is none. */
  ControlChange.@Nullable UpdateNodes computeRegistryUpdate() {
    List<NodeInfo> changed =
        reports.values().stream()
            .map(report -> report.heartbeat().node())
            .filter(node -> !node.equals(registry.get(node.name())))
            .toList();
    List<String> expired =
        registry.values().stream().filter(this::isExpired).map(NodeInfo::name).toList();
    return changed.isEmpty() && expired.isEmpty()
        ? null
        : new ControlChange.UpdateNodes(changed, expired);
  }

  /**
   * Returns the highest format version that all registered nodes support, up or down. It is 0 while
   * a store node of the cluster is unregistered.
   */
  int computeCommonFormatVersion() {
    LinkMessage.Welcome cluster = router.getCluster();
    if (cluster == null
        || !registry.values().stream()
            .map(NodeInfo::address)
            .toList()
            .containsAll(cluster.storeAddresses())) {
      return 0;
    }
    return registry.values().stream().mapToInt(NodeInfo::latestFormatVersion).min().orElse(0);
  }

  void forgetNode(String name) {
    reports.remove(name);
  }

  private boolean isUp(Report report) {
    return openSessions.contains(report.session())
        && loop.getNanoTime() - report.timeNanos() < HEARTBEAT_TIMEOUT.toNanos();
  }

  private boolean isExpired(NodeInfo node) {
    Report report = reports.get(node.name());
    if (node.role() == NodeRole.STORE) {
      LinkMessage.Welcome cluster = router.getCluster();
      boolean isMember = cluster == null || cluster.storeAddresses().contains(node.address());
      return !isMember && (report == null || !isUp(report));
    }
    long lastSeenNanos = report == null ? startNanos : report.timeNanos();
    return loop.getNanoTime() - lastSeenNanos > WORKER_RETENTION.toNanos();
  }
}
