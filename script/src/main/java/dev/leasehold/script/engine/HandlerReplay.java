package dev.leasehold.script.engine;

import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.LoadedRelease;
import dev.leasehold.script.replay.LogEntry;
import dev.leasehold.script.state.StateTree;
import dev.leasehold.script.state.Transaction;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores suspended handlers, which are not saved as such. The log has the input of each of their
 * steps, at the position where the step changed the state. The log is applied from the snapshot on,
 * and those steps are run again in place of their deltas: each sees exactly the state that it saw
 * before, so state reads need no record.
 */
final class HandlerReplay {
  private static final Logger LOGGER = LoggerFactory.getLogger(HandlerReplay.class);

  private final LoggedInstance instance;
  private final SavedLog.StateBuilder builder;

  HandlerReplay(LoggedInstance instance, SavedLog log, IntFunction<LoadedRelease> releases) {
    this.instance = instance;
    for (Handler handler : instance.listAllHandlers()) {
      if (!handler.isStopped()) {
        GraalRelease release = (GraalRelease) releases.apply(handler.releaseNumber);
        handler.continuation =
            new Continuation(handler.isLegacy ? release.getLegacyRelease() : release);
      }
    }
    builder = log.takeBuilder();
  }

  /**
   * Applies one entry and returns null. At the end of the log it returns the state instead, and each
   * handler has its continuation.
   */
  @Nullable StateTree replayNextEntry() {
    if (builder.hasNextEntry()) {
      builder.applyNextEntry(this::replayStep);
      return null;
    }
    builder.tree.endLoad();
    return builder.tree;
  }

  private boolean replayStep(LogEntry.HandlerStep entry) {
    StateTree tree = builder.tree;
    Handler handler = instance.findHandler(entry.handlerId());
    if (handler == null || handler.continuation == null) {
      return false;
    }
    Step step =
        new Step(instance, tree, handler, entry.input(), new HostAccess(entry.observations()));
    step.wasUndoneWhenLogged = (entry.fingerprint() & Step.UNDONE_BIT) != 0;
    tree.replayStep(entry.changes(), step::run);
    if (!step.isHandlerFinished()
        && !step.hostAccess.hasChecksumMismatch()
        && step.getFingerprint() == entry.fingerprint()
        && Transaction.isSameDelta(step.changes, entry.changes())) {
      step.commit();
      return true;
    }
    LOGGER
        .atError()
        .addKeyValue("object", instance.objectId)
        .addKeyValue("method", handler.invocation.name())
        .log("Replay of a suspended handler diverged; the handler will fail");
    step.undo();
    handler.stop(
        Failure.createScriptError(
            "The handler did not repeat its saved steps when it was replayed"
                + step.describeLocation()));
    return false;
  }
}
