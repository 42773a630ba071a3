package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.ChannelMessage;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.store.shard.state.Registration;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.transport.Link;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Exchanges {@link ChannelMessage.Report}s with the other shards, and passes their content on to
 * this shard's workers, which may serve no other shard. It tells the gateways which shards send
 * none.
 */
final class ShardReports {
  private static final long CHECK_INTERVAL_MILLIS = 100;
  private static final int REPEAT_INTERVAL_MILLIS = 1_000;

  /** How long a report, or a warning to an executor, is valid unless it is repeated. */
  private static final int VALIDITY_MILLIS = 3 * REPEAT_INTERVAL_MILLIS;

  /** Gateways learn of a shard that is silent for this long before they give up its calls. */
  private static final long SILENCE_NANOS = 1_500_000_000L;

  private record SentReport(Link link, int workerCount, int queueCount) {}

  private record ReceivedReport(int workerCount, long receiveNanos) {}

  private final LeaderTerm term;
  private final ShardState state;
  private final ChannelSender sender;
  private final WorkerSessions sessions;
  private final AttachedSessions attached;
  private final BooleanSupplier isDiskSpaceLow;
  private final Consumer<GatewayMessage> gateways;
  private final long startNanos;
  private final Map<Integer, SentReport> sentReports = new HashMap<>();
  private final Map<Integer, ReceivedReport> receivedReports = new TreeMap<>();

  /** Whether a report since the previous warning has said so. */
  private boolean isRemoteDiskSpaceLow;

  private long gatewayWarningNanos;

  /** As of the latest check. Every worker of the cell polls it. */
  private int workerCount;

  ShardReports(
      LeaderTerm term,
      ShardState state,
      ChannelSender sender,
      WorkerSessions sessions,
      AttachedSessions attached,
      BooleanSupplier isDiskSpaceLow,
      Consumer<GatewayMessage> gateways) {
    this.gateways = gateways;
    startNanos = term.loop.getNanoTime();
    gatewayWarningNanos = startNanos;
    this.term = term;
    this.state = state;
    this.sender = sender;
    this.sessions = sessions;
    this.attached = attached;
    this.isDiskSpaceLow = isDiskSpaceLow;
    workerCount = countWorkers();
    term.scheduleRepeating(
        CHECK_INTERVAL_MILLIS,
        () -> {
          sendReports(/* repeatsUnchanged= */ false);
          warnGateways();
        });
    term.scheduleRepeating(
        REPEAT_INTERVAL_MILLIS,
        () -> {
          sendReports(/* repeatsUnchanged= */ true);
          warnExecutors();
        });
  }

  void acceptReport(ChannelMessage.Report report) {
    if (!term.getShardMap().hasShard(report.sourceShardId())) {
      // The source is being added or removed.
      return;
    }
    receivedReports.put(
        report.sourceShardId(), new ReceivedReport(report.workerCount(), term.loop.getNanoTime()));
    sessions.addRemoteQueues(report.queueIds());
    isRemoteDiskSpaceLow |= report.isDiskSpaceLow();
  }

  ShardResponse.Workers listWorkers(boolean includesNames) {
    long nowNanos = term.loop.getNanoTime();
    receivedReports
        .values()
        .removeIf(
            report ->
                nowNanos - report.receiveNanos() > TimeUnit.MILLISECONDS.toNanos(VALIDITY_MILLIS));
    Map<Integer, Integer> counts =
        new TreeMap<>(Map.of(term.shardId, includesNames ? countWorkers() : workerCount));
    receivedReports.forEach((shardId, report) -> counts.put(shardId, report.workerCount()));
    if (!includesNames) {
      return new ShardResponse.Workers(List.of(), counts);
    }
    return new ShardResponse.Workers(
        attached.listSessions().stream()
            .filter(session -> session.isAvailable() && session.hasCredit())
            .map(session -> session.registration.workerName)
            .distinct()
            .toList(),
        counts);
  }

  /** Counts registrations, because sessions are missing for a moment after each election. */
  private int countWorkers() {
    Set<String> names = new HashSet<>();
    for (Registration registration : state.registrations.values()) {
      WorkerSession session = sessions.getSession(registration);
      if (session == null || !session.isDraining) {
        names.add(registration.workerName);
      }
    }
    return names.size();
  }

  private void sendReports(boolean repeatsUnchanged) {
    List<Integer> shardIds = term.getShardMap().getShardIds();
    workerCount = countWorkers();
    for (int shardId : shardIds) {
      Link link = shardId == term.shardId ? null : sender.findLink(shardId);
      if (link == null) {
        continue;
      }
      SentReport previous = sentReports.get(shardId);
      int queueIndex = previous != null && previous.link().equals(link) ? previous.queueCount() : 0;
      List<String> queueIds =
          state.queueIndex.listIds(queueIndex, WorkerSessions.QUEUE_IDS_PER_MESSAGE);
      SentReport next = new SentReport(link, workerCount, queueIndex + queueIds.size());
      if (repeatsUnchanged || !next.equals(previous)) {
        sentReports.put(shardId, next);
        link.send(
            new ChannelMessage.Report(
                term.shardId, workerCount, isDiskSpaceLow.getAsBoolean(), queueIds));
      }
    }
  }

  private void warnGateways() {
    long nowNanos = term.loop.getNanoTime();
    if (nowNanos - gatewayWarningNanos
        < TimeUnit.MILLISECONDS.toNanos(GatewayMessage.SilentShards.INTERVAL_MILLIS)) {
      return;
    }
    List<Integer> silentIds =
        term.getShardMap().getShardIds().stream()
            .filter(id -> id != term.shardId && nowNanos - getReportNanos(id) > SILENCE_NANOS)
            .toList();
    if (!silentIds.isEmpty()) {
      gatewayWarningNanos = nowNanos;
      gateways.accept(new GatewayMessage.SilentShards(silentIds));
    }
  }

  private long getReportNanos(int shardId) {
    ReceivedReport report = receivedReports.get(shardId);
    return report == null ? startNanos : report.receiveNanos();
  }

  private void warnExecutors() {
    if (!sender.hasAllLinks()) {
      sendToExecutors(new WorkerMessage.ChannelOutage(VALIDITY_MILLIS));
    }
    if (isDiskSpaceLow.getAsBoolean() || isRemoteDiskSpaceLow) {
      isRemoteDiskSpaceLow = false;
      sendToExecutors(new WorkerMessage.LowDiskSpace(VALIDITY_MILLIS));
    }
  }

  private void sendToExecutors(WorkerMessage message) {
    attached.listSessions().forEach(session -> session.send(message));
  }
}
