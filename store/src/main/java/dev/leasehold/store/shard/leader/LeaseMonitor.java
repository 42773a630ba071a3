package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.store.group.Leader;
import dev.leasehold.store.group.ReplicatedLog;
import dev.leasehold.store.group.StoreTime;
import dev.leasehold.store.shard.state.Registration;
import dev.leasehold.store.shard.state.ShardState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers renewals, and proposes the expiry of registrations that stopped renewing.
 *
 * <p>A renewal is answered on its socket thread, so it waits for neither the sequencer nor a
 * quorum. That is safe because of two rules. No lease outlasts the start of the leader's latest
 * successful quorum round by more than {@link #HANDOVER_NANOS}. The next leader, which is elected
 * after that start, expires no lease in the first {@link #HANDOVER_NANOS} of its term.
 */
final class LeaseMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaseMonitor.class);
  private static final long HANDOVER_NANOS = 1_000_000_000L;
  private static final long CONFIRMATION_INTERVAL_MILLIS = 100;
  private static final long CHECK_INTERVAL_MILLIS = 20;

  /** While the lease of a disconnected worker runs out, its objects wait for the next check. */
  private static final long URGENT_CHECK_INTERVAL_NANOS = 3_000_000;

  /** An interval between checks that is longer than this is a stall of the leader. */
  private static final long MAX_CHECK_INTERVAL_NANOS = 60_000_000L;

  // Leases grow with the workers, so that a leader gets at most this many renewals a second: for
  // leases below TOLERATED_SILENCE_NANOS, and for longer ones.
  private static final long MAX_SHORT_LEASE_RENEWAL_RATE = 1_000;
  private static final long MAX_RENEWAL_RATE = 5_000;

  /**
   * A registration that renews while its executor has no session would keep its objects from
   * running.
   */
  private static final long DETACHED_TIMEOUT_NANOS = 10_000_000_000L;

  /** A worker that keeps failing must not keep the leadership on this node. */
  private static final long MAX_RECOVERY_NANOS = 6_000_000_000L;

  private final LeaderTerm term;
  private final ShardState state;
  private final ReplicatedLog log;

  private final WorkerSessions sessions;
  private final Failovers failovers;
  private final long handoverEndNanos;

  // Socket threads read these two.
  private final Map<Long, LeaseTimer> timers = new ConcurrentHashMap<>();
  private volatile @Nullable Confirmation confirmation;

  private final long recoveryDeadlineNanos;
  private volatile boolean isRecovering;

  private int openRoundCount;
  private long lastCheckNanos;

  /** Until then, the leader's own network is the likelier cause of a worker's silence. */
  private long partitionGraceEndNanos;

  private boolean hasTransferredLeadership;
  private boolean isUrgentCheckScheduled;

  /** Permits leases of {@code leaseNanos} that end by {@code endNanos}. */
  private record Confirmation(
      long endNanos, long leaseNanos, long storeTimeMillis, long timeUncertaintyMillis) {}

  private record RenewalResult(WorkerMessage.Renewed reply, WorkerMessage.Renew remainder) {}

  LeaseMonitor(
      LeaderTerm term,
      ShardState state,
      ReplicatedLog log,
      WorkerSessions sessions,
      Failovers failovers) {
    this.term = term;
    this.state = state;
    this.log = log;

    this.sessions = sessions;
    this.failovers = failovers;
    lastCheckNanos = term.loop.getNanoTime();
    partitionGraceEndNanos = lastCheckNanos;
    handoverEndNanos = lastCheckNanos + HANDOVER_NANOS;
    recoveryDeadlineNanos = lastCheckNanos + MAX_RECOVERY_NANOS;
    isRecovering = !state.registrations.isEmpty();
    term.scheduleRepeating(CHECK_INTERVAL_MILLIS, this::checkLeases);
    term.scheduleRepeating(
        CONFIRMATION_INTERVAL_MILLIS,
        () -> {
          if (openRoundCount == 0 && !timers.isEmpty()) {
            confirmLeadership(() -> {});
          }
        });
  }

  /** Answers {@code renewal} on any thread if possible, and returns the sequencer's part. */
  Runnable prepareRenewal(ClientLink link, WorkerMessage.Renew renewal) {
    WorkerMessage.Renew unanswered = answerRenewal(link, renewal);
    return unanswered.executors().isEmpty()
        ? Leader.LinkHandler.NO_TASK
        : () -> completeRenewal(link, unanswered);
  }

  /**
   * Answers a {@link WorkerMessage.FallbackRenew} on any thread. It never waits for a quorum, and
   * {@code link} does not replace the timers' link, on which renewals may be waiting for one.
   */
  Runnable answerFallback(ClientLink link, WorkerMessage.Renew renewal) {
    link.sendUnordered(renewLeases(renewal, _ -> {}).reply());
    return Leader.LinkHandler.NO_TASK;
  }

  /** Checks the leases soon, instead of at the next regular time. */
  void requestCheck() {
    if (!isUrgentCheckScheduled) {
      isUrgentCheckScheduled = true;
      term.schedule(
          URGENT_CHECK_INTERVAL_NANOS,
          () -> {
            isUrgentCheckScheduled = false;
            checkLeases();
          });
    }
  }

  /**
   * Returns whether executors of the previous term have neither attached nor been replaced. The
   * next leader would wait {@link #HANDOVER_NANOS} for them again. Callable from any thread.
   */
  boolean isRecovering() {
    return isRecovering;
  }

  void removeTimer(Registration registration) {
    timers.remove(registration.id);
  }

  /**
   * Returns the part of {@code renewal} that needs the sequencer: unknown registrations, or all
   * without a recent quorum.
   */
  private WorkerMessage.Renew answerRenewal(ClientLink link, WorkerMessage.Renew renewal) {
    RenewalResult result = renewLeases(renewal, timer -> timer.link = link);
    if (!result.reply().registrationIds().isEmpty()) {
      link.sendUnordered(result.reply());
    }
    return result.remainder();
  }

  /** Passes each timer to {@code beforeRenewal}. Renews nothing without a recent quorum. */
  private RenewalResult renewLeases(
      WorkerMessage.Renew renewal, Consumer<LeaseTimer> beforeRenewal) {
    Confirmation latest = confirmation;
    long now = term.loop.getNanoTime();
    long durationNanos =
        latest == null
            ? 0
            : Math.min(
                Math.max(latest.leaseNanos(), renewal.requestedNanos()), latest.endNanos() - now);
    if (latest == null || durationNanos < WorkerMessage.MIN_LEASE_NANOS / 2) {
      return new RenewalResult(
          new WorkerMessage.Renewed(List.of(), renewal.sendTimeNanos(), 0, 0, 0), renewal);
    }
    List<Long> renewedIds = new ArrayList<>();
    List<WorkerMessage.ExecutorLoad> unknown = new ArrayList<>();
    for (WorkerMessage.ExecutorLoad executor : renewal.executors()) {
      if (executor.registrationId() == WorkerMessage.LINK_LEASE_ID) {
        renewedIds.add(executor.registrationId());
        continue;
      }
      LeaseTimer timer = timers.get(executor.registrationId());
      if (timer == null) {
        unknown.add(executor);
        continue;
      }
      beforeRenewal.accept(timer);
      timer.recordReport(renewal.sendTimeNanos(), executor.loadPermille(), renewal.pauseNanos());
      if (timer.tryRenew(now, durationNanos)) {
        renewedIds.add(executor.registrationId());
      }
    }
    return new RenewalResult(
        new WorkerMessage.Renewed(
            renewedIds,
            renewal.sendTimeNanos(),
            durationNanos,
            latest.storeTimeMillis(),
            latest.timeUncertaintyMillis()),
        renewal.withExecutors(unknown));
  }

  private void completeRenewal(ClientLink link, WorkerMessage.Renew renewal) {
    Map<WorkerMessage.ExecutorLoad, LeaseTimer> registered = new LinkedHashMap<>();
    for (WorkerMessage.ExecutorLoad executor : renewal.executors()) {
      Registration registration = state.registrations.get(executor.registrationId());
      if (registration != null || executor.registrationId() == WorkerMessage.LINK_LEASE_ID) {
        // A link lease never expires anything, so its timer only tracks this renewal.
        LeaseTimer timer = registration == null ? new LeaseTimer(0, 0) : getTimer(registration);
        timer.link = link;
        registered.put(executor, timer);
      } else if (executor.registrationId() <= state.getLastRegistrationId()) {
        // A higher ID comes from a later leader, of which this one does not know yet.
        link.send(new WorkerMessage.Expired(executor.registrationId()));
      }
    }
    if (link.isClosed()
        || answerRenewal(link, renewal.withExecutors(List.copyOf(registered.keySet())))
            .executors()
            .isEmpty()) {
      return;
    }
    registered.values().forEach(timer -> timer.unconfirmedCount++);
    confirmLeadership(
        () -> {
          registered.values().forEach(timer -> timer.unconfirmedCount--);
          registered.values().removeIf(timer -> !link.equals(timer.link));
          completeRenewal(link, renewal.withExecutors(List.copyOf(registered.keySet())));
        });
  }

  private static long computeLeaseNanos(long workerCount) {
    long nanosAtOneRenewalPerSecond =
        TimeUnit.SECONDS.toNanos(workerCount * WorkerMessage.RENEWALS_PER_LEASE);
    return Math.max(
        nanosAtOneRenewalPerSecond / MAX_RENEWAL_RATE,
        Math.clamp(
            nanosAtOneRenewalPerSecond / MAX_SHORT_LEASE_RENEWAL_RATE,
            WorkerMessage.MIN_LEASE_NANOS,
            WorkerMessage.TOLERATED_SILENCE_NANOS));
  }

  private long countWorkers() {
    return state.registrations.values().stream()
        .map(registration -> registration.workerName)
        .distinct()
        .count();
  }

  private LeaseTimer getTimer(Registration registration) {
    return timers.computeIfAbsent(
        registration.id, _ -> new LeaseTimer(term.loop.getNanoTime(), handoverEndNanos));
  }

  /** Uses its own quorum round, which never waits behind log entries. */
  private void confirmLeadership(Runnable callback) {
    long startNanos = term.loop.getNanoTime();
    openRoundCount++;
    log.confirmLeadership(
        term.bindToTerm(
            () -> {
              openRoundCount--;
              StoreTime time = log.getStoreTime();
              confirmation =
                  new Confirmation(
                      startNanos + HANDOVER_NANOS,
                      computeLeaseNanos(countWorkers()),
                      time.earliestMillis(),
                      time.uncertaintyMillis());
              callback.run();
            }));
  }

  private void checkLeases() {
    long now = term.loop.getNanoTime();
    List<Registration> suspects = advanceTimers(now);
    if (isRecovering) {
      isRecovering =
          now - recoveryDeadlineNanos < 0
              && (failovers.isInProgress()
                  || timers.values().stream().anyMatch(timer -> timer.getDetachedNanos() > 0));
    }
    if (!suspects.isEmpty()
        && areMostWorkers(timer -> timer.isDisconnected() || timer.isLate(), 1)) {
      partitionGraceEndNanos = now + LeaseTimer.MIN_TIMEOUT_NANOS;
    }
    if (now - partitionGraceEndNanos < 0) {
      // Leadership leaves a node that workers cannot reach within this time.
      suspects.removeIf(
          suspect -> getTimer(suspect).getSilenceNanos() < LeaseTimer.MAX_TIMEOUT_NANOS);
      if (!suspects.isEmpty() && !hasTransferredLeadership && tryTransferLeadership()) {
        return;
      }
    }
    failovers.setSuspects(suspects);
    for (Registration registration : suspects) {
      LeaseTimer timer = getTimer(registration);
      if (timer.isOverdue() && timer.tryExpire(now)) {
        LOGGER.info(
            "Shard {} expires registration {} of {} worker {} with {} objects",
            term.shardId,
            registration.id,
            timer.isDisconnected() ? "disconnected" : "silent",
            registration.workerName,
            registration.objects.size());
        failovers.expireRegistration(registration);
      } else if (timer.isDisconnected() && !timer.isExpiring()) {
        requestCheck();
      }
    }
  }

  /** Returns the registrations that are expiring or likely to. */
  private List<Registration> advanceTimers(long now) {
    long elapsedNanos = Math.min(now - lastCheckNanos, MAX_CHECK_INTERVAL_NANOS);
    lastCheckNanos = now;
    List<Registration> suspects = new ArrayList<>();
    for (Registration registration : state.registrations.values()) {
      LeaseTimer timer = getTimer(registration);
      WorkerSession session = sessions.getSession(registration);
      timer.advanceTime(now, elapsedNanos, session != null && session.isAttached());
      if (session != null) {
        if (session.mustExpire) {
          timer.evict();
        }
        session.loadPermille = timer.loadPermille;
        session.isResponsive = !timer.isUnresponsive() && !timer.isSuspect();
      }
      if (timer.getDetachedNanos() > DETACHED_TIMEOUT_NANOS) {
        timer.refuseRenewals();
      }
      if (timer.isSuspect() || timer.isExpiring()) {
        suspects.add(registration);
      }
    }
    return suspects;
  }

  /**
   * Counts only workers that renewed in this term, so the next leader does not transfer leadership
   * again.
   */
  private boolean tryTransferLeadership() {
    if (!areMostWorkers(
        timer -> timer.link != null && !timer.link.isClosed() && timer.isUnresponsive(), 2)) {
      return false;
    }
    LOGGER.warn("Shard {} hears from few of its workers and transfers leadership", term.shardId);
    hasTransferredLeadership = true;
    timers.values().forEach(LeaseTimer::resetSilence);
    log.transferLeadership();
    return true;
  }

  /** A worker counts if all its registrations match {@code filter}. */
  private boolean areMostWorkers(Predicate<LeaseTimer> filter, int minWorkerCount) {
    Map<String, Boolean> matches = new HashMap<>();
    for (Registration registration : state.registrations.values()) {
      matches.merge(
          registration.workerName, filter.test(getTimer(registration)), Boolean::logicalAnd);
    }
    long matchCount = matches.values().stream().filter(Boolean::booleanValue).count();
    return matchCount >= minWorkerCount && 2 * matchCount > matches.size();
  }
}
