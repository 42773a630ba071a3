package dev.leasehold.script.engine;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.HeapGuard;
import dev.leasehold.script.LoadedRelease;
import dev.leasehold.script.ScriptHost;
import dev.leasehold.script.ScriptInstance;
import dev.leasehold.script.StateTooLargeException;
import dev.leasehold.script.StoreConstraints;
import dev.leasehold.script.replay.LogEntry;
import dev.leasehold.script.replay.StepInput;
import dev.leasehold.script.state.InvalidValueException;
import dev.leasehold.script.state.StateJsonReader;
import dev.leasehold.script.state.StateJsonWriter;
import dev.leasehold.script.state.StateTree;
import dev.leasehold.script.state.Transaction;
import dev.leasehold.script.state.VolatileState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What an object's log holds of its scripts: the state and the suspended handlers. It loads them,
 * and writes deltas and snapshots. It is the superclass of {@link LoggedInstance}, which runs the
 * steps, for the same reason as {@link HandlerTable}.
 */
abstract sealed class StoredInstance extends HandlerTable implements ScriptInstance
    permits LoggedInstance {
  private static final byte[] NO_HANDLER_SNAPSHOT = {};

  final String objectId;
  final String typeName;

  /** Null after a load, until the state is needed. */
  private @Nullable StateTree tree;

  /**
   * The loaded log, with later entries appended, until the state is built and the handlers are
   * replayed.
   */
  private @Nullable SavedLog savedLog;

  /** Not null while {@link #savedLog} is partly replayed. */
  private @Nullable HandlerReplay replay;

  private int stateVersion;
  private long nextHandlerId = 1;
  private StoreConstraints storeConstraints = StoreConstraints.NONE;

  /** Another instance may be using it, unless {@link #hasDelta}. */
  private @Nullable DeltaBuffer delta;

  private boolean hasDelta;
  private boolean hasStateDelta;
  private boolean hasLog;

  /** False if no handler has {@link Handler#deferredInputs}. */
  private boolean mayHaveDeferredInputs;

  /** The sum of {@link Handler#getLogBytes} of the suspended handlers. */
  private long handlerLogBytes;

  /**
   * The encoded {@link HandlerSnapshot} from the end of a replay until the next entry, or empty.
   */
  private byte[] handlerSnapshot = NO_HANDLER_SNAPSHOT;

  private int storedHandlerSnapshotBytes;

  /** See {@link #hasExcessReaders}. */
  private List<Long> excessReaderIds = List.of();

  private @Nullable PendingSnapshot snapshot;

  /** See {@link SavedLog#unfinishedSnapshotHandlerId}. */
  private long unfinishedSnapshotHandlerId;

  /** Null until its first use. */
  private @Nullable VolatileState volatileState;

  StoredInstance(String objectId) {
    this.objectId = objectId;
    this.typeName = ObjectIds.getType(objectId).intern();
  }

  @Override
  public final void appendSections(Iterable<byte[]> sections, HeapGuard guard) {
    SavedLog log = savedLog;
    int startIndex = log == null ? 0 : log.entries.size();
    if (log == null) {
      log = new SavedLog(sections, guard);
      savedLog = log;
      stateVersion = log.stateVersion;
      nextHandlerId = log.nextHandlerId;
      storedHandlerSnapshotBytes = log.handlerSnapshotBytes;
    } else {
      log.appendSections(sections);
    }
    unfinishedSnapshotHandlerId = log.unfinishedSnapshotHandlerId;
    hasLog = log.byteSize > 0;
    for (LogEntry entry : log.entries.subList(startIndex, log.entries.size())) {
      switch (entry) {
        case LogEntry.Change _ -> {}
        case LogEntry.StateVersion(int version) -> stateVersion = version;
        case LogEntry.Finish(long handlerId) -> forgetHandler(handlerId);
        case LogEntry.UsedHandlerId(long handlerId) -> nextHandlerId = handlerId + 1;
        case LogEntry.Suspension suspension ->
            addHandler(new Handler(suspension.release(), suspension.invocation()), suspension);
        case LogEntry.Stop(long handlerId, Failure failure) -> {
          Handler handler = findHandler(handlerId);
          if (handler != null) {
            handler.stop(failure);
          }
        }
        case LogEntry.Deferral(long handlerId, List<StepInput> inputs) -> {
          Handler handler = findHandler(handlerId);
          if (handler != null) {
            // Nothing of a deferred rerun was saved, so its original input can run.
            handler.deferredInputs = inputs.stream().map(StepInput::getOriginal).toList();
            mayHaveDeferredInputs = true;
          }
        }
        case LogEntry.Cancellation(long handlerId, boolean isPending) -> {
          Handler handler = findHandler(handlerId);
          if (handler != null) {
            handler.isCancellationPending = isPending;
          }
        }
        case LogEntry.HandlerStep step -> {
          // Unknown if it began before the snapshot; it has finished then.
          Handler handler = findHandler(step.handlerId());
          if (handler != null) {
            handler.takeDeferredInput();
            countStep(handler, step);
          }
        }
      }
    }
  }

  @Override
  public final void endLoad() {
    if (savedLog != null) {
      savedLog.isComplete = true;
    }
  }

  /** Gives {@code handler}, whose first step has not finished it, its ID, and logs it. */
  final void suspendHandler(Handler handler, byte[] attachment) {
    var suspension =
        new LogEntry.Suspension(
            Math.max(nextHandlerId, getMinHandlerId()),
            handler.releaseNumber,
            handler.invocation,
            attachment,
            false);
    addHandler(handler, suspension);
    appendEntry(handler.continuation, suspension);
  }

  private void addHandler(Handler handler, LogEntry.Suspension suspension) {
    handler.id = suspension.handlerId();
    handler.attachment = suspension.attachment();
    handler.isLegacy = suspension.isLegacy();
    handlerLogBytes += handler.getLogBytes();
    putHandler(handler);
    nextHandlerId = Math.max(nextHandlerId, handler.id + 1);
  }

  final void countStep(Handler handler, LogEntry.HandlerStep step) {
    handlerLogBytes -= handler.getLogBytes();
    handler.countStep(step);
    handlerLogBytes += handler.getLogBytes();
  }

  final void forgetHandler(long handlerId) {
    Handler handler = findHandler(handlerId);
    if (handler != null) {
      handlerLogBytes -= handler.getLogBytes();
      deleteHandler(handlerId);
    }
  }

  @Override
  public final VolatileState getVolatileState() {
    if (volatileState == null) {
      volatileState = new VolatileState();
    }
    return volatileState;
  }

  final StateTree getTree() {
    if (tree == null) {
      tree = savedLog == null ? new StateTree() : savedLog.buildState();
    }
    if (savedLog != null && getHandlerCount() == 0) {
      discardSavedLog();
    }
    return tree;
  }

  /** Unlike {@link #getTree}, this builds nothing. */
  final @Nullable StateTree peekTree() {
    return tree;
  }

  /** Records that the step whose entries follow has changed the state by {@code changes}. */
  final void countChanges(byte[] changes) {
    hasStateDelta |= changes.length > 0;
  }

  @Override
  public final void decodeState() {
    if (savedLog == null || replay != null) {
      return;
    }
    if (savedLog.isComplete && getHandlerCount() == 0) {
      getTree();
    } else {
      savedLog.buildPrefix();
    }
  }

  @Override
  public final void restoreHandlers(ScriptHost host) {
    while (needsReplay()) {
      continueReplay(host::getRelease, 0);
    }
  }

  @Override
  public final boolean needsReplay() {
    return savedLog != null && canContinueReplay(savedLog);
  }

  /** A replay that has begun also applies the sections in which its handlers have ended. */
  private boolean canContinueReplay(SavedLog log) {
    if (replay != null) {
      return log.isComplete || replay.hasNextEntry();
    }
    // The check for ambiguous keys needs the state that the replay would take.
    return getHandlerCount() > 0 && (log.isComplete || !log.mayBeAmbiguous());
  }

  @Override
  public final void continueReplay(IntFunction<LoadedRelease> releases, long maxReadBytes) {
    if (replay == null) {
      replay = new HandlerReplay(this, requireNonNull(savedLog), releases, maxReadBytes);
    }
    StateTree replayedTree = replay.replayNextEntry();
    if (replayedTree != null) {
      HandlerSnapshotBuilder snapshotBuilder = replay.snapshotBuilder;
      tree = replayedTree;
      discardSavedLog();
      if (snapshotBuilder != null) {
        takeHandlerSnapshot(snapshotBuilder);
      }
      if (snapshot != null) {
        // It began on the tree that the replayed one replaces.
        replayedTree.beginGeneration();
      }
    }
  }

  private void takeHandlerSnapshot(HandlerSnapshotBuilder builder) {
    excessReaderIds = builder.listExcessHandlers().stream().map(handler -> handler.id).toList();
    if (excessReaderIds.isEmpty()) {
      handlerSnapshot = builder.build().encode();
    }
  }

  @Override
  public final boolean hasExcessReaders() {
    return excessReaderIds.stream().anyMatch(handlerId -> findHandler(handlerId) != null);
  }

  @Override
  public final void cancelExcessReaders(long maxReadBytes) {
    for (long handlerId : excessReaderIds) {
      Handler handler = findHandler(handlerId);
      if (handler == null) {
        continue;
      }
      Failure failure =
          Failure.createScriptError(
              "The handler %s exceeded its limit: the suspended handlers of %s have read more than %d KiB of state. Continue long jobs with ctx.setTimer"
                  .formatted(handler.invocation.name(), objectId, maxReadBytes >> 10));
      deferInput(handler, new StepInput.Terminate(failure, null));
    }
  }

  @Override
  public final boolean hasHandlerSnapshot() {
    return handlerSnapshot.length > 0;
  }

  @Override
  public final int getStoredHandlerSnapshotBytes() {
    return storedHandlerSnapshotBytes;
  }

  private void discardSavedLog() {
    savedLog = null;
    replay = null;
  }

  @Override
  public final void applyCallChanges(byte[] changes) {
    if (changes.length > 0) {
      // A replay that a quarantine has interrupted may have released the nodes of this entry.
      replay = null;
      getTree().applyPostponedDelta(changes);
      appendEntry(new LogEntry.Change(changes));
      hasStateDelta = true;
    }
  }

  final void deferInput(Handler handler, StepInput input) {
    List<StepInput> inputs = new ArrayList<>(handler.deferredInputs);
    inputs.add(input);
    handler.deferredInputs = inputs;
    mayHaveDeferredInputs = true;
    appendEntry(new LogEntry.Deferral(handler.id, inputs));
  }

  @Override
  public final long findDeferredHandler() {
    if (mayHaveDeferredInputs) {
      for (Handler handler : listAllHandlers()) {
        if (!handler.deferredInputs.isEmpty()) {
          return handler.id;
        }
      }
      mayHaveDeferredInputs = false;
    }
    return 0;
  }

  @Override
  public final void setStoreConstraints(StoreConstraints constraints) {
    storeConstraints = constraints;
  }

  final long getMinHandlerId() {
    return storeConstraints.getMinHandlerId();
  }

  final long getMaxTurnBytes() {
    return storeConstraints.getMaxTurnBytes();
  }

  final void appendEntry(LogEntry entry) {
    appendEntry(null, entry);
  }

  /** Uses the shared buffer of the release of {@code continuation}, if there is one. */
  final void appendEntry(@Nullable Continuation continuation, LogEntry entry) {
    if (!hasDelta) {
      DeltaBuffer buffer =
          continuation == null ? new DeltaBuffer() : continuation.release.getEmptyDeltaBuffer();
      if (!buffer.equals(delta)) {
        delta = buffer;
      }
      hasDelta = true;
    }
    requireNonNull(delta).appendEntry(entry);
    if (hasHandlerSnapshot()) {
      handlerSnapshot = NO_HANDLER_SNAPSHOT;
    }
    if (savedLog != null) {
      savedLog.entries.add(entry);
    }
  }

  final void setStateVersion(int version) {
    stateVersion = version;
    appendEntry(new LogEntry.StateVersion(version));
  }

  @Override
  public final int getStateVersion() {
    return stateVersion;
  }

  @Override
  public final long getStateBytes() {
    if (tree == null && savedLog != null) {
      return savedLog.snapshot.length > 0 ? savedLog.snapshot.length : savedLog.byteSize;
    }
    return getTree().getByteSize();
  }

  @Override
  public final long estimateHeapBytes() {
    return (tree == null ? 0 : tree.estimateHeapBytes())
        + (savedLog == null ? 0 : savedLog.estimateHeapBytes())
        + (volatileState == null ? 0 : volatileState.getTree().estimateHeapBytes());
  }

  @Override
  public final @Nullable String findStateAmbiguity() {
    return tree != null || (savedLog != null && savedLog.mayBeAmbiguous())
        ? getTree().findAmbiguity()
        : null;
  }

  @Override
  public final byte[] getStateJson(int maxBytes) {
    return StateJsonWriter.toJson(getTree().getState(), maxBytes);
  }

  @Override
  public final void setStateJson(byte[] json, int version) {
    replaceState(json, version, StateTree.MAX_BYTES);
  }

  @Override
  public final void importStateJson(byte[] json, int version) {
    replaceState(json, version, Integer.MAX_VALUE);
  }

  private void replaceState(byte[] json, int version, int maxDeltaBytes) {
    Transaction transaction = new Transaction(getTree());
    getTree().setState(transaction, StateJsonReader.parse(json));
    try {
      byte[] changes = transaction.prepare(UnaryOperator.identity(), maxDeltaBytes);
      if (changes.length > getMaxTurnBytes()) {
        transaction.rollBack();
        throw new StateTooLargeException(changes.length, getMaxTurnBytes());
      }
      appendEntry(new LogEntry.Change(changes));
    } catch (InvalidValueException error) {
      transaction.rollBack();
      throw new IllegalArgumentException(error.getMessage(), error);
    }
    transaction.commit();
    hasStateDelta = true;
    setStateVersion(version);
  }

  @Override
  public final long getRetainedLogBytes() {
    return getHandlerCount() == 0 ? 0 : handlerLogBytes - getOldestHandler().getLogBytes();
  }

  @Override
  public final long getHandlerLogBytes() {
    return handlerLogBytes;
  }

  @Override
  public final boolean hasDelta() {
    return hasDelta;
  }

  @Override
  public final boolean hasStateDelta() {
    return hasStateDelta;
  }

  @Override
  public final void writeDelta(ByteWriter output) {
    output.writeByte(getDeltaType());
    if (hasDelta) {
      requireNonNull(delta).moveTo(output);
    }
    markDeltaWritten();
  }

  @Override
  public final int moveDeltaTo(List<LogEntry> entries) {
    int type = getDeltaType();
    if (hasDelta) {
      requireNonNull(delta).moveTo(entries);
    }
    markDeltaWritten();
    return type;
  }

  private int getDeltaType() {
    return hasLog ? SavedLog.DELTA : SavedLog.FIRST_DELTA;
  }

  private void markDeltaWritten() {
    hasLog = true;
    hasDelta = false;
    hasStateDelta = false;
  }

  @Override
  public final void beginSnapshot() {
    if (hasDelta()) {
      throw new IllegalStateException(
          "The delta of " + objectId + " must be written before a snapshot begins");
    }
    snapshot = new PendingSnapshot(getTree().beginSnapshot(), nextHandlerId, handlerSnapshot);
    handlerSnapshot = NO_HANDLER_SNAPSHOT;
  }

  @Override
  public final boolean writeSnapshotChunk(ByteWriter output, int maxBytes) {
    PendingSnapshot current = requireNonNull(snapshot, "No snapshot has begun");
    hasLog = true;
    if (!current.writeChunk(output, maxBytes, stateVersion) || isSnapshotBlocked()) {
      return false;
    }
    storedHandlerSnapshotBytes = current.getHandlerSnapshotBytes();
    unfinishedSnapshotHandlerId = 0;
    snapshot = null;
    return true;
  }

  @Override
  public final boolean isSnapshotBlocked() {
    return snapshot != null
        ? snapshot.isBlockedBy(this)
        : hasHandlerBefore(unfinishedSnapshotHandlerId);
  }
}
