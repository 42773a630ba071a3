package dev.leasehold.script.engine;

import static dev.leasehold.script.Prefetch.loadHeader;
import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.Invocation;
import dev.leasehold.script.Prefetch;
import dev.leasehold.script.SuspendedHandler;
import dev.leasehold.script.graal.Promises;
import dev.leasehold.script.replay.LogEntry;
import dev.leasehold.script.replay.Observation;
import dev.leasehold.script.replay.StepInput;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run of a method, query, tick or hook, from its first step until no operation of it is
 * outstanding.
 */
final class Handler {
  static final int MAX_STEP_COUNT = 200_000;
  static final int MAX_REPLAY_BYTES = 256 << 20;

  final int releaseNumber;
  final Invocation invocation;

  /** 0 until the handler suspends; negative if it is not logged. */
  long id;

  byte @Nullable [] attachment;

  int stepCount;
  long replayBytes;
  boolean hasReplied;

  /** Whether version 0.1.0 began this handler. */
  boolean isLegacy;

  /** Whether one of its logged steps is a {@link StepInput.Rerun}. */
  boolean hasRerun;

  /** See {@link LogEntry.Cancellation}. */
  boolean isCancellationPending;

  /** Null before the first step, until replay after a load, and once stopped. */
  @Nullable Continuation continuation;

  /** See {@link LogEntry.Deferral}. */
  List<StepInput> deferredInputs = List.of();

  private @Nullable Failure stopReason;

  /** See {@link Observation.Rejections}. */
  String rejectionMessages = "";

  /** Oldest first; empty unless the handler has outlived a restore or recovery. */
  private List<Observation.Generation> generations = List.of();

  Handler(int releaseNumber, Invocation invocation) {
    this.releaseNumber = releaseNumber;
    this.invocation = invocation;
  }

  /** Counts a logged step toward the handler's limits. */
  void countStep(LogEntry.HandlerStep step) {
    stepCount++;
    hasReplied = step.hasReplied();
    hasRerun |= step.input() instanceof StepInput.Rerun;
    StepInput input = StepInput.getOriginal(step.input());
    replayBytes +=
        step.changes().length
            + (input instanceof StepInput.Resolve resolve ? resolve.result().length : 0L);
    for (int index = 0; index < step.observations().size(); index++) {
      countObservation(step.observations().get(index));
    }
  }

  private void countObservation(Observation observation) {
    if (observation instanceof Observation.Ids ids) {
      for (int index = 0; index < ids.values().size(); index++) {
        replayBytes += ids.values().get(index).length();
      }
      return;
    }
    replayBytes += Long.BYTES;
    if (observation instanceof Observation.Rejections rejections) {
      rejectionMessages = rejections.messages();
      replayBytes += rejectionMessages.length();
    } else if (observation instanceof Observation.Generation generation) {
      generations = Stream.concat(generations.stream(), Stream.of(generation)).toList();
    }
  }

  /** See {@link dev.leasehold.script.ScriptInstance#getGeneration}. */
  long getGeneration(int operationIndex) {
    for (int index = generations.size() - 1; index >= 0; index--) {
      if (generations.get(index).firstOperationIndex() <= operationIndex) {
        return generations.get(index).value();
      }
    }
    return 0;
  }

  /** Returns the approximate length of the handler's log entries. */
  long getLogBytes() {
    return invocation.arguments().length + replayBytes;
  }

  @Nullable StepInput takeDeferredInput() {
    if (deferredInputs.isEmpty()) {
      return null;
    }
    StepInput first = deferredInputs.getFirst();
    deferredInputs = List.copyOf(deferredInputs.subList(1, deferredInputs.size()));
    return first;
  }

  boolean isStopped() {
    return stopReason != null;
  }

  void stop(Failure reason) {
    stopReason = reason;
    continuation = null;
  }

  /** Returns why the handler cannot take another step, or null. */
  @Nullable Failure findStopReason() {
    if (stopReason != null || (stepCount < MAX_STEP_COUNT && replayBytes <= MAX_REPLAY_BYTES)) {
      return stopReason;
    }
    String limit =
        stepCount >= MAX_STEP_COUNT
            ? MAX_STEP_COUNT + " steps"
            : MAX_REPLAY_BYTES + " bytes of responses and state changes";
    return Failure.createScriptError(
        "The handler " + invocation.name() + " exceeded its limit of " + limit);
  }

  /** Loads what resuming the first {@code count} handlers reads. See {@link Prefetch}. */
  static long prefetchHandlers(Handler[] handlers, int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      Handler handler = handlers[index];
      sum +=
          handler.id
              + loadHeader(handler.invocation)
              + loadHeader(handler.attachment)
              + loadHeader(handler.continuation);
    }
    for (int index = 0; index < count; index++) {
      Continuation continuation = handlers[index].continuation;
      if (continuation != null) {
        sum += continuation.views.prefetchFirstView() + loadHeader(continuation.returnedValue);
      }
    }
    Object[] promises = new Object[count];
    int promiseCount = 0;
    for (int index = 0; index < count; index++) {
      sum += loadHeader(handlers[index].findLastOperation());
    }
    for (int index = 0; index < count; index++) {
      Continuation.Operation operation = handlers[index].findLastOperation();
      if (operation != null) {
        promises[promiseCount++] = operation.promise;
      }
    }
    return sum + Promises.prefetchAwaitingCalls(promises, promiseCount);
  }

  private Continuation.@Nullable Operation findLastOperation() {
    return continuation == null
        ? null
        : continuation.findOperation(continuation.operations.size() - 1);
  }

  SuspendedHandler describe() {
    return new SuspendedHandler(
        id, releaseNumber, invocation, requireNonNull(attachment), stepCount, hasReplied);
  }
}
