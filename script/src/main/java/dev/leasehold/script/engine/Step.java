package dev.leasehold.script.engine;

import static java.util.Objects.requireNonNull;

import com.oracle.truffle.api.exception.AbstractTruffleException;
import dev.leasehold.protocol.asset.Legs;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.AbandonedStepError;
import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.Invocation;
import dev.leasehold.script.ScriptHost;
import dev.leasehold.script.StepResult;
import dev.leasehold.script.graal.Execution;
import dev.leasehold.script.graal.Promises;
import dev.leasehold.script.graal.ScriptErrors;
import dev.leasehold.script.graal.StateImporter;
import dev.leasehold.script.graal.Values;
import dev.leasehold.script.limits.HeapUsage;
import dev.leasehold.script.replay.Observation;
import dev.leasehold.script.replay.StepInput;
import dev.leasehold.script.state.InvalidValueException;
import dev.leasehold.script.state.StateTree;
import dev.leasehold.script.state.Transaction;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of a handler's script code. Live steps and replayed steps take the same path: {@link
 * #run}, then {@link #commit} unless the step was undone.
 *
 * <p>A throw undoes only a handler's first step, a plan and a commit callback. An error that the
 * script cannot catch undoes any step, and ends the handler.
 */
@SuppressWarnings("ReferenceEquality") // Nodes and script values have identity.
sealed class Step permits RerunStep, IndexStep {
  private static final Logger LOGGER = LoggerFactory.getLogger(Step.class);
  private static final int MAX_RESULT_BYTES = 16 << 20;
  private static final int MAX_CALL_RESULT_BYTES = 1 << 20;

  /** The bit of {@link #getFingerprint} that says whether the step was undone. */
  static final int UNDONE_BIT = 2;

  final StoredInstance instance;
  final Handler handler;
  final Continuation continuation;
  final GraalRelease release;
  final HostAccess hostAccess;
  final StepInput input;

  final StateTree tree;
  final Transaction transaction;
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

  /** Null unless the script has failed in a way that its changes may not be meant for. */
  private @Nullable FailureOrigin failureOrigin;

  /** What the step's input has rejected a promise with, or null. */
  @Nullable Object rejection;

  /** Whether the step had made a change at its first refusal; null if it has none. */
  @Nullable Boolean hadChangeAtRefusal;

  private @Nullable Long timeMillis;
  private boolean isExchangeCall;

  /** The value of {@code ctx.volatile} in a durable handler, once this step has read it. */
  @Nullable Object volatileCopy;

  Step(
      StoredInstance instance,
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
    if (input instanceof StepInput.Plan) {
      readOnlyScope = "an exchange's plan";
    } else if (invocation.kind() == HandlerKind.QUERY) {
      readOnlyScope = "a query";
    } else if (invocation.kind() == HandlerKind.INDEXES) {
      readOnlyScope = "an index";
    } else if (invocation.kind().isVolatile()) {
      readOnlyScope = invocation.kind() == HandlerKind.SIGNAL ? "a signal" : invocation.name();
      continuation.views.allowVolatileWrites();
    } else {
      readOnlyScope =
          invocation.kind() == HandlerKind.HOOK && invocation.name().startsWith("can")
              ? invocation.name()
              : null;
    }
  }

  static Step create(
      StoredInstance instance,
      StateTree tree,
      Handler handler,
      StepInput input,
      HostAccess hostAccess) {
    return handler.hasRerun
        ? RerunStep.createStep(instance, tree, handler, input, hostAccess)
        : new Step(instance, tree, handler, input, hostAccess);
  }

  /**
   * Runs the script and prepares the transaction.
   *
   * @throws AbandonedStepError if it cannot be undone
   */
  void run() {
    release.enter(this);
    try {
      continuation.views.beginStep(transaction, readOnlyScope);
      release.sharedData.setPatternIndexes(continuation.patternIndexes);
      runWatched();
    } catch (Execution.StoppedError error) {
      limitExceeded = true;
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
    } catch (TerminationError error) {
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
  }

  /** Makes this first step the whole handler, whose changes wait for an exchange's decision. */
  void markExchangeCall() {
    isExchangeCall = true;
    transaction.markPostponed();
  }

  boolean isFirstStep() {
    return StepInput.getOriginal(input) instanceof StepInput.Start;
  }

  /** Returns the time, which is constant during a step. */
  long getTimeMillis() {
    if (timeMillis == null) {
      timeMillis = observeSample(ScriptHost::getWallTimeMillis);
    }
    return timeMillis;
  }

  /** Reads the time or random bits for a built-in function. */
  long observeSample(ToLongFunction<ScriptHost> getter) {
    return hostAccess.observeSample(getter);
  }

  double generateRandom() {
    if (continuation.random == null) {
      continuation.random = new SplittableRandom(observeSample(ScriptHost::nextRandomSeed));
    }
    return continuation.random.nextDouble();
  }

  void commit() {
    transaction.commit();
  }

  void undo() {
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
      dispatchInput();
      release.promises.runJobs();
      Execution.checkStopped(release.realm);
      takeOutcome();
    } catch (RuntimeException error) {
      failWithException(error);
    }
    // Earlier versions also undid a step that had no failure.
    if (hostAccess.isReplay()
        ? wasUndoneWhenLogged && (failure != null || !isExchangeCallback())
        : failure != null && isUndoneByFailure()) {
      undo();
    }
  }

  void dispatchInput() {
    InputDispatcher.dispatchInput(this);
  }

  /** Follows the step's jobs. */
  void takeOutcome() {
    if (!isExchangeCallback()) {
      takeReply();
    }
    UnhandledRejections.checkRejections(this);
  }

  boolean isUndoneByFailure() {
    return isFirstStep() || isExchangeCallback() || aborted;
  }

  /** Handles an error that no promise has received. */
  private void failWithException(RuntimeException error) {
    Execution.checkStopped(release.realm);
    Object thrown = ScriptErrors.getThrownValue(error);
    if (thrown == null) {
      throw error;
    }
    recordFailure(thrown, error);
    // A handler cannot catch an error of its own end of step, so it must not continue.
    aborted = !isExchangeCallback();
  }

  final boolean isExchangeCallback() {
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
    if (returned == null || (Promises.isPending(returned) && continuation.outstandingCount > 0)) {
      return;
    }
    continuation.returnedValue = null;
    if (Promises.isPending(returned)) {
      failWithError(Values.createTypeError("The handler awaits a promise that nothing can settle"));
      return;
    }
    Object outcome = Promises.takeOutcome(returned);
    if (Promises.isRejected(returned)) {
      recordFailure(outcome, outcome);
      return;
    }
    try {
      result =
          hostAccess.viewRecording != null
              ? release.json.stringifyTemplate(
                  outcome,
                  continuation.views,
                  MAX_RESULT_BYTES,
                  hostAccess.viewRecording.resultNodes)
              : stringify(
                  "result",
                  handler.invocation.kind() == HandlerKind.TICK ? Values.UNDEFINED : outcome,
                  isExchangeCall ? MAX_CALL_RESULT_BYTES : MAX_RESULT_BYTES);
    } catch (AbstractTruffleException error) {
      failWithError(error);
    }
  }

  /** Fails the reply as a throw of the handler's function would. */
  private void failWithError(RuntimeException error) {
    Object thrown = ScriptErrors.getThrownValue(error);
    if (thrown == null) {
      throw error;
    }
    recordFailure(thrown, error);
  }

  void prepareChanges() {
    continuation.views.flush();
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
    if (handler.invocation.kind().isVolatile()) {
      VolatileFunctions.checkSize(this);
    }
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
      throw new TerminationError(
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
      throw new TerminationError(violation);
    }
  }

  long getAllocatedBytes() {
    return release.getAllocatedBytes() - startAllocatedBytes;
  }

  /** Ends the handler. Unlike {@link Execution.StoppedError}, it does not count as an overrun. */
  static final class TerminationError extends Error {
    private static final long serialVersionUID = 1;

    TerminationError(String message) {
      super(message, null, false, false);
    }
  }

  /** {@code stackSource} is the value, or the exception that carried it. */
  void recordFailure(Object thrown, Object stackSource) {
    failure = release.failures.toFailure(this, thrown, stackSource);
    result = null;
    if (isExchangeCallback()) {
      getExchange().thrownValue = thrown;
    }
    failureOrigin = FailureOrigin.findOrigin(this, thrown, failure);
  }

  /** Called by {@code refuse}, and for the runtime's synchronous refusals. */
  void recordRefusal() {
    if (hadChangeAtRefusal == null && !isFirstStep()) {
      hadChangeAtRefusal = hostAccess.getEffectCount() > 0 || continuation.views.hasWrites();
    }
  }

  /** See {@link StepResult#hasKeptChanges}. */
  boolean hasKeptChanges() {
    return failureOrigin != null
        && !undone
        && (changes.length > 0 || hostAccess.getEffectCount() > 0)
        && failureOrigin.isUnintended(release.findIntent(getType(), handler.invocation.name()));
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
    StateTree durableTree = handler.invocation.kind().isVolatile() ? instance.getTree() : tree;
    return continuation.views.toScriptValue(durableTree.getState());
  }

  void setState(Object state) {
    requireWritable("Assigning ctx.state");
    tree.setState(transaction, continuation.views.adoptValue(state));
  }

  void requireWritable(String action) {
    if (readOnlyScope != null) {
      throw Values.createTypeError(
          action
              + " is not allowed in "
              + readOnlyScope
              + (handler.invocation.kind().isVolatile()
                  ? ", which can change only ctx.volatile"
                  : ", which is read-only"));
    }
  }

  /** Throws unless the running code may begin an operation. A query may only call other queries. */
  void requireSuspendable(String action, boolean isCall) {
    if (isExchangeCall) {
      throw Values.createTypeError(
          action + " is not allowed in an exchange's call, which is synchronous");
    }
    HandlerKind kind = handler.invocation.kind();
    if (!isCall || kind != HandlerKind.QUERY) {
      requireWritable(action);
    }
    if (kind == HandlerKind.QUERY && getType().isView(handler.invocation.name())) {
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
