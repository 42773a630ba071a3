package dev.leasehold.script.engine;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.asset.Legs;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.AbandonedStepError;
import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.Invocation;
import dev.leasehold.script.ScriptHost;
import dev.leasehold.script.StepResult;
import dev.leasehold.script.graal.Cleanup;
import dev.leasehold.script.graal.CleanupTracker;
import dev.leasehold.script.graal.Execution;
import dev.leasehold.script.graal.Promises;
import dev.leasehold.script.graal.ScriptErrors;
import dev.leasehold.script.graal.StateImporter;
import dev.leasehold.script.graal.StepTrace;
import dev.leasehold.script.graal.Values;
import dev.leasehold.script.graal.WriteRecorder.Location;
import dev.leasehold.script.limits.HeapUsage;
import dev.leasehold.script.replay.ChangeSummary;
import dev.leasehold.script.replay.ChangeSummary.Origin;
import dev.leasehold.script.replay.FirstRun;
import dev.leasehold.script.replay.Observation;
import dev.leasehold.script.replay.RunHistory;
import dev.leasehold.script.replay.StepInput;
import dev.leasehold.script.replay.StepInput.Cancel.Stage;
import dev.leasehold.script.state.ArrayNode;
import dev.leasehold.script.state.InvalidValueException;
import dev.leasehold.script.state.Node;
import dev.leasehold.script.state.ObjectNode;
import dev.leasehold.script.state.SortedMapNode;
import dev.leasehold.script.state.StateTree;
import dev.leasehold.script.state.Transaction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One atomic run of a handler's script code. Live steps and replayed steps take the same path:
 * {@link #run}, then {@link #commit} unless the step was undone.
 */
@SuppressWarnings("ReferenceEquality") // Nodes and script values have identity.
final class Step implements StepTrace.Observer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Step.class);
  private static final int MAX_RESULT_BYTES = 16 << 20;

  /** Each rerun reloads the object, which takes no other input meanwhile. */
  private static final int MAX_RERUN_COUNT = 100;

  /** The bit of {@link #getFingerprint} that says whether the step was undone. */
  static final int UNDONE_BIT = 2;

  final LoggedInstance instance;
  final Handler handler;
  final Continuation continuation;
  final GraalRelease release;
  final HostAccess hostAccess;
  final StepInput input;

  /**
   * Whether an earlier step had set up a {@code finally} that can make changes and had not ended.
   */
  final boolean hadOpenFinally;

  /** Whether an earlier step had left a rejection that the handler's end must report. */
  private final boolean hadRejections;

  final boolean hadReplied;

  /** Whether the step continues the cleanups of an earlier failed step. */
  final boolean continuesCleanup;

  /** Whether any cleanup began the operation whose outcome is the step's input. */
  private final boolean resumesCleanup;

  /** See {@link CleanupTracker#getSequence}. */
  final long startSequence;

  private final StateTree tree;
  private final Transaction transaction;
  final int firstOperationIndex;
  private final long startAllocatedBytes;

  /** Names the running code if it may neither change the state nor have effects. */
  private final @Nullable String readOnlyScope;

  List<Object> migrationResults = List.of();

  /** Set in replay, which follows the log, because each version has its own rule for a throw. */
  boolean wasUndoneWhenLogged;

  // The outcome. For a plan or commit, failure concerns the exchange; otherwise result or failure
  // is the reply.
  byte[] changes = Transaction.NO_CHANGES;
  byte @Nullable [] result;
  @Nullable Failure failure;
  @Nullable Failure unhandledFailure;
  @Nullable Legs legs;
  boolean undone;
  boolean limitExceeded;

  /** Whether the handler must end although it has outstanding operations. */
  boolean aborted;

  /** What must replace this undone step after a replay, or null. See {@link FailedSteps}. */
  StepInput.@Nullable Rerun rerun;

  /** Not null while {@link FailedSteps} checks whether the handler recovers. */
  @Nullable RecoveryCheck recoveryCheck;

  /** A {@link CleanupFilter} if the step repeats or continues the cleanups of an undone one. */
  private @Nullable CleanupRecorder recorder;

  /** The result of a {@link CancellationProbe} that has run to its end. */
  private StepInput.@Nullable Cancel probeResult;

  private @Nullable StepSamples samples;
  private @Nullable Long timeMillis;
  private @Nullable CleanupReport report;
  private int withheldOperationCount;

  /** Describes the latest withheld operation that the script awaits, or is null. */
  @Nullable String withheldOperation;

  Set<Location> restoredLocations = Set.of();

  /** The arrays that the step wrote before it began to track its changes. */
  private Set<Node> untrackedArrays = Set.of();

  /** Not 0 once a step that will be undone continues with invented responses. */
  private long continuationSequence;

  Step(
      LoggedInstance instance,
      StateTree tree,
      Handler handler,
      StepInput input,
      HostAccess hostAccess) {
    this.instance = instance;
    this.tree = tree;
    this.handler = handler;
    this.input = input;
    this.hostAccess = hostAccess;
    continuation = requireNonNull(handler.continuation);
    release = continuation.release;
    transaction = new Transaction(tree);
    firstOperationIndex = continuation.operations.size();
    startAllocatedBytes = release.getAllocatedBytes();
    Invocation invocation = handler.invocation;
    hadOpenFinally =
        continuation.cleanups.hasOpenFinally() && invocation.kind() != HandlerKind.QUERY;
    hadRejections =
        !continuation.unhandledRejections.isEmpty() && invocation.kind() != HandlerKind.QUERY;
    hadReplied =
        continuation.returnedValue == null
            && !(StepInput.getOriginal(input) instanceof StepInput.Start);
    Continuation.Operation operation = findResumingOperation();
    resumesCleanup = operation != null && operation.isInCleanup;
    continuesCleanup =
        continuation.compensations != null
            && (input instanceof StepInput.Cancel
                || (operation != null && operation.continuesCleanup));
    startSequence = release.realm.cleanups.getSequence();
    if (input instanceof StepInput.Plan) {
      readOnlyScope = "an exchange's plan";
    } else if (invocation.kind() == HandlerKind.QUERY) {
      readOnlyScope = "a query";
    } else {
      readOnlyScope =
          invocation.kind() == HandlerKind.HOOK && invocation.name().startsWith("can")
              ? invocation.name()
              : null;
    }
  }

  /**
   * Runs the script and prepares the transaction. A step that fails is undone.
   *
   * @throws AbandonedStepError if it cannot be undone
   */
  void run() {
    release.enter(this);
    try {
      continuation.views.beginStep(transaction, readOnlyScope);
      release.sharedData.setPatternIndexes(continuation.patternIndexes);
      release.realm.cleanups.beginStep(continuation.cleanups, createTrace(), this);
      hostAccess.compensationFilter =
          isExchangeCallback() || isProbe() ? null : CompensationFilter.createIfNeeded(this);
      if (!isFirstStep()) {
        beginTracking();
      }
      recorder = isProbe() ? null : CleanupFilter.createIfNeeded(this, transaction);
      runWatched();
      if (rerun != null && rerun.history().runCount() > MAX_RERUN_COUNT) {
        rerun = null;
        abort("Undoing the failed code of one turn took more than " + MAX_RERUN_COUNT + " reruns");
      }
    } catch (Execution.StoppedError error) {
      limitExceeded = !isProbe() && recoveryCheck == null;
      abort(error.getMessage());
    } catch (AbandonedStepError error) {
      undone = true;
      release.handlerRing.evictAll();
      // The error may have prevented the regular call.
      release.endWatch();
      throw new AbandonedStepError(error.getMessage() + describeLocation());
    } catch (OutOfMemoryError error) {
      undone = true;
      release.handlerRing.evictAll();
      if (getAllocatedBytes() < HeapUsage.MAX_BYTES / 32 && HeapUsage.isNearlyFull(0)) {
        // Something else has filled the heap.
        throw error;
      }
      throw new AbandonedStepError(
          "The turn exceeded its memory limit in one allocation" + describeLocation());
    } catch (MemoryLimitError error) {
      abort(error.getMessage());
    } catch (StackOverflowError _) {
      abort("RangeError: Maximum call stack size exceeded");
    } catch (InvalidValueException error) {
      abort(error.getMessage());
      aborted = !isExchangeCallback();
    } catch (RuntimeException error) {
      LOGGER
          .atError()
          .setCause(error)
          .addKeyValue("object", instance.objectId)
          .log("A step failed outside script code");
      abort("Internal error: " + error);
    } finally {
      continuation.views.endStep();
      release.leave();
    }
    if (recoveryCheck != null) {
      // The check has aborted the step, as by exceeding a limit.
      FailedSteps.endRecoveryCheck(this, RunHistory.Verdict.UNHANDLED);
    }
    if (undone && !hostAccess.isReplay() && !isFirstStep() && !needsReplacement()) {
      reportUndoneCleanups();
    }
    if (failure != null && !isExchangeCallback() && !hostAccess.isReplay() && !needsReplacement()) {
      reportContradictedVerdict(failure.message());
    }
  }

  /** Reports the changes before an error if the real responses have led to another outcome. */
  private void reportContradictedVerdict(String failureMessage) {
    String savedError = continuation.assumedHandledError;
    if (savedError != null
        && (!continuation.hasRecovered || isSameError(failureMessage, savedError))) {
      mergeFinding(CleanupReport.Outcome.SAVED, "those before " + savedError);
    }
    String undoneError = continuation.recoveredUndoneError;
    if (undoneError != null && !isSameError(failureMessage, undoneError)) {
      mergeFinding(
          CleanupReport.Outcome.UNDONE, CompensationFilter.CAUGHT_ERROR_PREFIX + undoneError);
    }
  }

  /** Returns whether the step has a result, or ends the code after the reply without an error. */
  boolean hasSucceeded() {
    return result != null || (hadReplied && failure == null && isHandlerFinished());
  }

  /** Ignores the stack traces, which grow when an error is thrown again. */
  private static boolean isSameError(String firstMessage, String secondMessage) {
    return firstMessage.lines().findFirst().equals(secondMessage.lines().findFirst());
  }

  /** Adds to the dead letter after the step's own report is complete. */
  private void mergeFinding(CleanupReport.Outcome outcome, String text) {
    CleanupReport addition = new CleanupReport(this, tree);
    addition.addFinding(outcome, text);
    unhandledFailure =
        unhandledFailure != null
                && StepResult.AMBIGUOUS_CLEANUP_REASON.equals(unhandledFailure.reason())
            ? CleanupFilter.mergeReport(unhandledFailure, addition.toFailure())
            : CleanupFilter.mergeReport(addition.toFailure(), unhandledFailure);
  }

  /** Returns whether the step is a {@link CancellationProbe}. */
  boolean isProbe() {
    return input instanceof StepInput.Cancel cancel && cancel.needsProbe();
  }

  private boolean isFirstStep() {
    return StepInput.getOriginal(input) instanceof StepInput.Start;
  }

  /** A step that is undone as a whole may have compensated for an earlier step. */
  private void reportUndoneCleanups() {
    ChangeTracker tracker = hostAccess.tracker;
    if (tracker == null) {
      return;
    }
    boolean hasCleanups =
        tracker.hasRunCleanup() || (continuation.compensations != null && isHandlerFinished());
    if (hasCleanups || UndoneCredits.mayHaveFindings(this) || withheldOperation != null) {
      report = null;
      if (withheldOperation != null) {
        // Its missing response may have caused the failure.
        getReport().addFinding(CleanupReport.Outcome.WITHHELD, withheldOperation);
      }
      CompensationFilter filter = new CompensationFilter(this, summarizeChanges());
      if (hasCleanups) {
        filter.reportLostChanges();
      }
      UndoneCredits.reportResponseCredits(this, filter.compensations);
      UndoneCredits.reportRefunds(this, filter.compensations);
      unhandledFailure = CleanupFilter.mergeReport(getReport().toFailure(), unhandledFailure);
    }
  }

  /** Returns the summary of the step's first run, or null if that tracked no changes. */
  @Nullable ChangeSummary summarizeChanges() {
    ChangeSummary summary = StepInput.findSummary(input);
    ChangeTracker tracker = hostAccess.tracker;
    return summary != null || tracker == null ? summary : tracker.createSummary();
  }

  /** A first step can only be undone in part from a numbered {@code try} on. */
  @Override
  public void onNumberedTry() {
    beginTracking();
  }

  private void beginTracking() {
    if (hostAccess.tracker != null || (hostAccess.compensationFilter == null && !canRerun())) {
      return;
    }
    ChangeTracker tracker = new ChangeTracker(this);
    if (isFirstStep()) {
      tracker.recordInitialKeys();
      untrackedArrays = new HashSet<>();
      transaction.forEachWrittenKey(
          (node, key) -> {
            if (key == null) {
              untrackedArrays.add(node);
            }
          });
    }
    hostAccess.tracker = tracker;
    transaction.listener = hostAccess.tracker;
    onRunningCleanup(release.realm.cleanups.getRunningCleanup());
  }

  @Override
  public void onRunningCleanup(@Nullable Cleanup cleanup) {
    if (hostAccess.tracker != null) {
      hostAccess.tracker.setOrigin(findOrigin(cleanup));
      if (input instanceof StepInput.Cancel cancel && cancel.stage() == Stage.ASSUMED) {
        hostAccess.tracker.setUnconditional(cleanup != null && cleanup.isUnconditional);
      }
    } else if (isProbe()) {
      boolean isInFinally = cleanup != null && cleanup.isInFinallySetUpBy(startSequence);
      getRecorder().setRecording(isInFinally);
      if (isInFinally) {
        getSamples().recordFinallyPosition();
      }
    }
  }

  private Origin findOrigin(@Nullable Cleanup cleanup) {
    boolean isContinued = continuationSequence != 0;
    Compensations earlier = continuesCleanup ? continuation.compensations : null;
    if (cleanup != null) {
      if (earlier != null && cleanup.followsStep(earlier.startSequence, earlier.endSequence)) {
        return Origin.FILTERED_CLEANUP;
      } else if (cleanup.followsStep(
          startSequence, isContinued ? continuationSequence : Long.MAX_VALUE)) {
        return Origin.CLEANUP;
      } else if (!isContinued && cleanup.wasEnteredBy(startSequence)) {
        // A rerun of format 3 has no Compensations that would identify its cleanups.
        return cleanup.wasEnteredBy(continuation.format3RerunSequence)
            ? Origin.CLEANUP
            : Origin.RESUMED_CLEANUP;
      }
    }
    return isContinued ? Origin.RECOVERY : Origin.ORDINARY;
  }

  /** What the step runs from now on stands for later steps. */
  void beginContinuation() {
    continuationSequence = release.realm.cleanups.getSequence();
  }

  /** Marks the outstanding operations that cleanups have begun, and returns their indexes. */
  List<Integer> markCleanupOperations(ChangeTracker tracker) {
    List<Integer> indexes = new ArrayList<>();
    for (ChangeTracker.Effect effect : tracker.effects) {
      Continuation.Operation operation = continuation.findOperation(effect.operationIndex());
      if (operation != null
          && effect.origin().isCleanup()
          && hostAccess.describeEffect(effect.index()).beginsOperation()) {
        operation.continuesCleanup = true;
        indexes.add(effect.operationIndex());
      }
    }
    return indexes;
  }

  CleanupReport getReport() {
    if (report == null) {
      report = new CleanupReport(this, tree);
    }
    return report;
  }

  /** Returns whether a {@link CleanupFilter} withholds what exceeds a first run. */
  boolean hasAllowance() {
    return recorder instanceof CleanupFilter filter && filter.hasAllowance();
  }

  /** Discards and reports an effect. Its operation resolves to {@code undefined} at once. */
  void withholdEffect(int effectIndex, int operationIndex) {
    getReport().addEffect(CleanupReport.Outcome.WITHHELD, effectIndex);
    hostAccess.discardEffect(effectIndex);
    // A cancellation has already rejected the operation.
    if (hostAccess.describeEffect(effectIndex).beginsOperation()
        && continuation.findOperation(operationIndex) != null) {
      Continuation.Operation operation = requireNonNull(continuation.findOperation(operationIndex));
      if (!operation.isSleep && Promises.isHandled(operation.promise)) {
        getReport().recordInventedResponse();
        withheldOperation = hostAccess.describeEffect(effectIndex).target();
      }
      if (++withheldOperationCount > CleanupFilter.MAX_SKIPPED_OPERATIONS) {
        throw new InvalidValueException(
            "The cleanups of a failed turn began over "
                + CleanupFilter.MAX_SKIPPED_OPERATIONS
                + " operations that were withheld");
      }
      skipOperation(operationIndex);
    }
  }

  /** Returns whether {@link #restoreValue} would undo only tracked changes of {@code array}. */
  boolean canRestoreArray(Node array) {
    return array.isSaved() && !untrackedArrays.contains(array);
  }

  /** Sets an entry to {@code value}, or deletes it if that is null. Undoes an array as a whole. */
  void restoreValue(Location location, @Nullable Object value) {
    if (restoredLocations.isEmpty()) {
      restoredLocations = new HashSet<>();
    }
    restoredLocations.add(location);
    String key = location.key();
    if (key == null) {
      transaction.undoChange(location.node());
    } else if (location.node() instanceof ArrayNode array) {
      array.set(transaction, Integer.parseInt(key), value);
    } else if (location.node() instanceof SortedMapNode map) {
      map.put(transaction, key, value);
    } else if (value == null) {
      ((ObjectNode) location.node()).delete(transaction, key);
    } else {
      ((ObjectNode) location.node()).restoreEntry(transaction, key, value);
    }
  }

  /** Returns null if no part of the step could outlast its failure. */
  private @Nullable StepTrace createTrace() {
    boolean isNeeded =
        input instanceof StepInput.Rerun
            || ((hadReplied || !continuation.cleanups.isEmpty())
                && readOnlyScope == null
                && !isProbe()
                && !isExchangeCallback()
                && !hostAccess.isReplay());
    return isNeeded ? new StepTrace(this) : null;
  }

  @Override
  public long getChangeStamp() {
    return continuation.views.computeChangeStamp() + hostAccess.getEffectCount();
  }

  @Override
  public long peekChangeStamp() {
    return continuation.views.peekChangeStamp() + hostAccess.getEffectCount();
  }

  @Override
  public long getRandomPosition() {
    return samples == null ? 0 : samples.getRandomPosition();
  }

  @Override
  public void skipRandomValues(long position) {
    getSamples().skipRandomValues(position);
  }

  StepSamples getSamples() {
    if (samples == null) {
      samples = new StepSamples(this);
    }
    return samples;
  }

  /** Returns the time, which is constant during a step. */
  long getTimeMillis() {
    if (timeMillis == null) {
      FirstRun firstRun = StepInput.findFirstRun(input);
      timeMillis =
          firstRun != null
              ? firstRun.timeMillis()
              : getSamples().observeSample(RunHistory.Source.TIME, ScriptHost::getWallTimeMillis);
    }
    return timeMillis;
  }

  /** Returns whether {@code value} is the time that the step has read, and thus no amount. */
  boolean isCurrentTime(@Nullable Object value) {
    return timeMillis != null
        && value instanceof Number number
        && number.doubleValue() == timeMillis.doubleValue();
  }

  /**
   * Returns what {@code value} would be with the clock at {@code earlierMillis}, if it can be a
   * deadline computed from the time that the step has read. Otherwise returns NaN.
   */
  double shiftDeadline(@Nullable Object value, long earlierMillis) {
    return timeMillis != null
            && value instanceof Number number
            && number.doubleValue() > timeMillis.doubleValue()
        ? number.doubleValue() - (double) (timeMillis - earlierMillis)
        : Double.NaN;
  }

  @Override
  public void onSegment(boolean isLateCleanup) {
    if (recorder != null || (isLateCleanup && continuation.hasSuccessfulCall)) {
      getRecorder().setRecording(isLateCleanup);
    }
  }

  /** Returns null after the input is dispatched, and for an input that settles no promise. */
  Continuation.@Nullable Operation findResumingOperation() {
    StepInput original = StepInput.getOriginal(input);
    if (original instanceof StepInput.Resolve resolve) {
      return continuation.findOperation(resolve.operationIndex());
    }
    return original instanceof StepInput.Reject reject
        ? continuation.findOperation(reject.operationIndex())
        : null;
  }

  CleanupRecorder getRecorder() {
    if (recorder == null) {
      recorder = new CleanupRecorder(this, transaction);
    }
    return recorder;
  }

  /** Resolves an operation of this step to {@code undefined}. Its effect must not be applied. */
  void skipOperation(int index) {
    release.promises.fulfill(continuation.completeOperation(index).promise, Values.UNDEFINED);
  }

  /**
   * Resolves an operation to an invented, truthy result, and runs the jobs. The step must be
   * undone.
   */
  void assumeSuccess(int index) {
    release.promises.fulfill(
        continuation.completeOperation(index).promise, release.failures.createAssumedResult());
    release.promises.runJobs();
  }

  List<Continuation.Operation> listNewOperations() {
    return continuation.operations.stream()
        .skip(firstOperationIndex)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns 0 unless the handler waits for its reply or for an operation of this step. */
  int hashWaitingLocals() {
    return continuation.returnedValue == null && listNewOperations().isEmpty()
        ? 0
        : release.hashValues(continuation.listRoots());
  }

  /** Returns the input that must run after a replay in place of this step, or null. */
  @Nullable StepInput findReplacement() {
    if (rerun != null || !needsReplacement()) {
      return rerun;
    }
    if (input instanceof StepInput.Cancel probed) {
      return probeResult != null
          ? probeResult
          : probed.withStage(Stage.UNCERTAIN, probed.firstRun());
    }
    var cancel =
        new StepInput.Cancel(
            requireNonNull(failure),
            StepInput.findFirstRun(input),
            summarizeChanges(),
            StepInput.findResponse(input),
            Stage.NEEDS_TURN_PROBE,
            RunHistory.EMPTY);
    // A probe would pass the limit again.
    return limitExceeded
            && cancel.firstRun() == null
            && (continuation.hasSuccessfulCall
                || !CancellationProbe.listOpenCalls(cancel, continuation).isEmpty())
        ? cancel.withStage(Stage.UNCERTAIN, null)
        : cancel;
  }

  private boolean needsReplacement() {
    return rerun != null
        || isProbe()
        || (aborted
            && undone
            && (hadOpenFinally || hadRejections)
            && !(input instanceof StepInput.Cancel));
  }

  void commit() {
    transaction.commit();
    if (!undone) {
      trackAssumedRecovery();
    }
    if (input instanceof StepInput.Rerun saved && saved.isFormat3()) {
      continuation.format3RerunSequence = release.realm.cleanups.getSequence();
    }
    if (input instanceof StepInput.Commit && !undone) {
      getExchange().isCommitted = true;
    }
    if (hostAccess.compensationFilter != null && !undone) {
      continuation.compensations = hostAccess.compensationFilter.compensations;
    }
    trackUndoneError();
  }

  /** A result or a failure decides whether an undone error is reported, so later steps do not. */
  private void trackUndoneError() {
    Compensations compensations = continuation.compensations;
    if (compensations == null || isExchangeCallback()) {
      return;
    }
    if (result != null || failure != null) {
      compensations.undoneError = null;
      continuation.recoveredUndoneError = null;
    } else if (!undone && StepInput.findSummary(input) == null && hasLeftCleanups()) {
      continuation.recoveredUndoneError = compensations.undoneError;
    }
  }

  /** Returns whether the cleanups have ended in this step, and other code has begun to wait. */
  private boolean hasLeftCleanups() {
    return resumesCleanup
        && !listNewOperations().isEmpty()
        && continuation.operations.stream()
            .noneMatch(operation -> operation != null && operation.isInCleanup);
  }

  /**
   * The real responses have led to a recovery once the cleanups have ended and the handler waits.
   */
  private void trackAssumedRecovery() {
    if (input instanceof StepInput.Rerun saved
        && saved.history().verdict() == RunHistory.Verdict.HANDLED) {
      continuation.assumedHandledError = saved.failure().message();
      continuation.hasRecovered = false;
    } else if (continuation.assumedHandledError != null && hasLeftCleanups()) {
      continuation.hasRecovered = true;
    }
  }

  void undo() {
    if (hostAccess.tracker != null) {
      hostAccess.tracker.abandonTracking();
    }
    undone = true;
    result = null;
    legs = null;
    changes = Transaction.NO_CHANGES;
    transaction.rollBack();
    continuation.discardOperations(firstOperationIndex);
  }

  boolean isHandlerFinished() {
    return aborted || continuation.outstandingCount == 0;
  }

  /** Returns 28 bits, which take four bytes in the log. */
  int getFingerprint() {
    return ((hostAccess.getFingerprint() << 2)
            | (undone ? UNDONE_BIT : 0)
            | (continuation.returnedValue == null ? 1 : 0))
        & 0xFFFFFFF;
  }

  private boolean hasExtendedLimits() {
    return hostAccess.isReplay() || handler.invocation.kind() == HandlerKind.MIGRATION;
  }

  private void runWatched() {
    release.beginWatch(instance.objectId, hasExtendedLimits());
    try {
      if (isProbe()) {
        probeResult = CancellationProbe.runProbe(this, (StepInput.Cancel) input);
        undo();
        return;
      }
      runScript();
      if (!undone) {
        prepareChanges();
      }
    } catch (RuntimeException error) {
      failWithException(error);
      undo();
    } finally {
      release.endWatch();
    }
  }

  private void runScript() {
    try {
      InputDispatcher.dispatchInput(this, input);
      release.promises.runJobs();
      filterEffects();
      Execution.checkStopped(release.realm);
      if (release.realm.cleanups.hasUnwound()) {
        completeUnwinding();
      } else {
        if (!hostAccess.isReplay()) {
          release.realm.cleanups.markResumedCleanups(continuation.format3RerunSequence);
        }
        if (!isExchangeCallback()) {
          takeReply();
        }
        checkRejections();
        if ((release.realm.cleanups.getTrace() != null
                || release.realm.cleanups.tries.hasFailedTry())
            && canRerun()) {
          FailedSteps.undoChangesBeforeSuspendedError(this);
        }
        checkDiscardedErrors();
      }
      reportEarlierRejections();
    } catch (RuntimeException error) {
      failWithException(error);
    }
  }

  private void filterEffects() {
    if (recorder instanceof CleanupFilter filter) {
      filter.compareLocals();
    }
    while (true) {
      if (recorder instanceof CleanupFilter filter) {
        filter.filterEffects();
      }
      if (hostAccess.compensationFilter == null
          || hostAccess.tracker == null
          || !hostAccess.compensationFilter.filterEffects(hostAccess.tracker)) {
        return;
      }
      release.promises.runJobs();
    }
  }

  private void checkDiscardedErrors() {
    if (failure == null && canRerun()) {
      FailedSteps.undoDiscardedBranches(this);
    } else if (wasUndoneWhenLogged
        && !undone
        && !release.promises.listDiscardedErrors().isEmpty()) {
      undo();
    }
    if (input instanceof StepInput.Rerun previous && previous.isForDiscardedError()) {
      reportUnhandledFailure(previous.failure());
    }
  }

  /** The step's rejections come from the failure in its input, which is the only one to report. */
  private void completeUnwinding() {
    if (continuation.returnedValue != null) {
      Promises.takeOutcome(continuation.returnedValue);
      continuation.returnedValue = null;
    }
    if (input instanceof StepInput.Cancel cancel) {
      failure = cancel.failure();
      aborted = true;
      Object error = release.realm.cleanups.getSuppressedError();
      if (error != null) {
        reportUnhandledRejection(error);
      }
    } else {
      failure = ((StepInput.Rerun) input).failure();
    }
  }

  private void failWithException(RuntimeException error) {
    Execution.checkStopped(release.realm);
    Object thrown = ScriptErrors.getThrownValue(error);
    if (thrown == null) {
      throw error;
    }
    if (hadReplied || release.realm.cleanups.hasUnwound()) {
      recordFailure(thrown, error);
      undo();
    } else {
      fail(thrown, error);
    }
    // A handler cannot catch an error of its own end of step, so it must not continue.
    aborted = !isExchangeCallback();
  }

  private boolean canRerun() {
    HandlerKind kind = handler.invocation.kind();
    return !undone
        && !hostAccess.isReplay()
        && !isExchangeCallback()
        && !isProbe()
        && (kind == HandlerKind.METHOD || kind == HandlerKind.TICK);
  }

  private boolean isExchangeCallback() {
    return input instanceof StepInput.Plan || input instanceof StepInput.Commit;
  }

  /** Requires that the input is a plan or a commit. */
  Continuation.Operation getExchange() {
    int index =
        input instanceof StepInput.Plan plan
            ? plan.operationIndex()
            : ((StepInput.Commit) input).operationIndex();
    return requireNonNull(continuation.findOperation(index));
  }

  private void takeReply() {
    Object returned = continuation.returnedValue;
    if (returned == null) {
      return;
    } else if (Promises.isPending(returned)) {
      if (continuation.outstandingCount == 0) {
        throw Values.createTypeError("The handler awaits a promise that nothing can settle");
      }
      return;
    }
    continuation.returnedValue = null;
    Object outcome = Promises.takeOutcome(returned);
    if (Promises.isRejected(returned)) {
      fail(outcome, outcome);
    } else if (hostAccess.viewRecording != null) {
      result =
          release.json.stringifyTemplate(
              outcome, continuation.views, MAX_RESULT_BYTES, hostAccess.viewRecording.resultNodes);
    } else {
      result =
          stringify(
              "result",
              handler.invocation.kind() == HandlerKind.TICK ? Values.UNDEFINED : outcome,
              MAX_RESULT_BYTES);
    }
  }

  /**
   * A rejection that nothing handles counts as a throw once the handler's function has returned.
   * Until then the function may still await it, so it is only reported when the handler finishes.
   */
  private void checkRejections() {
    List<?> rejections = release.promises.getUnhandledRejections();
    if (!rejections.isEmpty() && failure == null) {
      if (continuation.returnedValue == null || isExchangeCallback()) {
        Object reason = Promises.takeOutcome(rejections.getFirst());
        recordFailure(reason, reason);
        if (hadReplied && !isExchangeCallback()) {
          List<Failure> causes = takeFailures(rejections);
          causes.addFirst(requireNonNull(failure));
          failure = Failures.combineFailures(causes);
        }
        undoFailedChanges(hadReplied ? rejections : List.of());
      } else if (continuation.unhandledRejections.isEmpty()) {
        continuation.unhandledRejections = new ArrayList<>(rejections);
      } else {
        continuation.unhandledRejections.addAll(rejections);
      }
    }
  }

  private void reportEarlierRejections() {
    if (isHandlerFinished() && !continuation.unhandledRejections.isEmpty()) {
      List<Failure> causes = takeFailures(continuation.unhandledRejections);
      if (!causes.isEmpty()) {
        reportUnhandledFailure(Failures.combineFailures(causes));
      }
    }
  }

  /** Lists the failures of those {@code rejectedPromises} that are unhandled, and marks them. */
  private List<Failure> takeFailures(List<?> rejectedPromises) {
    List<Failure> causes = new ArrayList<>();
    for (Object promise : List.copyOf(rejectedPromises)) {
      if (!Promises.isHandled(promise)) {
        Object reason = Promises.takeOutcome(promise);
        causes.add(release.failures.toFailure(this, reason, reason));
      }
    }
    return causes;
  }

  private void reportUnhandledRejection(Object reason) {
    reportUnhandledFailure(release.failures.toFailure(this, reason, reason));
  }

  void reportUnhandledFailure(Failure cause) {
    unhandledFailure = CleanupFilter.mergeReport(unhandledFailure, cause);
    hostAccess.log("script_error", "Unhandled rejection: " + cause.message());
  }

  private void prepareChanges() {
    if (recorder != null) {
      recorder.stopRecording();
    }
    if (hostAccess.tracker != null) {
      hostAccess.tracker.stopTracking();
    }
    continuation.views.flush();
    filterWrites();
    // No script code runs from here on, and the size limits bound the remaining work.
    release.endWatch();
    if (!isHandlerFinished()) {
      continuation.patternIndexes = release.sharedData.listPatternIndexes();
    }
    InvalidValueException refusedWrite = release.sharedData.restore();
    if (refusedWrite != null) {
      throw refusedWrite;
    }
    long originalHeapBytes = tree.estimateHeapBytes();
    changes = transaction.prepare(new StateImporter(continuation.views));
    checkMemory(tree.estimateHeapBytes() - originalHeapBytes);
    checkMigrationResults();
    if (!hostAccess.isReplay() && !isHandlerFinished()) {
      String messages = continuation.describeRejections();
      if (!messages.equals(handler.rejectionMessages)) {
        hostAccess.recordObservation(new Observation.Rejections(messages));
      }
    }
    if (release.realm.hasMutableModules()
        && !isHandlerFinished()
        && handler.id >= 0
        && hostAccess.needsChecksum()) {
      hostAccess.observeChecksum(release.computeChecksum(continuation));
    }
    recordSavedAmounts();
    if (input instanceof StepInput.Rerun previous
        && previous.history().withheldOperation() != null
        && withheldOperation == null) {
      getReport()
          .addFinding(CleanupReport.Outcome.WITHHELD, previous.history().withheldOperation());
    }
    // New containers have their paths only now.
    if (report != null && !hostAccess.isReplay()) {
      unhandledFailure = CleanupFilter.mergeReport(report.toFailure(), unhandledFailure);
    }
  }

  private void recordSavedAmounts() {
    SavedAmounts savedAmounts = continuation.savedAmounts;
    CompensationFilter filter = hostAccess.compensationFilter;
    if (isHandlerFinished() && filter == null) {
      return;
    }
    hostAccess.visitBalanceChanges(savedAmounts);
    transaction.visitAmounts(savedAmounts);
    if (filter != null && !hostAccess.isReplay()) {
      boolean isReplacement = StepInput.findSummary(input) != null;
      if (isReplacement) {
        UndoneCredits.reportResponseCredits(this, filter.compensations);
      }
      // Until the reply, a cleanup may still refund.
      if (failure != null || result != null || (hadReplied && isReplacement)) {
        UndoneCredits.reportRefunds(this, filter.compensations);
      }
    }
  }

  private void filterWrites() {
    boolean hasWithheldChange = false;
    if (hostAccess.compensationFilter != null && hostAccess.tracker != null) {
      hostAccess.compensationFilter.finishStep(hostAccess.tracker);
    }
    if (recorder instanceof CleanupFilter filter) {
      filter.finishStep();
      hasWithheldChange = filter.hasWithheldChange();
    }
    if (hostAccess.compensationFilter != null && hostAccess.tracker != null) {
      hostAccess.compensationFilter.completeReport(hostAccess.tracker, restoredLocations);
      hasWithheldChange |= hostAccess.compensationFilter.compensations.hasReportedWithheldChange;
    }
    if (input instanceof StepInput.Cancel cancel
        && cancel.stage() == Stage.ASSUMED
        && hostAccess.tracker != null) {
      CancellationProbe.reportPossibleRefunds(this, hostAccess.tracker);
    }
    if (result != null && hasWithheldChange) {
      // The result could describe a change that was not saved.
      result = null;
      failure = getReport().createFailure("The handler's changes are incomplete", null);
    }
  }

  private void checkMigrationResults() {
    for (int index = 0; index < migrationResults.size(); index++) {
      if (StateImporter.isUnsavedObject(migrationResults.get(index))) {
        throw Values.createTypeError(
            "A migration must change its argument in place, but returned a new object");
      }
    }
  }

  /**
   * Ends the handler if the worker cannot keep what the step adds. Replay therefore never sees this
   * outcome.
   */
  private void checkMemory(long stateGrowthBytes) {
    if (hostAccess.isReplay()) {
      return;
    }
    long turnBytes =
        hostAccess.getEffectBytes() + changes.length + (result == null ? 0 : result.length);
    if (turnBytes > instance.getMaxTurnBytes()) {
      throw new MemoryLimitError(
          "The changes, messages and result of the turn have %d bytes; the store nodes' heaps allow %d. Use several turns, or larger heaps"
              .formatted(turnBytes, instance.getMaxTurnBytes()));
    }
    String violation = hostAccess.checkGrowth(stateGrowthBytes);
    if (violation == null
        && !isHandlerFinished()
        && !release.suspendedMemory.admitSuspension(continuation, getAllocatedBytes())) {
      violation =
          "The turn exceeded its memory limit, which is "
              + (SuspendedMemory.MIN_COUNTED_BYTES >> 10)
              + " KiB before an await while the worker's heap is nearly full";
    }
    if (violation != null) {
      throw new MemoryLimitError(violation);
    }
  }

  long getAllocatedBytes() {
    return release.getAllocatedBytes() - startAllocatedBytes;
  }

  /**
   * Unlike {@link Execution.StoppedError}, it does not count as an overrun, because the step was
   * short.
   */
  private static final class MemoryLimitError extends Error {
    private static final long serialVersionUID = 1;

    MemoryLimitError(String message) {
      super(message, null, false, false);
    }
  }

  /** Handles a throw of the script. */
  private void fail(Object thrown, Object stackSource) {
    recordFailure(thrown, stackSource);
    undoFailedChanges(List.of());
  }

  /** {@code stackSource} is the value, or the exception that carried it. */
  private void recordFailure(Object thrown, Object stackSource) {
    var copy = continuation.copiedError;
    failure =
        copy != null && copy.getKey() == thrown && !release.failures.isRefusal(thrown)
            ? copy.getValue()
            : release.failures.toFailure(this, thrown, stackSource);
    if (isExchangeCallback()) {
      getExchange().thrownValue = thrown;
    }
    result = null;
  }

  private void undoFailedChanges(List<?> lateRejections) {
    if (!hostAccess.isReplay()) {
      FailedSteps.undoFailedChanges(this, lateRejections);
    } else if (wasUndoneWhenLogged) {
      undo();
    }
  }

  /** Undoes the step for a reason that the script cannot catch. */
  private void abort(@Nullable String message) {
    undo();
    failure = Failure.createScriptError(message + describeLocation());
    aborted = true;
  }

  /** Names the handler's function, in the form of a stack frame. */
  String describeLocation() {
    return getType().describeLocation(handler.invocation);
  }

  ObjectType getType() {
    return requireNonNull(release.findType(instance.typeName));
  }

  Object getState() {
    return continuation.views.toScriptValue(tree.getState());
  }

  /** Returns the state as a node or a primitive. */
  Object getStateValue() {
    return tree.getState();
  }

  void appendElement(ArrayNode array, Object element) {
    array.insertHoles(transaction, array.size(), 1);
    array.set(transaction, array.size() - 1, element);
  }

  void setState(Object state) {
    requireWritable("Assigning ctx.state");
    continuation.views.countWrite();
    tree.setState(transaction, continuation.views.adoptValue(state));
  }

  void requireWritable(String action) {
    if (readOnlyScope != null) {
      throw Values.createTypeError(
          action + " is not allowed in " + readOnlyScope + ", which is read-only");
    }
  }

  /** Throws unless the running code may begin an operation. A query may only call other queries. */
  void requireSuspendable(String action, boolean isCall) {
    HandlerKind kind = handler.invocation.kind();
    if (!isCall || kind != HandlerKind.QUERY) {
      requireWritable(action);
    }
    if (kind == HandlerKind.QUERY
        && getType().manifest.views().contains(handler.invocation.name())) {
      throw Values.createTypeError(
          action + " is not allowed in a view, which reads only its own object");
    }
    if (kind == HandlerKind.INIT || kind == HandlerKind.HOOK) {
      throw Values.createTypeError(
          action
              + " is not allowed in "
              + (kind == HandlerKind.INIT ? "init" : handler.invocation.name())
              + ", which is synchronous; use ctx.send(ctx.id, method) to continue in a method");
    }
  }

  byte[] stringify(String name, Object value, int maxBytes) {
    return release.json.stringify(name, value, continuation.views, maxBytes);
  }
}
