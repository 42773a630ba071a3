package dev.leasehold.script;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.protocol.release.IndexManifest;
import dev.leasehold.script.engine.LoggedInstance;
import dev.leasehold.script.replay.LogEntry;
import dev.leasehold.script.state.VolatileState;
import dev.leasehold.script.view.ViewEvaluator;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The state and suspended handlers of one object. Not thread-safe.
 *
 * <p>A <b>step</b> is one run of script code, which is saved or undone as a whole. A turn record
 * may hold several steps. A method that runs one may throw {@link
 * dev.leasehold.script.AbandonedStepError}, after which the instance must be discarded.
 *
 * <p>The instance is saved as <b>sections</b> of the object log: the outputs of {@link #writeDelta}
 * and {@link #writeSnapshotChunk}, which the worker frames and need not tell apart. Every section
 * must be logged, in order. A failed or read-only step can have a delta too, if its handler is or
 * was suspended.
 */
public interface ScriptInstance {
  /** What {@code handlers cancel} rejects a sleep or an exchange with. */
  Failure CANCELLATION =
      new Failure(ErrorCode.REFUSED, "An operator cancelled the handler", "cancelled", null);

  /**
   * Creates an instance without state. Its first delta is a complete log; no snapshot is needed.
   */
  static ScriptInstance createEmpty(String objectId) {
    return new LoggedInstance(objectId);
  }

  /**
   * Loads all sections of the object log, in order. Needs no engine; the state is decoded on first
   * use.
   */
  static ScriptInstance load(String objectId, List<byte[]> sections) {
    return load(objectId, sections, HeapGuard.NONE);
  }

  /** Iterates over {@code sections} once. {@code guard} also applies to the later decoding. */
  static ScriptInstance load(String objectId, Iterable<byte[]> sections, HeapGuard guard) {
    ScriptInstance instance = createEmpty(objectId);
    instance.appendSections(sections, guard);
    instance.endLoad();
    return instance;
  }

  /**
   * Loads the next sections into a result of {@link #createEmpty}. Until {@link #endLoad}, only
   * {@link #decodeState} and the replay may proceed, as far as the sections reach.
   */
  void appendSections(Iterable<byte[]> sections, HeapGuard guard);

  /** Declares that no further section follows. */
  void endLoad();

  /** Call it before dropping an instance, which its handlers' release would otherwise retain. */
  void detachFromRelease();

  /** Decodes as much of the state as needs no engine, which the first use would otherwise do. */
  void decodeState();

  /** Returns 0 until {@code init} has run or the state was set. */
  int getStateVersion();

  /** Returns the approximate size of a snapshot, in constant time. */
  long getStateBytes();

  /** Returns a high estimate of the heap that the state occupies, in constant time. */
  long estimateHeapBytes();

  /** Returns the state as UTF-8 JSON, with {@code $sortedMap} and {@code $bytes} objects. */
  default byte[] getStateJson() {
    return getStateJson(Integer.MAX_VALUE);
  }

  /**
   * As {@link #getStateJson()}, but throws an {@code InvalidValueException} above {@code maxBytes}.
   */
  byte[] getStateJson(int maxBytes);

  /**
   * Returns null unless the log allows several readings of the state. The result continues a
   * sentence that begins with the object's ID. No script or snapshot may use that state before
   * {@link #setStateJson}.
   */
  @Nullable String findStateAmbiguity();

  /**
   * Replaces the state, for {@code object edit} and destruction. The change is in the next delta.
   *
   * @throws IllegalArgumentException if {@code json} is malformed or passes a limit; nothing has
   *     changed then
   */
  void setStateJson(byte[] json, int stateVersion);

  /** As {@link #setStateJson}, but the delta may be longer than that of a turn. */
  void importStateJson(byte[] json, int stateVersion);

  /** Loads the memory that the next step of each instance reads. See {@link Prefetch}. */
  static long prefetchInstances(ScriptInstance[] instances) {
    return LoggedInstance.prefetchInstances(instances);
  }

  int getHandlerCount();

  /**
   * Returns the length of the arguments, responses and changes of all suspended handlers but the
   * oldest. No snapshot can drop them.
   */
  long getRetainedLogBytes();

  /** As {@link #getRetainedLogBytes}, with the oldest handler. */
  long getHandlerLogBytes();

  /**
   * Lists the suspended handlers, oldest first. Their releases must be loaded before the first
   * step.
   */
  List<SuspendedHandler> listHandlers();

  /** Returns the attachment of a suspended handler, or null if the handler is gone. */
  byte @Nullable [] getAttachment(long handlerId);

  /** Returns {@code ctx.caller} of a suspended handler, or null if it has none or is gone. */
  @Nullable String findCaller(long handlerId);

  /**
   * Replays the handlers that {@link #load} found suspended, once. Every step does this first by
   * itself.
   */
  void restoreHandlers(ScriptHost host);

  /** Returns whether {@link #restoreHandlers} has work left. */
  boolean needsReplay();

  /**
   * Does the part of {@link #restoreHandlers} for one log entry, so at most one step. Requires
   * {@link #needsReplay}.
   *
   * @param releases returns a loaded release by its number
   * @param maxReadBytes if positive, the replay records up to this much of what its steps read. See
   *     {@link #hasHandlerSnapshot} and {@link #hasExcessReaders}
   */
  void continueReplay(IntFunction<LoadedRelease> releases, long maxReadBytes);

  /**
   * Returns whether a snapshot that begins now includes the suspended handlers, so that they do not
   * block it. That holds from the end of a recording replay until the next delta.
   */
  boolean hasHandlerSnapshot();

  /** Returns whether a suspended handler can take no further step, as after a diverged replay. */
  boolean hasStoppedHandler();

  /** Returns whether a handler remains whose reads took a recording replay over its limit. */
  boolean hasExcessReaders();

  /** Gives each handler of {@link #hasExcessReaders} a deferred termination. */
  void cancelExcessReaders(long maxReadBytes);

  /** Returns the length of the suspended handlers in the latest complete snapshot. */
  int getStoredHandlerSnapshotBytes();

  /** Runs the first step of a handler. An unknown type or name fails with {@code not_found}. */
  StepResult start(LoadedRelease release, Invocation invocation, ScriptHost host);

  /**
   * Like {@link #start}, for a query that may suspend but leaves no delta, and so is lost with this
   * instance. {@link #getHandlerCount} and {@link #listHandlers} omit it, and it blocks no
   * snapshot.
   *
   * @param handlerId negative. A late response must not reach another query, so it must not repeat
   *     in a later instance of the object
   */
  StepResult startUnloggedQuery(
      LoadedRelease release, Invocation invocation, long handlerId, ScriptHost host);

  /**
   * Lists the suspended handlers of {@link #startUnloggedQuery}, whose releases must stay loaded.
   */
  List<SuspendedHandler> listUnloggedQueries();

  /**
   * Runs a hook provisionally: its state changes last until {@link #undoPreviews}, before which
   * only previews and read-only steps may run. Nothing is logged, and of its effects only mints and
   * burns reach {@code host}.
   */
  StepResult previewHook(LoadedRelease release, Invocation invocation, ScriptHost host);

  /**
   * Like {@link #previewHook}, for the method or query of an exchange's call, which must be the
   * first preview. All its effects reach {@code host}, which keeps them until the decision.
   */
  CallPreview previewCall(LoadedRelease release, Invocation invocation, ScriptHost host);

  void undoPreviews();

  /**
   * Applies and logs the changes of the latest {@link #previewCall}, which an earlier instance may
   * have run. The state must be the one that the call saw. Runs no script, so it cannot fail.
   */
  void applyCallChanges(byte[] changes);

  /**
   * Returns the {@link StoreConstraints#getMinHandlerId} under which an operation began, or 0 if
   * its handler began under the same. A handler that repeats lost steps reuses operation indexes,
   * but in another generation.
   */
  long getGeneration(long handlerId, int operationIndex);

  /**
   * Fulfills an operation's promise and runs the handler's next step.
   *
   * @param result UTF-8 JSON. For an exchange it is {@code {exchangeId, moves, transfers}}, and
   *     {@code result} is added
   * @return null if the handler is gone or the operation is not outstanding
   */
  @Nullable StepResult resolve(long handlerId, int operationIndex, byte[] result, ScriptHost host);

  /**
   * Like {@link #resolve}. After a failed plan or commit, the promise gets the value that it threw.
   */
  @Nullable StepResult reject(long handlerId, int operationIndex, Failure failure, ScriptHost host);

  /**
   * Runs an exchange's read-only plan. After a failure, the worker aborts the exchange and calls
   * {@link #reject}.
   */
  PlanResult runPlan(long handlerId, int operationIndex, ScriptHost host);

  /**
   * Runs the {@code commit} callback, if any, of the latest plan. After a failure, the worker
   * aborts the exchange and calls {@link #reject}.
   *
   * @param callResults a JSON array with the results of the plan's calls; empty if it has none
   */
  PlanResult runCommit(long handlerId, int operationIndex, byte[] callResults, ScriptHost host);

  /** Ends a handler without running script code. Returns null if it is gone. Needs no release. */
  @Nullable StepResult terminateHandler(long handlerId, Failure failure);

  /**
   * Makes the sleeps of the suspended handler's next step that begins any reject with {@link
   * #CANCELLATION}, as deferred steps.
   */
  void cancelNextSleep(long handlerId);

  /** Returns the ID of a handler with a deferred step, which should precede other steps, or 0. */
  long findDeferredHandler();

  /** Takes a result of {@link #findDeferredHandler}. */
  @Nullable StepResult runDeferredStep(long handlerId, ScriptHost host);

  /** Requires that {@link #needsReplay} is false, and that no other evaluator is open. */
  ViewEvaluator openViewEvaluator();

  /** Returns the state that signals and frames change, which it creates at the first call. */
  VolatileState getVolatileState();

  /**
   * Runs the type's {@code indexes} on the state, and returns the {@link
   * dev.leasehold.protocol.index.IndexKeys}. An index that throws omits the object, and logs that.
   *
   * @param indexes those of the type in the manifest of {@code release}
   * @throws AbandonedStepError also at a limit, because the turn must not be saved without its keys
   */
  byte[] computeIndexKeys(LoadedRelease release, List<IndexManifest> indexes, ScriptHost host);

  boolean hasDelta();

  /** Returns whether the delta changes the state, and not only suspended handlers. */
  boolean hasStateDelta();

  /** Writes one section with everything that changed since the previous call. */
  void writeDelta(ByteWriter output);

  /**
   * Like {@link #writeDelta}, for a {@link MergedDelta}: adds the section's entries to {@code
   * entries}, and returns its type byte.
   */
  int moveDeltaTo(List<LogEntry> entries);

  /**
   * Begins a snapshot of the current state, abandoning an unfinished one. {@link #hasDelta} must be
   * false: the log will be cut here, so earlier deltas belong before the cut. (A delta that
   * precedes the first chunk in the kept log is ignored, so both may be in one record.) The first
   * chunk must be written before the next step.
   */
  void beginSnapshot();

  /**
   * Writes one section of about {@code maxBytes}. Steps may run between chunks.
   *
   * @return whether the snapshot is complete, so that the log before its beginning may be dropped
   */
  boolean writeSnapshotChunk(ByteWriter output, int maxBytes);

  /**
   * Returns whether the snapshot's data is written, but a handler that was suspended at its
   * beginning still needs the earlier log for replay. Do not call {@link #writeSnapshotChunk}
   * meanwhile; check again when a handler finishes.
   *
   * <p>After a load, this applies to the snapshot that an earlier instance left unfinished. Another
   * one would be blocked too.
   */
  boolean isSnapshotBlocked();

  void setStoreConstraints(StoreConstraints constraints);
}
