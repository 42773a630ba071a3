package dev.leasehold.script.engine;

import static dev.leasehold.script.Prefetch.loadHeader;
import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.asset.Legs;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.protocol.release.IndexManifest;
import dev.leasehold.script.CallPreview;
import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.Invocation;
import dev.leasehold.script.LoadedRelease;
import dev.leasehold.script.PlanResult;
import dev.leasehold.script.ScriptHost;
import dev.leasehold.script.ScriptInstance;
import dev.leasehold.script.StepResult;
import dev.leasehold.script.SuspendedHandler;
import dev.leasehold.script.replay.LogEntry;
import dev.leasehold.script.replay.Observation;
import dev.leasehold.script.replay.StepInput;
import dev.leasehold.script.state.StateTree;
import dev.leasehold.script.state.VolatileState;
import dev.leasehold.script.view.ViewEvaluator;
import dev.leasehold.script.view.ViewRecording;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs an object's steps and logs them, so that {@link HandlerReplay} can restore its handlers. */
public final class LoggedInstance extends StoredInstance {
  private static final Legs NO_LEGS = new Legs(List.of(), List.of(), List.of());

  /** The uncommitted steps of {@link #previewHook}, oldest first; null if there is none. */
  private @Nullable List<Step> previews;

  /** The suspended handlers of {@link #startUnloggedQuery} by ID; null if there is none. */
  private @Nullable Long2ObjectMap<Handler> unloggedQueries;

  /** Not null while a watched view runs. */
  private @Nullable ViewRecording viewRecording;

  public LoggedInstance(String objectId) {
    super(objectId);
  }

  @Override
  public StepResult start(LoadedRelease release, Invocation invocation, ScriptHost host) {
    return startHandler(release, invocation, 0, host);
  }

  @Override
  public StepResult startUnloggedQuery(
      LoadedRelease release, Invocation invocation, long handlerId, ScriptHost host) {
    if (handlerId >= 0 || invocation.kind() != HandlerKind.QUERY) {
      throw new IllegalArgumentException(
          "Expected a query and a negative handlerId, but got "
              + invocation.kind()
              + " and "
              + handlerId);
    }
    return startHandler(release, invocation, handlerId, host);
  }

  @Override
  public List<SuspendedHandler> listUnloggedQueries() {
    return unloggedQueries == null
        ? List.of()
        : unloggedQueries.values().stream().map(Handler::describe).toList();
  }

  private @Nullable Handler findAnyHandler(long handlerId) {
    return handlerId < 0 && unloggedQueries != null
        ? unloggedQueries.get(handlerId)
        : findHandler(handlerId);
  }

  private void keepUnloggedQuery(Handler handler, ScriptHost host) {
    if (unloggedQueries == null) {
      unloggedQueries = new Long2ObjectLinkedOpenHashMap<>(1);
    }
    if (handler.stepCount++ == 0) {
      handler.attachment = host.createAttachment();
      unloggedQueries.put(handler.id, handler);
    }
  }

  private StepResult startHandler(
      LoadedRelease loadedRelease, Invocation invocation, long handlerId, ScriptHost host) {
    GraalRelease release = (GraalRelease) loadedRelease;
    ObjectType type = release.findType(typeName);
    if (type == null || !type.canRun(invocation)) {
      String message =
          type == null
              ? "There is no type " + typeName
              : "The type " + typeName + " does not define " + invocation.name();
      return StepResult.createFailed(new Failure(ErrorCode.NOT_FOUND, message, null, null));
    }
    restoreHandlers(host);
    Handler handler = new Handler(release.getRelease().number(), invocation);
    handler.id = handlerId;
    handler.continuation = new Continuation(release);
    if (invocation.kind().isVolatile()) {
      return runVolatileHandler(handler, host);
    }
    Step step = runStep(handler, StepInput.START, host);
    commitStep(step, host);
    if (!step.undone
        && (invocation.kind() == HandlerKind.INIT || invocation.kind() == HandlerKind.MIGRATION)) {
      setStateVersion(
          invocation.kind() == HandlerKind.INIT
              ? type.manifest.stateVersion()
              : type.getMigratedVersion(invocation, getStateVersion()));
    }
    return createResult(step);
  }

  /** Runs the only step of {@code handler}, on the volatile state. Nothing of it is logged. */
  private StepResult runVolatileHandler(Handler handler, ScriptHost host) {
    VolatileState state = getVolatileState();
    Step step = new Step(this, state.getTree(), handler, StepInput.START, new HostAccess(host));
    step.run();
    step.commit();
    if (step.changes.length > 0) {
      state.countChange();
    }
    if (!step.undone) {
      step.hostAccess.applyEffects();
    }
    return createResult(step);
  }

  @Override
  public StepResult previewHook(LoadedRelease release, Invocation invocation, ScriptHost host) {
    Step step = createPreview(release, invocation, host);
    step.hostAccess.suppressOutput();
    if (runPreview(step)) {
      step.hostAccess.applyBalanceChanges();
    }
    return createResult(step);
  }

  @Override
  public CallPreview previewCall(LoadedRelease release, Invocation invocation, ScriptHost host) {
    Step step = createPreview(release, invocation, host);
    step.markExchangeCall();
    if (runPreview(step)) {
      step.hostAccess.applyEffects();
    }
    return new CallPreview(createResult(step), step.changes);
  }

  private Step createPreview(LoadedRelease release, Invocation invocation, ScriptHost host) {
    restoreHandlers(host);
    Handler handler = new Handler(release.getRelease().number(), invocation);
    handler.continuation = new Continuation((GraalRelease) release);
    return new Step(this, getTree(), handler, StepInput.START, new HostAccess(host));
  }

  /** Returns whether {@code step} has succeeded, so that its changes last until they are undone. */
  private boolean runPreview(Step step) {
    step.run();
    if (!step.undone) {
      if (previews == null) {
        previews = new ArrayList<>();
      }
      previews.add(step);
    }
    return !step.undone;
  }

  @Override
  public void undoPreviews() {
    if (previews != null) {
      previews.reversed().forEach(Step::undo);
      previews = null;
    }
  }

  @Override
  public @Nullable StepResult resolve(
      long handlerId, int operationIndex, byte[] result, ScriptHost host) {
    return resumeHandler(
        handlerId, operationIndex, new StepInput.Resolve(operationIndex, result), host);
  }

  @Override
  public @Nullable StepResult reject(
      long handlerId, int operationIndex, Failure failure, ScriptHost host) {
    return resumeHandler(
        handlerId, operationIndex, new StepInput.Reject(operationIndex, failure), host);
  }

  private @Nullable StepResult resumeHandler(
      long handlerId, int operationIndex, StepInput input, ScriptHost host) {
    Handler handler = findWaitingHandler(handlerId, operationIndex, host);
    return handler == null ? null : runOrDeferInput(handler, input, host);
  }

  private StepResult runOrDeferInput(Handler handler, StepInput input, ScriptHost host) {
    if (handler.deferredInputs.isEmpty()) {
      return runInput(handler, input, host);
    }
    deferInput(handler, input);
    return new StepResult(
        handler.id, handler.attachment, null, null, false, false, null, null, false);
  }

  private StepResult runInput(Handler handler, StepInput input, ScriptHost host) {
    Failure cause =
        input instanceof StepInput.Terminate termination
            ? termination.failure()
            : handler.findStopReason();
    boolean limitExceeded = false;
    if (cause == null) {
      Step step = runStep(handler, input, host);
      if (!step.aborted) {
        commitStep(step, host);
        return createResult(step);
      }
      cause = requireNonNull(step.failure);
      limitExceeded = step.limitExceeded;
    }
    if (handler.hasReplied) {
      host.log("script_error", "After the handler had returned: " + cause.message());
    }
    return endHandler(handler, cause, input, limitExceeded);
  }

  @Override
  public @Nullable StepResult runDeferredStep(long handlerId, ScriptHost host) {
    restoreHandlers(host);
    Handler handler = requireNonNull(findHandler(handlerId));
    StepInput input = requireNonNull(handler.takeDeferredInput());
    boolean isAwaited =
        switch (input) {
          case StepInput.Resolve(int index, _) ->
              findWaitingHandler(handlerId, index, host) != null;
          case StepInput.Reject(int index, _) -> findWaitingHandler(handlerId, index, host) != null;
          default -> true;
        };
    if (isAwaited) {
      return runInput(handler, input, host);
    }
    appendEntry(new LogEntry.Deferral(handlerId, handler.deferredInputs));
    return null;
  }

  @Override
  public void cancelNextSleep(long handlerId) {
    setCancellationPending(requireNonNull(findHandler(handlerId)), true);
  }

  private void setCancellationPending(Handler handler, boolean isPending) {
    handler.isCancellationPending = isPending;
    appendEntry(new LogEntry.Cancellation(handler.id, isPending));
  }

  /** Follows a saved step, from whose {@code firstIndex} on the operations are new. */
  private void rejectNewSleeps(Handler handler, int firstIndex) {
    var operations = requireNonNull(handler.continuation).operations;
    for (int index = firstIndex; index < operations.size(); index++) {
      Continuation.Operation operation = operations.get(index);
      if (operation != null && operation.isSleep()) {
        deferInput(handler, new StepInput.Reject(index, CANCELLATION));
        if (handler.isCancellationPending) {
          setCancellationPending(handler, false);
        }
      }
    }
  }

  private @Nullable Handler findWaitingHandler(
      long handlerId, int operationIndex, ScriptHost host) {
    restoreHandlers(host);
    Handler handler = findAnyHandler(handlerId);
    return (handler == null
            || (handler.continuation != null
                && handler.continuation.findOperation(operationIndex) == null))
        ? null
        : handler;
  }

  @Override
  public PlanResult runPlan(long handlerId, int operationIndex, ScriptHost host) {
    return runExchangeCallback(handlerId, operationIndex, new StepInput.Plan(operationIndex), host);
  }

  @Override
  public PlanResult runCommit(
      long handlerId, int operationIndex, byte[] callResults, ScriptHost host) {
    return runExchangeCallback(
        handlerId, operationIndex, new StepInput.Commit(operationIndex, callResults), host);
  }

  private PlanResult runExchangeCallback(
      long handlerId, int operationIndex, StepInput input, ScriptHost host) {
    Handler handler = findWaitingHandler(handlerId, operationIndex, host);
    if (handler == null || !handler.deferredInputs.isEmpty()) {
      return PlanResult.createFailed(
          Failure.createScriptError("The handler that began the exchange has ended"));
    }
    Failure stopReason = handler.findStopReason();
    if (stopReason != null) {
      return PlanResult.createFailed(stopReason);
    }
    var operation = requireNonNull(handler.continuation).findOperation(operationIndex);
    if (input instanceof StepInput.Plan
        && requireNonNull(operation).kind == Continuation.Operation.Kind.ATOMIC) {
      return new PlanResult(NO_LEGS, null, false);
    }
    Step step = runStep(handler, input, host);
    if (!step.aborted) {
      commitStep(step, host);
    } else {
      // The handler ends, and replies, when the worker rejects the exchange.
      handler.stop(requireNonNull(step.failure));
      appendEntry(new LogEntry.Stop(handlerId, step.failure));
    }
    return new PlanResult(step.legs, step.failure, step.limitExceeded);
  }

  private Step runStep(Handler handler, StepInput input, ScriptHost host) {
    Step step = Step.create(this, getTree(), handler, input, new HostAccess(host));
    if (viewRecording != null) {
      viewRecording.markRun();
      step.hostAccess.viewRecording = viewRecording;
    }
    step.run();
    return step;
  }

  @Override
  public byte[] computeIndexKeys(
      LoadedRelease release, List<IndexManifest> indexes, ScriptHost host) {
    return IndexStep.computeKeys(this, (GraalRelease) release, indexes, host);
  }

  @Override
  public ViewEvaluator openViewEvaluator() {
    return new ViewEvaluator(getTree(), recording -> viewRecording = recording);
  }

  private void commitStep(Step step, ScriptHost host) {
    Handler handler = step.handler;
    step.commit();
    countChanges(step.changes);
    if (step.isHandlerFinished()) {
      if (step.changes.length > 0) {
        appendEntry(step.continuation, new LogEntry.Change(step.changes));
      }
      removeHandler(handler);
    } else if (handler.id < 0) {
      keepUnloggedQuery(handler, host);
    } else {
      if (handler.id == 0) {
        suspendHandler(handler, host.createAttachment());
      }
      long generation = getMinHandlerId();
      if (generation > Math.max(handler.id, handler.getGeneration(step.firstOperationIndex))) {
        step.hostAccess.appendObservation(
            new Observation.Generation(step.firstOperationIndex, generation));
      }
      var entry =
          new LogEntry.HandlerStep(
              handler.id,
              step.input,
              step.hostAccess.getObservations(),
              step.getFingerprint(),
              step.continuation.returnedValue == null,
              step.changes);
      countStep(handler, entry);
      appendEntry(step.continuation, entry);
      if (handler.isCancellationPending) {
        rejectNewSleeps(handler, step.firstOperationIndex);
      }
    }
    if (!step.undone) {
      step.hostAccess.applyEffects();
    }
  }

  private static StepResult createResult(Step step) {
    return new StepResult(
        step.handler.id,
        step.handler.attachment,
        step.result,
        step.failure,
        step.isHandlerFinished(),
        step.limitExceeded,
        step.unhandledFailure,
        null,
        step.hasKeptChanges());
  }

  @Override
  public @Nullable StepResult terminateHandler(long handlerId, Failure failure) {
    Handler handler = findAnyHandler(handlerId);
    return handler == null ? null : endHandler(handler, failure, null, false);
  }

  /** Ends {@code handler} without running script code. {@code input} is what it was to receive. */
  private StepResult endHandler(
      Handler handler, Failure cause, @Nullable StepInput input, boolean limitExceeded) {
    removeHandler(handler);
    return new StepResult(
        handler.id,
        handler.attachment,
        null,
        handler.hasReplied ? null : cause,
        true,
        limitExceeded,
        handler.rejectionMessages.isEmpty()
            ? null
            : Failure.createScriptError(handler.rejectionMessages),
        TerminationReport.createTermination(handler, cause, input),
        false);
  }

  private void removeHandler(Handler handler) {
    if (handler.id > 0) {
      forgetHandler(handler.id);
      appendEntry(handler.continuation, new LogEntry.Finish(handler.id));
    } else if (unloggedQueries != null
        && unloggedQueries.remove(handler.id) != null
        && unloggedQueries.isEmpty()) {
      unloggedQueries = null;
    }
  }

  /** See {@link ScriptInstance#prefetchInstances}. */
  public static long prefetchInstances(ScriptInstance[] instances) {
    long sum = 0;
    for (ScriptInstance instance : instances) {
      sum += loadHeader(((LoggedInstance) instance).peekTree());
    }
    StateTree[] trees = new StateTree[instances.length];
    Handler[] handlers = new Handler[instances.length];
    int treeCount = 0;
    int handlerCount = 0;
    for (ScriptInstance element : instances) {
      LoggedInstance instance = (LoggedInstance) element;
      StateTree tree = instance.peekTree();
      if (tree != null) {
        trees[treeCount++] = tree;
      }
      Handler handler = instance.findRingHandler();
      if (handler != null) {
        handlers[handlerCount++] = handler;
      }
      sum += loadHeader(instance.unloggedQueries);
    }
    return sum
        + StateTree.prefetchTrees(trees, treeCount)
        + Handler.prefetchHandlers(handlers, handlerCount);
  }

  @Override
  public List<SuspendedHandler> listHandlers() {
    return getHandlerCount() == 0
        ? List.of()
        : listAllHandlers().stream().map(Handler::describe).toList();
  }

  @Override
  public boolean hasStoppedHandler() {
    return listAllHandlers().stream().anyMatch(handler -> handler.findStopReason() != null);
  }

  @Override
  public byte @Nullable [] getAttachment(long handlerId) {
    Handler handler = findAnyHandler(handlerId);
    return handler == null ? null : handler.attachment;
  }

  @Override
  public @Nullable String findCaller(long handlerId) {
    Handler handler = findAnyHandler(handlerId);
    return handler == null ? null : handler.invocation.caller();
  }

  @Override
  public long getGeneration(long handlerId, int operationIndex) {
    Handler handler = findAnyHandler(handlerId);
    return handler == null ? 0 : handler.getGeneration(operationIndex);
  }
}
