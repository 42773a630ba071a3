package dev.leasehold.worker.lease;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.control.CellAssignment;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.transport.EventLoop;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which shards a worker serves: those that the control group has assigned to it, and those
 * that lack workers. The second kind needs no control group, because the shards' leaders exchange
 * their numbers of workers, and the worker asks one of its own.
 *
 * <p>Substitutes join a shard that has under half of its cell, in the assignment's order. A worker
 * leaves a shard that is not assigned to it once half of the cell can take objects. A worker
 * without an assignment joins every shard that has fewer than {@link CellAssignment#MIN_CELL_SIZE}.
 */
public final class CellMembership {
  private static final Logger LOGGER = LoggerFactory.getLogger(CellMembership.class);

  // A leader gets about 250 polls a second from a large cell.
  private static final long MIN_POLL_INTERVAL_NANOS = 200_000_000L;
  private static final long MAX_POLL_INTERVAL_NANOS = 800_000_000L;
  private static final long POLL_INTERVAL_NANOS_PER_WORKER = 4_000_000;

  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

  /** A worker whose own shards have not answered for this long asks all shards. */
  private static final long ISOLATION_NANOS = 2_000_000_000L;

  /** While a shard lacks workers, the number of its substitutes doubles at this interval. */
  private static final long ESCALATION_NANOS = 1_000_000_000L;

  private static final int MAX_DOUBLING_COUNT = 16;

  private final String workerName;
  private final LeaseRenewer renewer;
  private final GatewayLinks gatewayLinks;
  private final EventLoop loop;
  private final Consumer<Set<Integer>> listener;
  private final Set<Integer> servedShardIds = new TreeSet<>();

  /** For each other shard that lacks workers, when that was first reported. */
  private final Map<Integer, Long> shortageStartNanos = new HashMap<>();

  private List<Integer> allShardIds = List.of();
  private CellAssignment assignment = CellAssignment.EMPTY;
  private List<Integer> assignedShardIds = List.of();
  private final Map<Integer, List<String>> cellsByShard = new HashMap<>();
  private long answerNanos;
  private int pollCount;
  private boolean isIsolated = true;

  /**
   * Call it before {@link LeaseRenewer#start}.
   *
   * @param listener gets the served shards after each change, on the lease loop
   */
  public CellMembership(
      LeaseRenewer renewer, GatewayLinks gatewayLinks, Consumer<Set<Integer>> listener) {
    this.renewer = renewer;
    this.gatewayLinks = gatewayLinks;
    this.listener = listener;
    workerName = renewer.getNodeName();
    loop = renewer.getLoop();
    renewer.getRouter().watchShardMap(this::followShardMap);
  }

  private void followShardMap(ShardMap shardMap) {
    boolean isFirst = allShardIds.isEmpty();
    if (allShardIds.equals(shardMap.getShardIds())) {
      return;
    }
    allShardIds = shardMap.getShardIds();
    servedShardIds.retainAll(allShardIds);
    shortageStartNanos.keySet().retainAll(allShardIds);
    updateAssignedShards();
    servedShardIds.addAll(allShardIds.size() == 1 ? allShardIds : assignedShardIds);
    publishShards();
    if (isFirst) {
      answerNanos = loop.getNanoTime();
      pollShards();
    }
  }

  /**
   * The assignment and the map arrive separately, so either may have a shard that the other lacks.
   */
  private void updateAssignedShards() {
    assignedShardIds =
        assignment.listShardIds(workerName).stream().filter(allShardIds::contains).toList();
  }

  /** Callable from any thread. */
  public void setAssignment(CellAssignment latest) {
    loop.execute(
        () -> {
          assignment = latest;
          cellsByShard.clear();
          updateAssignedShards();
          if (servedShardIds.addAll(assignedShardIds)) {
            publishShards();
          }
        });
  }

  private void pollShards() {
    if (renewer.isClosed()) {
      return;
    }
    int cellSize = assignedShardIds.isEmpty() ? 0 : getCell(assignedShardIds.getFirst()).size();
    loop.schedule(
        Math.clamp(
            cellSize * POLL_INTERVAL_NANOS_PER_WORKER,
            MIN_POLL_INTERVAL_NANOS,
            MAX_POLL_INTERVAL_NANOS),
        this::pollShards);
    List<Integer> served = List.copyOf(servedShardIds);
    boolean needsReports = served.size() < allShardIds.size();
    answerNanos = needsReports ? answerNanos : loop.getNanoTime();
    boolean wasIsolated = isIsolated;
    isIsolated = served.isEmpty() || loop.getNanoTime() - answerNanos > ISOLATION_NANOS;
    if (isIsolated != wasIsolated) {
      updateGatewayLinks();
    }
    pollCount++;
    for (int shardId : allShardIds) {
      boolean mayLeave =
          servedShardIds.contains(shardId)
              && !assignedShardIds.isEmpty()
              && !assignedShardIds.contains(shardId);
      if (isIsolated
          || mayLeave
          || (needsReports && shardId == served.get(Math.floorMod(pollCount, served.size())))) {
        renewer
            .getRouter()
            .sendShardRequest(
                shardId, new ShardRequest.ListWorkers(/* includesNames= */ mayLeave), POLL_TIMEOUT)
            .thenAccept(
                response ->
                    loop.execute(() -> acceptReport(shardId, (ShardResponse.Workers) response)));
      }
    }
  }

  private void acceptReport(int sourceShardId, ShardResponse.Workers report) {
    boolean hasChanged = false;
    if (servedShardIds.contains(sourceShardId)) {
      answerNanos = loop.getNanoTime();
      if (canLeave(sourceShardId, report.readyNames())) {
        LOGGER.info("Leaving the cell of shard {}", sourceShardId);
        hasChanged = servedShardIds.remove(sourceShardId);
      }
    }
    for (var count : report.countsByShard().entrySet()) {
      int shardId = count.getKey();
      if (servedShardIds.contains(shardId)
          || !allShardIds.contains(shardId)
          || count.getValue() >= getRequiredCount(shardId)) {
        shortageStartNanos.remove(shardId);
      } else if (isNextSubstitute(shardId)) {
        LOGGER.info(
            "Joining the cell of shard {}, which has {} workers", shardId, count.getValue());
        hasChanged |= servedShardIds.add(shardId);
      }
    }
    if (hasChanged) {
      publishShards();
    }
  }

  private boolean canLeave(int shardId, List<String> readyNames) {
    return !assignedShardIds.isEmpty()
        && !assignedShardIds.contains(shardId)
        && readyNames.stream().filter(getCell(shardId)::contains).count()
            >= getRequiredCount(shardId);
  }

  private int getRequiredCount(int shardId) {
    return assignedShardIds.isEmpty()
        ? CellAssignment.MIN_CELL_SIZE
        : Math.max(1, Math.ceilDiv(getCell(shardId).size(), 2));
  }

  private List<String> getCell(int shardId) {
    return cellsByShard.computeIfAbsent(shardId, assignment::listCell);
  }

  /** Earlier substitutes may have failed too, so a shortage that lasts reaches later ones. */
  private boolean isNextSubstitute(int shardId) {
    long nowNanos = loop.getNanoTime();
    long shortageNanos = nowNanos - shortageStartNanos.computeIfAbsent(shardId, _ -> nowNanos);
    int doublingCount = (int) Math.min(shortageNanos / ESCALATION_NANOS, MAX_DOUBLING_COUNT);
    return assignedShardIds.isEmpty()
        || assignment.listSubstitutes(shardId).indexOf(workerName)
            < getRequiredCount(shardId) << doublingCount;
  }

  private void publishShards() {
    Set<Integer> served = Collections.unmodifiableSet(new TreeSet<>(servedShardIds));
    renewer.setPingedShards(served);
    updateGatewayLinks();
    listener.accept(served);
  }

  /**
   * A gateway is ready while it reaches any shard, so it needs the others when its own are down.
   */
  private void updateGatewayLinks() {
    gatewayLinks.setPermanentShards(Set.copyOf(isIsolated ? allShardIds : servedShardIds));
  }
}
