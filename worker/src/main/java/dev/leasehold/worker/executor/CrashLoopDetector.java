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
 *   <li>After a lease expiry, an object commits a mark before it runs script, and removes it when
 *       the inputs that were pending have run. This is a probe; it costs one commit of delay.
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

  /** Ends the probe of a busy object, whose mailbox is never empty. */
  private static final int MAX_PROBE_VISIT_COUNT = 64;

  private enum Stage {
    UNMARKED,
    DELAYED,
    QUEUED,
    COMMITTING_MARK,
    RUNNING
  }

  /** The progress of one activation's probe. */
  static final class Probe {
    private boolean isMarked;
    private boolean wasDelayed;
    private Stage stage = Stage.UNMARKED;
    private int visitCount;

    int getRecordFlags() {
      return ObjectFlags.RECOVERING | (isMarked ? ObjectFlags.PROBING : 0);
    }
  }

  private final ExecutorContext context;
  private final Scheduler scheduler;

  /** The first element is in its isolated probe, and the others wait. */
  private final ArrayDeque<Activation> probeQueue = new ArrayDeque<>();

  CrashLoopDetector(ExecutorContext context, Scheduler scheduler) {
    this.context = context;
    this.scheduler = scheduler;
  }

  static @Nullable Probe createProbe(ObjectHeader header) {
    if (header.failureCount() == 0 || header.quarantine() != null) {
      return null;
    }
    Probe probe = new Probe();
    probe.isMarked = (header.flags() & ObjectFlags.PROBING) != 0;
    return probe;
  }

  /** Returns whether {@code activation} may run script. If not, it is woken when it may. */
  boolean advanceProbe(Activation activation, Probe probe, Turn turn, ReleaseCache releases) {
    int activeRelease = releases.getActiveNumber();
    // The mark must not stay set while the release is compiled, or any crash would count.
    if (!releases.requireRelease(activeRelease, activation)) {
      return false;
    }
    int failedProbeCount = probe.isMarked ? activation.getSchedule().getProbeCount() : 0;
    // Before the quarantine, the delay gives the previous owners time to report that they are
    // alive.
    if (probe.stage == Stage.UNMARKED
        && failedProbeCount >= MAX_FAILED_PROBE_COUNT - 1
        && !probe.wasDelayed) {
      delayProbe(activation, probe);
    }
    if (probe.stage == Stage.UNMARKED && failedProbeCount >= MAX_FAILED_PROBE_COUNT) {
      quarantine(activation, Quarantine.inferFromWorkerDeaths(activeRelease));
      return false;
    }
    if (probe.stage == Stage.UNMARKED && failedProbeCount > 0) {
      probe.stage = Stage.QUEUED;
      probeQueue.addLast(activation);
    }
    if (probe.stage == Stage.UNMARKED
        || (probe.stage == Stage.QUEUED && activation.equals(probeQueue.peekFirst()))) {
      probe.stage = Stage.COMMITTING_MARK;
      probe.isMarked = true;
      activation.getSchedule().setProbeCount(failedProbeCount + 1);
      turn.writeRecord(activation, 0);
      activation.registration.awaitCommit(
          () -> {
            probe.stage = Stage.RUNNING;
            scheduler.wakeNow(activation);
          });
    }
    return probe.stage == Stage.RUNNING;
  }

  /** Ends a running probe if the activation has run everything that was pending. */
  void finishProbeIfDone(Activation activation, Probe probe, Turn turn) {
    if (!activation.isQueued() || ++probe.visitCount >= MAX_PROBE_VISIT_COUNT) {
      activation.endProbe();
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
  static void withdrawProbe(Activation activation) {
    Probe probe = activation.getProbe();
    if (probe != null && (probe.stage == Stage.COMMITTING_MARK || probe.stage == Stage.RUNNING)) {
      int failedProbeCount = activation.getSchedule().getProbeCount() - 1;
      activation.getSchedule().setProbeCount(failedProbeCount);
      probe.isMarked = failedProbeCount > 0;
    }
  }

  void abandonProbe(Activation activation) {
    if (activation.getProbe() != null) {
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

  private void delayProbe(Activation activation, Probe probe) {
    probe.stage = Stage.DELAYED;
    probe.wasDelayed = true;
    context
        .getLoop()
        .schedule(
            context.random().nextLong(MIN_DELAY_NANOS, MAX_DELAY_NANOS),
            () -> {
              probe.stage = Stage.UNMARKED;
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
