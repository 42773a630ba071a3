package dev.leasehold.store.shard.leader;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.store.planner.HealthComparison;
import dev.leasehold.store.shard.state.StoredObject;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the objects from a worker that renews its leases but serves far worse than its peers.
 *
 * <p>Probes measure the path of the objects' inputs and records: the data connection, and the
 * worker's scheduling. The lease loop answers them, so a long turn does not count. The objects of a
 * slow worker move by handoffs. If it cannot release them, its registrations expire.
 */
final class WorkerHealth {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerHealth.class);

  // The mean interval between probes. It varies, or it could match the period of a throttling.
  private static final long MIN_INTERVAL_NANOS = 100_000_000;
  private static final long INTERVAL_NANOS_PER_WORKER = 400_000;

  /**
   * A round probes about this many workers in turn, and all suspects. Each probe costs the leader
   * three packets, and its other traffic waits behind those of a round.
   */
  private static final int PROBES_PER_ROUND = 50;

  // Few probes meet few losses. After one that may have met a loss, many follow in quick
  // succession.
  private static final long MIN_RETRANSMISSION_NANOS = 190_000_000;
  private static final long BURST_INTERVAL_NANOS = 10_000_000;
  private static final int BURST_PROBE_COUNT = 50;

  /** A probe that is unanswered while renewals arrive counts as late once in this time. */
  private static final long STALL_NANOS = 600_000_000;

  // A failover resets volatile state, so it follows soon only if the objects hardly run.
  private static final long URGENT_EVACUATION_TIMEOUT_NANOS = 1_500_000_000L;
  private static final long EVACUATION_TIMEOUT_NANOS = 10_000_000_000L;
  private static final int SATURATED_PERMILLE = 850;

  private static final int OBJECTS_PER_STEP = 128;

  // A worker with a shorter round trip keeps its objects if the others cannot take its share.
  private static final long TOLERABLE_ROUND_TRIP_NANOS = 250_000_000;
  private static final double NEGLIGIBLE_SHARE = 0.1;

  private static final class Worker {
    final String name;
    final HealthComparison.Health health = new HealthComparison.Health();

    /** Its attached sessions, as of the latest round. */
    final List<WorkerSession> sessions = new ArrayList<>();

    ClientLink link;
    @Nullable String zone;
    boolean isProbeOpen;
    long probeNanos;
    long sampleNanos;
    int stallPermille;
    int remainingBurstCount;

    /** Whether the latest reply reported no lease. It then cannot release its objects. */
    boolean hasLapsed;

    boolean wasSlow;
    boolean isEvacuating;
    long evacuationStartNanos;

    Worker(String name, ClientLink link) {
      this.name = name;
      this.link = link;
    }

    long getEvacuationTimeoutNanos() {
      boolean isUrgent =
          health.getMeanNanos() > TOLERABLE_ROUND_TRIP_NANOS
              || sessions.stream().anyMatch(session -> session.loadPermille > SATURATED_PERMILLE);
      return hasLapsed ? 0 : isUrgent ? URGENT_EVACUATION_TIMEOUT_NANOS : EVACUATION_TIMEOUT_NANOS;
    }

    boolean isResponsive() {
      return sessions.stream().anyMatch(session -> session.isResponsive);
    }
  }

  private final LeaderTerm term;
  private final AttachedSessions attached;
  private final Destinations destinations;
  private final MoveRequests moves;
  private final HealthComparison comparison;
  private final Map<String, Worker> workers = new LinkedHashMap<>();
  private final Map<ClientLink, Worker> workersByLink = new LinkedHashMap<>();
  private int roundCount;
  private volatile long slowWorkerCount;

  WorkerHealth(
      LeaderTerm term, AttachedSessions attached, Destinations destinations, MoveRequests moves) {
    this.term = term;
    this.attached = attached;
    this.destinations = destinations;
    this.moves = moves;
    comparison = new HealthComparison(term.loop.getNanoTime());
    scheduleRound();
  }

  void addLink(ClientLink link, WorkerMessage.OfferProbes offer) {
    Worker worker = workers.computeIfAbsent(offer.workerName(), name -> new Worker(name, link));
    workersByLink.remove(worker.link);
    workersByLink.put(link, worker);
    worker.link = link;
    worker.zone = offer.zone();
    worker.isProbeOpen = false;
    worker.sampleNanos = term.loop.getNanoTime();
  }

  /** Reads the clock on the socket thread, and returns the sequencer's part. */
  Runnable prepareReply(ClientLink link, WorkerMessage.ProbeReply reply) {
    long arrivalNanos = term.loop.getNanoTime();
    return () -> {
      Worker worker = workersByLink.get(link);
      if (worker != null && worker.isProbeOpen) {
        worker.isProbeOpen = false;
        worker.stallPermille = reply.stallPermille();
        worker.hasLapsed = !reply.hasLease() && !reply.hasPaused();
        if (!reply.hasPaused()) {
          addSample(worker, arrivalNanos);
          continueBurst(worker, arrivalNanos - worker.probeNanos);
        }
      }
    };
  }

  /** Callable from any thread. */
  long getSlowWorkerCount() {
    return slowWorkerCount;
  }

  private void continueBurst(Worker worker, long roundTripNanos) {
    if (roundTripNanos - comparison.getTypicalNanos(worker.health) >= MIN_RETRANSMISSION_NANOS) {
      worker.remainingBurstCount = BURST_PROBE_COUNT;
    }
    if (worker.remainingBurstCount > 0) {
      worker.remainingBurstCount--;
      term.schedule(BURST_INTERVAL_NANOS, () -> sendProbe(worker));
    }
  }

  private void addSample(Worker worker, long nowNanos) {
    comparison.addRoundTrip(
        worker.health,
        nowNanos - worker.probeNanos,
        Math.max(0, nowNanos - worker.sampleNanos),
        worker.stallPermille);
    worker.sampleNanos = nowNanos;
  }

  private void scheduleRound() {
    long meanNanos = Math.max(MIN_INTERVAL_NANOS, workers.size() * INTERVAL_NANOS_PER_WORKER);
    term.schedule(
        meanNanos / 2 + Math.floorMod(HashCommon.murmurHash3((long) ++roundCount), meanNanos),
        () -> {
          scheduleRound();
          runRound();
        });
  }

  private void runRound() {
    long nowNanos = term.loop.getNanoTime();
    workersByLink.keySet().removeIf(ClientLink::isClosed);
    workers
        .values()
        .removeIf(
            worker ->
                worker.link.isClosed() && worker.health.isForgotten(nowNanos) && !worker.wasSlow);
    workers.values().forEach(worker -> worker.sessions.clear());
    for (WorkerSession session : attached.listSessions()) {
      Worker worker = workers.get(session.registration.workerName);
      if (worker != null && !session.isDraining) {
        worker.sessions.add(session);
        session.zone = worker.zone;
      }
    }
    Map<HealthComparison.Health, Worker> compared = new LinkedHashMap<>();
    int stride = Math.ceilDiv(workers.size(), PROBES_PER_ROUND);
    int position = roundCount;
    for (Worker worker : workers.values()) {
      boolean isInTurn = Math.floorMod(position++, stride) == 0;
      if (!worker.sessions.isEmpty()) {
        if (isInTurn || worker.isProbeOpen || worker.health.isSuspect()) {
          sendProbe(worker);
        }
        // A silent worker is no peer; its leases expire. One on a slow link is silent at times.
        if (worker.isResponsive() || worker.health.isLate() || worker.health.isSlow()) {
          compared.put(worker.health, worker);
        }
      }
    }
    comparison.compareWorkers(
        List.copyOf(compared.keySet()),
        nowNanos,
        health -> isDispensable(requireNonNull(compared.get(health))));
    compared.values().forEach(worker -> applyHealth(worker, nowNanos));
    slowWorkerCount =
        workers.values().stream()
            .filter(worker -> worker.wasSlow && !worker.sessions.isEmpty())
            .count();
  }

  private void sendProbe(Worker worker) {
    long nowNanos = term.loop.getNanoTime();
    if (!worker.isProbeOpen && !worker.link.isClosed()) {
      worker.isProbeOpen = true;
      worker.probeNanos = nowNanos;
      worker.link.sendUnordered(new WorkerMessage.Probe());
    } else if (worker.isProbeOpen
        && Math.min(nowNanos - worker.probeNanos, nowNanos - worker.sampleNanos) >= STALL_NANOS
        && worker.isResponsive()) {
      addSample(worker, nowNanos);
    }
  }

  private boolean isDispensable(Worker worker) {
    double ownCount = worker.sessions.stream().mapToInt(WorkerSession::getObjectCount).sum();
    List<WorkerSession> others =
        attached.listSessions().stream()
            .filter(session -> session.isAvailable() && session.hasOfferedCredit())
            .filter(session -> !session.registration.workerName.equals(worker.name))
            .toList();
    double growth =
        ownCount / Math.max(1, others.stream().mapToInt(WorkerSession::getObjectCount).sum());
    double usage =
        others.stream()
            .mapToDouble(
                session -> Math.max(session.loadPermille / 1000.0, session.getMemoryUsage()))
            .average()
            .orElse(0);
    return !others.isEmpty()
        && (worker.health.getMeanNanos() > TOLERABLE_ROUND_TRIP_NANOS
            || growth < NEGLIGIBLE_SHARE
            // Workers with few objects say nothing about the load that more would cause.
            || usage * (1 + Math.min(growth, (double) worker.sessions.size() / others.size())) < 1);
  }

  private void applyHealth(Worker worker, long nowNanos) {
    boolean isSlow = worker.health.isSlow();
    if (isSlow != worker.wasSlow) {
      worker.wasSlow = isSlow;
      worker.evacuationStartNanos = nowNanos;
      logChange(worker);
    }
    worker.sessions.forEach(session -> session.isSlow = isSlow);
    if (!isSlow
        || worker.sessions.stream().allMatch(session -> session.registration.objects.isEmpty())) {
      worker.evacuationStartNanos = nowNanos;
    } else if (worker.health.isLate()
        && nowNanos - worker.evacuationStartNanos >= worker.getEvacuationTimeoutNanos()) {
      worker.sessions.forEach(
          session -> session.mustExpire |= !session.registration.objects.isEmpty());
    } else if (!worker.isEvacuating) {
      evacuateWorker(worker);
    }
  }

  private void logChange(Worker worker) {
    if (worker.wasSlow) {
      LOGGER.warn(
          "Shard {} takes the objects from worker {}, whose round trip is {} ms; that of its peers is {} ms",
          term.shardId,
          worker.name,
          TimeUnit.NANOSECONDS.toMillis(worker.health.getMeanNanos()),
          TimeUnit.NANOSECONDS.toMillis(comparison.getTypicalNanos(worker.health)));
    } else {
      LOGGER.info("Shard {} gives objects to worker {} again", term.shardId, worker.name);
    }
  }

  /** Begins the handoffs for which the other executors have credit. */
  private void evacuateWorker(Worker worker) {
    ArrayDeque<WorkerSession> sources = new ArrayDeque<>(worker.sessions);
    ArrayDeque<StoredObject> remaining = new ArrayDeque<>(sources.getFirst().registration.objects);
    worker.isEvacuating = true;
    term.runSteps(
        () -> {
          WorkerSession source = sources.getFirst();
          Destinations.Selection selection = destinations.beginSelection(remaining.size());
          for (int count = 0; count < OBJECTS_PER_STEP && !remaining.isEmpty(); count++) {
            StoredObject object = remaining.removeFirst();
            if (source.isSlow
                && source.isAttached()
                && source.registration.equals(object.getOwner())) {
              moves.moveAway(object, source, selection);
            }
          }
          if (remaining.isEmpty()) {
            sources.removeFirst();
            if (!sources.isEmpty()) {
              remaining.addAll(sources.getFirst().registration.objects);
            }
          }
          worker.isEvacuating = !sources.isEmpty();
          return worker.isEvacuating;
        });
  }
}
