package dev.leasehold.worker.executor;

import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.Quarantine;
import dev.leasehold.protocol.shard.ShardRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds an object whose input kills its worker, without blaming the thousands that died with it.
 *
 * <ol>
 *   <li>One lease expiry is no evidence. The object runs at once, and its records keep the shard's
 *       failure count for the first {@link #RECOVERY_NANOS}.
 *   <li>If the next lease expires with that count kept, the object may have failed to get past its
 *       pending work twice. It commits a mark before it runs script, and removes it when that work
 *       has run. This is a probe; it costs one commit of delay.
 *   <li>An object that is granted with the mark was in a probe at another death. Such objects are
 *       probed one at a time.
 *   <li>An object whose worker dies twice more in such an isolated probe is quarantined. The last
 *       probe begins after a random delay, so that neither a burst of unrelated faults nor periodic
 *       ones count.
 * </ol>
 *
 * <p>The shard sees only that a lease expired. A worker that outlives the expiry of an isolated
 * probe, after a pause or partition, reports that, which resets the count and lifts a quarantine
 * that rested on it.
 */
final class CrashLoopDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(CrashLoopDetector.class);
  private static final int MAX_FAILED_PROBE_COUNT = 3;
  private static final long MIN_DELAY_NANOS = 5_000_000_000L;
  private static final long MAX_DELAY_NANOS = 7_000_000_000L;
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(10);

  /** Ends the probe of a busy object, which always has more work. */
  private static final int MAX_PROBE_VISIT_COUNT = 4;

  /** The time in which an object receives and runs the work that was pending at a failover. */
  private static final long RECOVERY_NANOS = 2_000_000_000L;

  private enum Stage {
    UNMARKED,
    DELAYED,
    QUEUED,
    COMMITTING_MARK,
    RUNNING,
    /** The probe is over. */
    UNRESTRICTED
  }

  /** The progress of an activation that needs a probe. */
  static final class Recovery {
    private boolean isMarked;
    private boolean wasDelayed;
    private Stage stage = Stage.UNMARKED;
    private int visitCount;

    int getRecordFlags() {
      return isMarked ? ObjectFlags.PROBING : 0;
    }
  }

  private final ExecutorContext context;
  private final TurnClock clock;
  private final Turn turn;
  private final Scheduler scheduler;
  private final ReleaseCache releases;

  /** The first element is in its isolated probe, and the others wait. */
  private final ArrayDeque<Activation> probeQueue = new ArrayDeque<>();

  CrashLoopDetector(
      ExecutorContext context,
      TurnClock clock,
      Turn turn,
      Scheduler scheduler,
      ReleaseCache releases) {
    this.context = context;
    this.clock = clock;
    this.turn = turn;
    this.scheduler = scheduler;
    this.releases = releases;
  }

  static @Nullable Recovery createRecovery(ObjectHeader header) {
    boolean isMarked = (header.flags() & ObjectFlags.PROBING) != 0;
    if ((!isMarked && header.failureCount() <= 1)
        || header.failureCount() == 0
        || header.quarantine() != null) {
      return null;
    }
    Recovery recovery = new Recovery();
    recovery.isMarked = isMarked;
    return recovery;
  }

  /** Call it when {@code activation} has loaded. */
  void beginRecovery(Activation activation) {
    if (activation.getRecoveryFlags() == 0) {
      return;
    }

    if (activation.isTicking()) {
      context.metrics().lastRecoveryMillis.lazySet(clock.getWallTimeMillis());
    }
    if (activation.getRecovery() == null) {
      scheduleRecoveryEnd(activation);
    }
  }

  private void scheduleRecoveryEnd(Activation activation) {
    context.getLoop().schedule(RECOVERY_NANOS, () -> endRecovery(activation));
  }

  /**
   * An object without ticks may write no further record, and a later expiry would count as its
   * second in a row.
   */
  private void endRecovery(Activation activation) {
    activation.endRecovery();
    if (!activation.isDiscarded()
        && !activation.isTicking()
        && activation.registration.canRunTurns()) {
      turn.group.writeHeaderRecord(activation);
      scheduler.requestSlice();
    }
  }

  /** Returns whether {@code activation} may run script. If not, it is woken when it may. */
  boolean admitTurn(Activation activation) {
    Recovery recovery = activation.getRecovery();
    return recovery == null
        || recovery.stage == Stage.UNRESTRICTED
        || advanceProbe(activation, recovery);
  }

  static boolean isProbing(Activation activation) {
    Recovery recovery = activation.getRecovery();
    return recovery != null && recovery.stage != Stage.UNRESTRICTED;
  }

  private boolean advanceProbe(Activation activation, Recovery recovery) {
    int activeRelease = releases.getActiveNumber();
    // The mark must not stay set while the release is compiled, or any crash would count.
    if (!releases.requireRelease(activeRelease, activation)) {
      return false;
    }
    int failedProbeCount = recovery.isMarked ? activation.getSchedule().getProbeCount() : 0;
    // Before the quarantine, the delay gives the previous owners time to report that they are
    // alive.
    if (recovery.stage == Stage.UNMARKED
        && failedProbeCount >= MAX_FAILED_PROBE_COUNT - 1
        && !recovery.wasDelayed) {
      delayProbe(activation, recovery);
    }
    if (recovery.stage == Stage.UNMARKED && failedProbeCount >= MAX_FAILED_PROBE_COUNT) {
      quarantine(activation, Quarantine.inferFromWorkerDeaths(activeRelease));
      return false;
    }
    if (recovery.stage == Stage.UNMARKED && failedProbeCount > 0) {
      recovery.stage = Stage.QUEUED;
      probeQueue.addLast(activation);
    }
    if (recovery.stage == Stage.UNMARKED
        || (recovery.stage == Stage.QUEUED && activation.equals(probeQueue.peekFirst()))) {
      recovery.stage = Stage.COMMITTING_MARK;
      recovery.isMarked = true;
      activation.getSchedule().setProbeCount(failedProbeCount + 1);
      turn.writeRecord(activation, 0);
      activation.registration.awaitCommit(
          () -> {
            recovery.stage = Stage.RUNNING;
            scheduler.wakeNow(activation);
          });
    }
    return recovery.stage == Stage.RUNNING;
  }

  /** Ends a running probe if the activation has run everything that was pending. */
  void endVisit(Activation activation) {
    Recovery recovery = activation.getRecovery();
    if (recovery != null
        && recovery.stage == Stage.RUNNING
        && (!activation.isQueued() || ++recovery.visitCount >= MAX_PROBE_VISIT_COUNT)) {
      recovery.stage = Stage.UNRESTRICTED;
      recovery.isMarked = false;
      scheduleRecoveryEnd(activation);
      activation.getSchedule().setProbeCount(0);
      turn.writeRecord(activation, 0);
      if (activation.equals(probeQueue.peekFirst())) {
        activation.registration.awaitCommit(() -> dequeueProbe(activation));
      }
    }
  }

  /**
   * Takes back this owner's mark before a deactivation, which the next owner would count as a
   * death.
   */
  void prepareDeactivation(Activation activation) {
    Recovery recovery = activation.getRecovery();
    if (recovery != null
        && (recovery.stage == Stage.COMMITTING_MARK || recovery.stage == Stage.RUNNING)) {
      int failedProbeCount = activation.getSchedule().getProbeCount() - 1;
      activation.getSchedule().setProbeCount(failedProbeCount);
      recovery.isMarked = failedProbeCount > 0;
    }
  }

  void abandonProbe(Activation activation) {
    if (activation.getRecovery() != null) {
      dequeueProbe(activation);
    }
  }

  /**
   * Discards {@code activation}, and asks its shard to revoke the lease and record the quarantine.
   */
  void quarantine(Activation activation, Quarantine quarantine) {
    LOGGER.error("Quarantining {}: {}", activation.objectId, quarantine.reason());
    sendRequest(activation, new ShardRequest.SetQuarantine(activation.objectId, quarantine));
    activation.registration.discardActivation(activation);
  }

  private void sendRequest(Activation activation, ShardRequest request) {
    context
        .router()
        .sendShardRequest(activation.registration.getShardId(), request, REQUEST_TIMEOUT);
  }

  private void delayProbe(Activation activation, Recovery recovery) {
    recovery.stage = Stage.DELAYED;
    recovery.wasDelayed = true;
    context
        .getLoop()
        .schedule(
            context.random().nextLong(MIN_DELAY_NANOS, MAX_DELAY_NANOS),
            () -> {
              recovery.stage = Stage.UNMARKED;
              scheduler.wakeNow(activation);
            });
  }

  private void dequeueProbe(Activation activation) {
    if (activation.isDiscarded() && activation.equals(probeQueue.peekFirst())) {
      sendRequest(activation, new ShardRequest.ReportSurvivedProbe(activation.objectId));
    }
    if (probeQueue.remove(activation) && !probeQueue.isEmpty()) {
      scheduler.wakeNow(probeQueue.getFirst());
    }
  }
}
