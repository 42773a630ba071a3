package dev.leasehold.script.engine;

import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.LoadedRelease;
import dev.leasehold.script.replay.LogEntry;
import dev.leasehold.script.replay.Observation;
import dev.leasehold.script.state.StateTree;
import dev.leasehold.script.state.Transaction;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores suspended handlers, which are not saved as such. The log has the input of each of their
 * steps, at the position where the step changed the state. The log is applied from the snapshot on,
 * and those steps are run again in place of their deltas: each sees exactly the state that it saw
 * before, so state reads need no record. Only the steps in a {@link HandlerSnapshot} have one.
 */
final class HandlerReplay {
  private static final Logger LOGGER = LoggerFactory.getLogger(HandlerReplay.class);

  private final StoredInstance instance;
  private final SavedLog log;
  private final IntFunction<LoadedRelease> releases;
  private final long maxReadBytes;

  /** By handler ID, how many of {@link GraalRelease#listReplayModes} have diverged. */
  private final Long2IntOpenHashMap failedModeCounts = new Long2IntOpenHashMap(0);

  private SavedLog.StateBuilder builder;
  private boolean needsAnotherPass;

  /** Not null if the replay records its reads. */
  @Nullable HandlerSnapshotBuilder snapshotBuilder;

  HandlerReplay(
      StoredInstance instance,
      SavedLog log,
      IntFunction<LoadedRelease> releases,
      long maxReadBytes) {
    this.maxReadBytes = maxReadBytes;
    this.instance = instance;
    this.log = log;
    this.releases = releases;
    beginPass();
  }

  private void beginPass() {
    builder = log.takeBuilder();
    needsAnotherPass = false;
    if (maxReadBytes > 0) {
      snapshotBuilder = new HandlerSnapshotBuilder(instance, builder.tree, maxReadBytes);
    }
  }

  private void beginHandler(@Nullable Handler handler) {
    if (handler != null && !handler.isStopped()) {
      GraalRelease release = getRelease(handler);
      var mode = release.listReplayModes(handler).get(failedModeCounts.get(handler.id));
      handler.continuation = new Continuation(release.getVariant(mode));
    }
  }

  boolean hasNextEntry() {
    return builder.hasNextEntry();
  }

  private GraalRelease getRelease(Handler handler) {
    return (GraalRelease) releases.apply(handler.releaseNumber);
  }

  /**
   * Applies one entry and returns null. At the end of the log it returns the state instead, and
   * each handler has its continuation.
   */
  @Nullable StateTree replayNextEntry() {
    if (builder.hasNextEntry()) {
      LogEntry entry = builder.applyNextEntry(this::replayStep);
      if (entry instanceof LogEntry.Suspension suspension) {
        beginHandler(instance.findHandler(suspension.handlerId()));
        if (snapshotBuilder != null) {
          snapshotBuilder.addSuspension(suspension);
        }
      }
      return null;
    } else if (needsAnotherPass) {
      beginPass();
      return null;
    }
    builder.tree.endLoad();
    if (snapshotBuilder != null) {
      snapshotBuilder.finishReplay();
    }
    return builder.tree;
  }

  private boolean replayStep(LogEntry.HandlerStep entry, byte @Nullable [] reads) {
    StateTree tree = builder.tree;
    Handler handler = instance.findHandler(entry.handlerId());
    if (handler == null) {
      return false;
    } else if (handler.continuation == null) {
      if (snapshotBuilder != null) {
        // The steps of a stopped handler tell whether it has replied.
        snapshotBuilder.addStep(entry, HandlerSnapshotBuilder.NO_READS);
      }
      return false;
    }
    if (reads != null) {
      tree.applyReads(reads);
      if (snapshotBuilder != null) {
        snapshotBuilder.addStep(entry, reads);
      }
    }
    Step step =
        Step.create(instance, tree, handler, entry.input(), new HostAccess(entry.observations()));
    step.wasUndoneWhenLogged = (entry.fingerprint() & Step.UNDONE_BIT) != 0;
    if (reads == null && snapshotBuilder != null) {
      snapshotBuilder.recordStep(entry, step);
    } else {
      tree.replayStep(entry.changes(), step::run);
    }
    if (!step.isHandlerFinished()
        && !step.hostAccess.hasChecksumMismatch()
        && step.getFingerprint() == entry.fingerprint()
        && Transaction.isSameDelta(step.changes, entry.changes())) {
      step.commit();
      return true;
    }
    step.undo();
    if (!wasLoggedInMode(entry, step.release)
        && failedModeCounts.addTo(handler.id, 1) + 1
            < getRelease(handler).listReplayModes(handler).size()) {
      handler.continuation = null;
      needsAnotherPass = true;
      return false;
    }
    LOGGER
        .atError()
        .addKeyValue("object", instance.objectId)
        .addKeyValue("method", handler.invocation.name())
        .log("Replay of a suspended handler diverged; it cannot continue on this executor");
    handler.stop(
        Failure.createScriptError(
            "The handler did not repeat its saved steps when it was replayed"
                + step.describeLocation()));
    return false;
  }

  /** Returns whether the checksum of {@code entry} proves that it ran like {@code release}. */
  private static boolean wasLoggedInMode(LogEntry.HandlerStep entry, GraalRelease release) {
    return !entry.observations().isEmpty()
        && entry.observations().getLast() instanceof Observation.Checksum checksum
        && checksum.layout() == release.getChecksumLayout();
  }
}
