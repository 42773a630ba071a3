package dev.leasehold.script.graal;

import static java.util.Objects.requireNonNull;

import com.oracle.truffle.js.runtime.JSAgent;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.Symbol;
import com.oracle.truffle.js.runtime.objects.AsyncContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows a step through each {@link Cleanup} that an earlier step has set up. Such code
 * compensates for changes that are already saved, so its own must be saved even if the step fails.
 *
 * <p>A step, or a branch of its jobs, can be <b>unwinding</b>. It then runs no other script code:
 * each {@code await} throws, {@code then} callbacks are skipped, and the end of each cleanup
 * throws.
 */
@SuppressWarnings("ReferenceEquality") // Script values have identity.
public final class CleanupTracker {
  /**
   * Where and how a step unwinds.
   *
   * @param error what is thrown
   * @param segmentIds the segments of the {@link StepTrace} at whose start unwinding begins
   * @param coversAllBranches whether it then extends to all later jobs, or only to their
   *     descendants
   * @param caughtValues what each {@code catch} receives instead of {@code error}, by its number.
   *     Any other {@code catch} is skipped
   * @param endDepth if not 0, a branch stops unwinding when it has entered this many cleanups
   * @param closesIterators false for a rerun of format 3. See {@link AsyncLoopNodes}
   */
  public record Unwinding(
      Object error,
      Set<Long> segmentIds,
      boolean coversAllBranches,
      Map<Integer, Object> caughtValues,
      int endDepth,
      boolean closesIterators) {}

  /**
   * An error that has reached a cleanup, which still awaits at the end of the step.
   *
   * @param segmentIds the changes that led to it; not empty
   * @param cleanupDepth see {@link Unwinding#endDepth}
   */
  public record SuspendedError(
      Object value, Cleanup cleanup, List<Long> segmentIds, int cleanupDepth) {}

  private record ErrorEntry(
      Cleanup cleanup, Object error, StepTrace.Segment segment, int cleanupDepth) {}

  /** The keys of an {@link AsyncContext}, which a job inherits from its registration. */
  private static final Symbol STEP_KEY = Symbol.createPrivateRegistered(Strings.constant("step"));

  private static final Symbol CLEANUP_KEY =
      Symbol.createPrivateRegistered(Strings.constant("cleanup"));

  public final TryTracker tries = new TryTracker();
  final CleanupNodes nodes = new CleanupNodes(this);
  final AsyncLoopNodes loopNodes = new AsyncLoopNodes(this);

  /** The queue of {@link Promises}. */
  Collection<?> jobs = List.of();

  private final Realm realm;
  private final List<Cleanup> enteredCatches = new ArrayList<>();
  private final List<ErrorEntry> errorEntries = new ArrayList<>();
  private long stepNumber;
  private Cleanup.@Nullable Counts counts;
  private StepTrace.@Nullable Observer observer;
  private long sequence;
  private long jobNumber;

  /** The innermost cleanup that the running code belongs to, in any step of its handler. */
  private @Nullable Cleanup running;

  private @Nullable Object latestCaughtValue;

  /** Each {@code catch} that the step has entered and that can receive a promise's rejection. */
  private final List<Cleanup> awaitingCatches = new ArrayList<>();

  /** The cleanups that an earlier step entered, and that this traced step has continued. */
  private final List<Cleanup> resumedCleanups = new ArrayList<>();

  // The following fields have their default values unless the step is traced.
  private @Nullable StepTrace trace;
  private @Nullable Unwinding unwinding;
  private boolean hasUnwound;
  private boolean hasRunCleanup;
  private @Nullable Object suppressedError;

  CleanupTracker(Realm realm) {
    this.realm = realm;
  }

  /** {@code stepTrace} is null if a failure undoes the whole step. */
  public void beginStep(
      Cleanup.Counts handlerCounts,
      @Nullable StepTrace stepTrace,
      StepTrace.@Nullable Observer changeStamps) {
    tries.changeStamps = changeStamps;
    observer = changeStamps;
    stepNumber++;
    jobNumber++;
    counts = handlerCounts;
    trace = stepTrace;
  }

  public void endStep() {
    counts = null;
    observer = null;
    running = null;
    latestCaughtValue = null;
    awaitingCatches.clear();
    realm.jsRealm.getAgent().asyncContextSwap(AsyncContext.empty());
    nodes.discardNextCleanup();
    loopNodes.endStep();
    tries.endStep();
    if (trace != null) {
      trace = null;
      unwinding = null;
      hasUnwound = false;
      hasRunCleanup = false;
      suppressedError = null;
      enteredCatches.clear();
      errorEntries.clear();
      resumedCleanups.clear();
    }
  }

  /** Returns a number that increases with each setup and each entry of a cleanup. */
  public long getSequence() {
    return sequence;
  }

  public @Nullable Cleanup getRunningCleanup() {
    return running;
  }

  /** Also applies to the reactions that are registered from now on. */
  void setRunningCleanup(@Nullable Cleanup cleanup) {
    if (cleanup != running) {
      running = cleanup;
      JSAgent agent = realm.jsRealm.getAgent();
      agent.asyncContextSwap(
          agent
              .getAsyncContextMapping()
              .withMapping(CLEANUP_KEY, cleanup == null ? Values.UNDEFINED : cleanup));
      if (observer != null) {
        observer.onRunningCleanup(cleanup);
      }
    }
  }

  /** Precedes each job. {@code context} is from when the job's reaction was registered. */
  void resumeContext(AsyncContext context) {
    jobNumber++;
    setRunningCleanup(
        context.getOrDefault(CLEANUP_KEY, Values.UNDEFINED) instanceof Cleanup cleanup
            ? cleanup
            : null);
    realm.jsRealm.getAgent().asyncContextSwap(context);
    for (Cleanup cleanup = running;
        trace != null && cleanup != null && cleanup.exitStep != stepNumber;
        cleanup = cleanup.enclosing) {
      if (cleanup.entryStep != stepNumber && cleanup.isSuspended()) {
        cleanup.exitStep = stepNumber;
        resumedCleanups.add(cleanup);
      }
    }
  }

  /**
   * Follows the jobs of a live step. The rest of a cleanup that has awaited is a cleanup too,
   * unless it was a fallback with a failure of its own, or was set up by {@code excludedSequence}.
   */
  public void markResumedCleanups(long excludedSequence) {
    if (trace == null || resumedCleanups.isEmpty()) {
      return;
    }
    Predicate<Cleanup> isSaved =
        cleanup ->
            cleanup.exitStep == stepNumber
                && cleanup.setupSequence > excludedSequence
                && cleanup.hasPassedOutcome();
    if (resumedCleanups.stream().anyMatch(isSaved)) {
      hasRunCleanup = true;
      trace.markResumedCleanups(isSaved);
    }
  }

  /** See {@link Cleanup.Counts#addRecoveringPromise}. */
  void addRecoveringPromise(Object promise) {
    if (counts != null) {
      counts.addRecoveringPromise(promise);
    }
  }

  /** Lists the errors that a {@code catch} has received in this step and has not thrown again. */
  List<Object> listHandledErrors() {
    return awaitingCatches.stream()
        .filter(cleanup -> !cleanup.hasPassedOutcome())
        .map(cleanup -> requireNonNull(cleanup.caughtValue))
        .toList();
  }

  public void planUnwinding(Unwinding plan) {
    unwinding = plan;
  }

  /** Runs only {@code finally} from now on, also one that the step itself has set up so far. */
  public void unwindAll(Object error) {
    beginStep(requireNonNull(counts), new StepTrace(() -> 0), observer);
    tries.changeStamps = null;
    unwinding = new Unwinding(error, Set.of(), true, Map.of(), 0, true);
    hasUnwound = true;
  }

  /** Returns null outside a step. */
  Cleanup.@Nullable Counts getCounts() {
    return counts;
  }

  /** Returns false in a rerun of format 3, whose segments and blocks must keep their numbers. */
  boolean tracksIteratorClosing() {
    return unwinding == null || unwinding.closesIterators;
  }

  /** An iteration of a loop that began in this step counts as a {@code try} block. */
  void beginLoopBody(Cleanup closing) {
    if (closing.setupStep == stepNumber && tracksIteratorClosing()) {
      tries.beginTry(closing, false);
    }
  }

  boolean closesIterators() {
    return unwinding != null && unwinding.closesIterators;
  }

  public @Nullable StepTrace getTrace() {
    return trace;
  }

  /** Returns whether an unwinding has begun that lasts until the end of the step. */
  public boolean hasUnwound() {
    return hasUnwound && requireNonNull(unwinding).endDepth == 0;
  }

  /** {@code siblingErrors} lists the errors of other branches that an error stands for. */
  public List<SuspendedError> listSuspendedErrors(Function<Object, List<?>> siblingErrors) {
    if (errorEntries.isEmpty()) {
      return List.of();
    }
    return errorEntries.stream()
        .filter(entry -> entry.cleanup.isSuspended())
        .map(
            entry ->
                new SuspendedError(
                    entry.error,
                    entry.cleanup,
                    requireNonNull(trace)
                        .listChangesBefore(entry.segment, siblingErrors.apply(entry.error)),
                    entry.cleanupDepth))
        .filter(error -> !error.segmentIds.isEmpty())
        .toList();
  }

  /** Returns whether an error of this step waits in a cleanup that will pass it on. */
  public boolean hasPassingError() {
    return Stream.concat(
            errorEntries.stream().map(ErrorEntry::cleanup),
            tries.listSuspendedTries().stream().map(TryTracker.FailedTry::cleanup))
        .anyMatch(cleanup -> cleanup.isSuspended() && !cleanup.canRecover());
  }

  public boolean hasRunCleanup() {
    return hasRunCleanup;
  }

  /** Returns what a {@code finally} threw during unwinding, or null. */
  public @Nullable Object getSuppressedError() {
    return suppressedError;
  }

  /** Returns what each {@code catch} of an earlier step has received in this one, by its number. */
  public Map<Integer, Object> listCaughtValues() {
    Map<Integer, Object> values = new TreeMap<>();
    for (Cleanup cleanup : enteredCatches) {
      values.put(cleanup.catchNumber, requireNonNull(cleanup.caughtValue));
    }
    return values;
  }

  /** Called when a {@code try} begins or a callback is registered. */
  public Cleanup createCleanup(boolean isFinally) {
    if (counts == null) {
      return new Cleanup(0, stepNumber, 0);
    } else if (isFinally) {
      counts.openFinallyCount++;
    }
    return new Cleanup(isFinally ? 0 : ++counts.catchCount, stepNumber, ++sequence);
  }

  /**
   * Called inside the {@code try} block of a {@code catch}, before its first statement. {@code
   * cleanup} is null if the statement cannot suspend.
   */
  public void enterTry(@Nullable Cleanup cleanup, boolean hasAwaitingCatch, boolean alwaysThrows) {
    if (cleanup != null) {
      cleanup.alwaysThrows = alwaysThrows;
      countRecoveringBlock(cleanup, 1);
    }
    tries.throwPendingError();
    if (cleanup != null && hasAwaitingCatch) {
      tries.beginTry(cleanup, false);
    }
  }

  /** Called when the block of {@link #enterTry} ends in any way. */
  public void exitTry(@Nullable Cleanup cleanup) {
    if (cleanup != null) {
      countRecoveringBlock(cleanup, -1);
    }
  }

  private void countRecoveringBlock(Cleanup cleanup, int difference) {
    if (counts != null && cleanup.canRecover()) {
      counts.recoveringBlockCount += difference;
    }
  }

  /**
   * Enters a block whose {@code try} cannot suspend, with the value {@code error}. Returns the
   * argument for {@link #exitCleanup}, or null if that need not be called.
   */
  public @Nullable Cleanup enterSynchronousCleanup(boolean isFinally, @Nullable Object error) {
    if (error == null || counts == null) {
      return null;
    }
    Cleanup cleanup = new Cleanup(isFinally ? 0 : -1, stepNumber, ++sequence);
    cleanup.isSynchronous = true;
    cleanup.entryStep = stepNumber;
    cleanup.caughtValue = isFinally ? null : error;
    beginRunning(cleanup, true);
    return cleanup;
  }

  private void beginRunning(Cleanup cleanup, boolean hasError) {
    cleanup.entrySequence = ++sequence;
    cleanup.enclosing = running;
    cleanup.hasError = hasError;
    cleanup.isCompensating = hasError || cleanup.setupStep != stepNumber;
    setRunningCleanup(cleanup);
    if (hasError
        && cleanup.setupStep == stepNumber
        && observer != null
        && (trace != null || tries.hasNumberedTry())) {
      cleanup.measuredJob = jobNumber;
      cleanup.entryChangeStamp = observer.peekChangeStamp() - tries.passedStamp;
    }
  }

  private void endRunning(Cleanup cleanup) {
    setRunningCleanup(cleanup.enclosing);
    latestCaughtValue = cleanup.caughtValue;
    if (cleanup.measuredJob == jobNumber
        && observer != null
        && (cleanup.isFinally() || cleanup.findThrownValue() != null)) {
      long difference = observer.peekChangeStamp() - tries.passedStamp - cleanup.entryChangeStamp;
      tries.passedStamp += difference;
      if (trace != null) {
        trace.passedStamp += difference;
      }
    }
  }

  /** Returns the value for the parameter of a {@code catch}. */
  public Object selectCaughtValue(Cleanup cleanup, Object thrown) {
    Object value =
        unwinding != null && thrown == unwinding.error
            ? unwinding.caughtValues.getOrDefault(cleanup.catchNumber, thrown)
            : thrown;
    cleanup.caughtValue = value;
    return value;
  }

  /**
   * Throws if unwinding skips {@code cleanup}.
   *
   * @param completion for a {@code finally}: the exception or rejected promise that leads to it, or
   *     any other value
   */
  public void enterCleanup(Cleanup cleanup, @Nullable Object completion) {
    cleanup.entryStep = stepNumber;
    boolean isFromEarlierStep = cleanup.setupStep != stepNumber;
    if (skipsCleanup(cleanup)) {
      throwIfUnwinding();
    }
    Object error = cleanup.isFinally() ? findError(completion) : cleanup.caughtValue;
    if (error != null && !isFromEarlierStep) {
      tries.recordError(cleanup, error, latestCaughtValue);
    }
    if (!cleanup.isFinally() && cleanup.caughtValue != null && counts != null) {
      awaitingCatches.add(cleanup);
    }
    beginRunning(cleanup, error != null);
    if (trace != null && isFromEarlierStep && !trace.current.isCleanup) {
      cleanup.ownsSegment = true;
      hasRunCleanup = true;
      if (cleanup.caughtValue != null) {
        enteredCatches.add(cleanup);
      }
      trace.splitJob(jobs.size());
      StepTrace.Segment segment = trace.current;
      beginSegment(segment, true);
      segment.cleanupDepth++;
      if (unwinding != null && segment.cleanupDepth == unwinding.endDepth) {
        segment.isUnwinding = false;
      }
      if (error != null) {
        errorEntries.add(new ErrorEntry(cleanup, error, segment, segment.cleanupDepth));
      }
    }
  }

  boolean skipsCleanup(Cleanup cleanup) {
    return unwinding != null
        && !(cleanup.setupStep != stepNumber
            && (cleanup.isFinally() || unwinding.caughtValues.containsKey(cleanup.catchNumber)))
        && findUnwindingError() != null;
  }

  /** Returns the error in {@code completion}, as in {@link #enterCleanup}, or null. */
  public static @Nullable Object findError(@Nullable Object completion) {
    if (completion instanceof Throwable exception) {
      return ScriptErrors.getThrownValue(exception);
    }
    return completion != null && Promises.isRejected(completion)
        ? Promises.takeOutcome(completion)
        : null;
  }

  /**
   * {@code completion} is the exception with which {@code cleanup} ends, a callback's result, or
   * any other value.
   */
  public void exitCleanup(Cleanup cleanup, @Nullable Object completion) {
    if (counts != null && cleanup.isFinally() && !cleanup.isSynchronous) {
      counts.openFinallyCount--;
    }
    cleanup.result = completion == null ? Values.UNDEFINED : completion;
    if (counts != null && cleanup.isSuspended()) {
      counts.hasAwaitedInCallback = true;
    }
    endRunning(cleanup);
    if (trace == null
        || cleanup.isSynchronous
        || (cleanup.entryStep == stepNumber && !cleanup.ownsSegment)) {
      return;
    }
    Object thrown =
        completion instanceof Throwable error ? ScriptErrors.getThrownValue(error) : null;
    // A block that has awaited may be a fallback with a failure of its own, and not a compensation.
    if (cleanup.entryStep != stepNumber && thrown == cleanup.caughtValue) {
      hasRunCleanup = true;
      trace.markAncestorsAsCleanup();
    }
    if (unwinding != null && cleanup.isFinally() && thrown != null && thrown != unwinding.error) {
      suppressedError = thrown;
    }
    trace.splitJob(jobs.size());
    beginSegment(trace.current, false);
    throwIfUnwinding();
  }

  /**
   * Requires a traced step. Returns the error that the job must throw instead of continuing script
   * code, or null.
   *
   * @param context from when the job's reaction was registered
   */
  @Nullable Object beginJob(AsyncContext context) {
    requireNonNull(trace).beginJob(jobs.size());
    beginSegment(
        trace.current,
        context.getOrDefault(STEP_KEY, Values.UNDEFINED) instanceof Long number
            && number == stepNumber);
    return findUnwindingError();
  }

  private void beginSegment(StepTrace.Segment segment, boolean isCleanup) {
    segment.isCleanup = isCleanup;
    segment.cleanup = running;
    // The jobs of the reactions that a cleanup registers in this step are part of it.
    AsyncContext context =
        isCleanup ? AsyncContext.empty().withMapping(STEP_KEY, stepNumber) : AsyncContext.empty();
    realm
        .jsRealm
        .getAgent()
        .asyncContextSwap(running == null ? context : context.withMapping(CLEANUP_KEY, running));
    if (unwinding != null && unwinding.segmentIds.contains(segment.id)) {
      segment.isUnwinding = true;
      hasUnwound = true;
    }
    requireNonNull(trace)
        .observer
        .onSegment(isCleanup && (hasUnwound || trace.hasOrdinaryChange()));
  }

  private @Nullable Object findUnwindingError() {
    if (!hasUnwound) {
      return null;
    }
    StepTrace.Segment segment = requireNonNull(trace).current;
    Unwinding plan = requireNonNull(unwinding);
    return !segment.isCleanup && (segment.isUnwinding || plan.coversAllBranches)
        ? plan.error
        : null;
  }

  private void throwIfUnwinding() {
    Object error = findUnwindingError();
    if (error != null) {
      throw Values.createThrow(error);
    }
  }

  void recordRejection(Object promise) {
    if (trace != null) {
      trace.recordRejection(promise);
    }
  }
}
