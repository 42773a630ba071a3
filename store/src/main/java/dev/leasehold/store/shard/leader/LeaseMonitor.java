package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.store.shard.state.Command;
import dev.leasehold.store.shard.state.Registration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Confirms renewals and proposes the expiry of registrations that stopped renewing.
 *
 * <p>Timers start with the term, and count only the time in which this leader was running, so a
 * leader that was paused expires no healthy worker.
 */
final class LeaseMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaseMonitor.class);
  private static final long CHECK_INTERVAL_MILLIS = 50;

  /** An interval between checks that is longer than this is a stall of the leader. */
  private static final long MAX_CHECK_INTERVAL_NANOS = 250_000_000L;

  private static final long SILENCE_TIMEOUT_NANOS = 2_000_000_000L;
  private static final long UNRESPONSIVE_NANOS = 3 * WorkerMessage.RENEWAL_INTERVAL_NANOS;

  /**
   * A registration that renews while its executor has no session would keep its objects from
   * running.
   */
  private static final long DETACHED_TIMEOUT_NANOS = 10_000_000_000L;

  private final LeaderTerm term;
  private final WorkerSessions sessions;
  private final Map<Long, LeaseTimer> timers = new HashMap<>();
  private List<LongConsumer> renewalReplies = new ArrayList<>();
  private long lastCheckNanos;
  private boolean hasSuspectedItself;

  private static final class LeaseTimer {
    /** The link of the latest renewal in this term. */
    @Nullable ClientLink link;

    long silenceNanos;
    long detachedNanos;

    /** Whether a renewal arrived in the current interval, which then does not count as silence. */
    boolean wasRenewed = true;

    boolean isExpiring;

    boolean isOverdue() {
      return silenceNanos
          >= (isDisconnected() ? WorkerMessage.LEASE_DURATION_NANOS : SILENCE_TIMEOUT_NANOS);
    }

    boolean isDisconnected() {
      return link != null && link.isClosed();
    }
  }

  LeaseMonitor(LeaderTerm term, WorkerSessions sessions) {
    this.term = term;
    this.sessions = sessions;
    lastCheckNanos = term.loop.getNanoTime();
    term.scheduleRepeating(CHECK_INTERVAL_MILLIS, this::checkLeases);
  }

  void renewLease(ClientLink link, WorkerMessage.Renew renewal) {
    Registration registration = term.state.registrations.get(renewal.registrationId());
    if (registration == null) {
      // A higher ID comes from a later leader, of which this one does not know yet.
      if (renewal.registrationId() <= term.state.getLastRegistrationId()) {
        link.send(new WorkerMessage.Expired(renewal.registrationId()));
      }
      return;
    }
    LeaseTimer timer = getTimer(registration);
    if (timer.isExpiring || timer.detachedNanos > DETACHED_TIMEOUT_NANOS) {
      return;
    }
    boolean isUrgent =
        timer.link == null || timer.silenceNanos > 2 * WorkerMessage.RENEWAL_INTERVAL_NANOS;
    timer.link = link;
    timer.wasRenewed = true;
    WorkerSession session = sessions.getSession(registration);
    if (session != null) {
      session.loadPermille = renewal.loadPermille();
    }
    renewalReplies.add(
        timeMillis ->
            link.send(
                new WorkerMessage.Renewed(
                    renewal.registrationId(), renewal.sendTimeNanos(), timeMillis)));
    if (isUrgent) {
      confirmRenewals();
    }
  }

  void removeTimer(Registration registration) {
    timers.remove(registration.id);
  }

  private LeaseTimer getTimer(Registration registration) {
    return timers.computeIfAbsent(registration.id, _ -> new LeaseTimer());
  }

  /** Uses its own quorum round, so that renewals never wait behind log entries. */
  private void confirmRenewals() {
    if (renewalReplies.isEmpty()) {
      return;
    }
    List<LongConsumer> replies = renewalReplies;
    renewalReplies = new ArrayList<>();
    term.log.confirmLeadership(
        term.bindToTerm(
            () -> {
              long timeMillis = term.log.getMajorityTimeMillis();
              replies.forEach(reply -> reply.accept(timeMillis));
            }));
  }

  private void checkLeases() {
    confirmRenewals();
    long now = term.loop.getNanoTime();
    long elapsedNanos = Math.min(now - lastCheckNanos, MAX_CHECK_INTERVAL_NANOS);
    lastCheckNanos = now;
    List<Registration> overdue = new ArrayList<>();
    for (Registration registration : term.state.registrations.values()) {
      LeaseTimer timer = getTimer(registration);
      timer.silenceNanos = timer.wasRenewed ? 0 : timer.silenceNanos + elapsedNanos;
      timer.wasRenewed = false;
      WorkerSession session = sessions.getSession(registration);
      if (session != null) {
        session.isResponsive = timer.silenceNanos < UNRESPONSIVE_NANOS;
      }
      timer.detachedNanos =
          session != null && session.isAttached() ? 0 : timer.detachedNanos + elapsedNanos;
      if (!timer.isExpiring && timer.isOverdue()) {
        overdue.add(registration);
      }
    }
    if (!overdue.isEmpty() && !hasSuspectedItself && areMostWorkersSilent()) {
      LOGGER.warn(
          "Shard {} hears from few of its workers and transfers leadership",
          term.context.shardId());
      hasSuspectedItself = true;
      timers.values().forEach(timer -> timer.silenceNanos = 0);
      term.log.transferLeadership();
      return;
    }
    for (Registration registration : overdue) {
      LeaseTimer timer = getTimer(registration);
      timer.isExpiring = true;
      LOGGER.info(
          "Shard {} expires registration {} of {} worker {} with {} objects",
          term.context.shardId(),
          registration.id,
          timer.isDisconnected() ? "disconnected" : "silent",
          registration.workerName,
          registration.objects.size());
      term.proposer.propose(new Command.Expire(registration.id));
    }
  }

  /**
   * Counts only workers that renewed in this term, so the next leader does not transfer leadership
   * again.
   */
  private boolean areMostWorkersSilent() {
    Set<String> workers = new HashSet<>();
    Set<String> silentWorkers = new HashSet<>();
    for (Registration registration : term.state.registrations.values()) {
      LeaseTimer timer = getTimer(registration);
      workers.add(registration.workerName);
      if (timer.link != null
          && !timer.isDisconnected()
          && timer.silenceNanos >= WorkerMessage.LEASE_DURATION_NANOS) {
        silentWorkers.add(registration.workerName);
      }
    }
    return silentWorkers.size() > Math.max(1, workers.size() / 2);
  }
}
