package dev.leasehold.script.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.graal.Promises;
import dev.leasehold.script.legacy.ChangeSummary.Target;
import dev.leasehold.script.legacy.CleanupTracker;
import dev.leasehold.script.legacy.RerunHandler;
import dev.leasehold.script.legacy.StoredRerun;
import dev.leasehold.script.replay.StepInput;
import dev.leasehold.script.state.Numbers;
import dev.leasehold.script.state.StateTree;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A step of a handler that has a {@link StoredRerun}. See {@link dev.leasehold.script.legacy}. */
final class RerunStep extends Step {
  private final CleanupTracker tracker;
  private final RerunHandler rerunHandler;

  /** Null unless this step is a rerun, which only a replay runs. */
  private final @Nullable StoredRerun rerun;

  private final List<String> messageArguments = new ArrayList<>();
  private long randomCount;

  private RerunStep(
      StoredInstance instance,
      StateTree tree,
      Handler handler,
      StepInput input,
      HostAccess hostAccess) {
    super(instance, tree, handler, input, hostAccess);
    tracker = requireNonNull(release.realm.cleanups);
    rerunHandler = requireNonNull(continuation.rerunHandler);
    rerun = input instanceof StepInput.Rerun(StoredRerun stored) ? stored : null;
  }

  /** Returns a {@link Step}, so that the JVM loads this class only when it is needed. */
  static Step createStep(
      StoredInstance instance,
      StateTree tree,
      Handler handler,
      StepInput input,
      HostAccess hostAccess) {
    return new RerunStep(instance, tree, handler, input, hostAccess);
  }

  @Override
  void dispatchInput() {
    if (StepInput.getOriginal(input) instanceof StepInput.Resolve(int index, _)
        && !requireNonNull(continuation.findOperation(index)).isSleep()) {
      rerunHandler.recordSuccessfulCall();
    }
    tracker.beginStep(rerunHandler, rerun == null ? null : planUnwinding(rerun));
    super.dispatchInput();
  }

  private CleanupTracker.Unwinding planUnwinding(StoredRerun stored) {
    StoredRerun.ContinuedError continued = stored.continuedError();
    Object error = copyError(continued == null ? "" : continued.value(), stored.failure());
    Map<Integer, Object> skippedErrors = new HashMap<>();
    stored
        .skippedTries()
        .forEach(
            (number, skip) -> skippedErrors.put(number, copyError(skip.value(), skip.failure())));
    Map<Integer, Object> caughtValues = new HashMap<>();
    stored
        .caughtValues()
        .forEach(
            (number, text) ->
                caughtValues.put(
                    number, text.isEmpty() ? error : copyError(text, stored.failure())));
    return new CleanupTracker.Unwinding(
        stored,
        error,
        continued == null && continuation.returnedValue != null,
        caughtValues,
        skippedErrors,
        this::skipRandomValues);
  }

  private Object copyError(String text, Failure original) {
    return text.isEmpty()
        ? release.failures.toScriptValue(original)
        : release.failures.decodeThrownValue(release, text);
  }

  /** The high half of {@code position} counts the values of {@code Math.random}. */
  private void skipRandomValues(long position) {
    for (; randomCount < position >>> Integer.SIZE; randomCount++) {
      super.generateRandom();
    }
  }

  @Override
  double generateRandom() {
    tracker.alignRandomValues();
    randomCount++;
    return super.generateRandom();
  }

  @Override
  long getTimeMillis() {
    return rerun != null && rerun.firstRun() != null
        ? rerun.firstRun().timeMillis()
        : super.getTimeMillis();
  }

  @Override
  void takeOutcome() {
    if (rerun != null) {
      // The comparison of the local variables was logged as an observation.
      rerunHandler.addRerun(
          rerun, rerun.firstRun() != null && hostAccess.observeNumber(_ -> 0) == 1);
    }
    if (!tracker.hasUnwound()) {
      super.takeOutcome();
    } else if (continuation.returnedValue != null) {
      Promises.takeOutcome(continuation.returnedValue);
      continuation.returnedValue = null;
    }
  }

  @Override
  boolean isUndoneByFailure() {
    return super.isUndoneByFailure()
        || (rerunHandler.undoesFailedTurns() && !tracker.hasRunCleanup());
  }

  @Override
  byte[] stringify(String name, Object value, int maxBytes) {
    byte[] json = super.stringify(name, value, maxBytes);
    if (name.equals("args")) {
      messageArguments.add(new String(json, UTF_8));
    }
    return json;
  }

  @Override
  void prepareChanges() {
    super.prepareChanges();
    transaction.visitAmounts(
        (nodeId, key, difference) -> checkAmount(new Target(nodeId, key), difference));
    hostAccess
        .getBalanceChanges()
        .forEach(
            (currency, sum) ->
                checkAmount(new Target(Target.LEDGER_ID, currency), sum.doubleValue()));
    checkMessages();
  }

  /** Also applies in replay, because no response to a call that was withheld will arrive. */
  private void checkMessages() {
    for (String arguments : messageArguments) {
      if (rerunHandler.mayCompensate(arguments)) {
        throw createTermination("a message with " + HostAccess.truncateMessage(arguments));
      }
    }
    boolean isCompared = rerun != null && rerun.firstRun() != null;
    for (int index = firstOperationIndex; index < continuation.operations.size(); index++) {
      Continuation.Operation operation = requireNonNull(continuation.findOperation(index));
      String description =
          switch (operation.kind) {
            case CALL -> "call " + operation.target + " " + operation.method + " false";
            case SERVICE_CALL -> "callService " + operation.target + " " + operation.method;
            case CREATION -> "create " + operation.target;
            case EXCHANGE -> "exchange";
            case DESTRUCTION, SLEEP, ATOMIC, FIND -> null;
          };
      if (description != null && rerunHandler.isUnexpectedCall(description, isCompared)) {
        throw createTermination(operation.describe());
      }
    }
  }

  private void checkAmount(Target target, double difference) {
    if (!hostAccess.isReplay()
        && difference != 0
        && rerunHandler.mayCompensate(target, difference)) {
      throw createTermination(
          "a change of %s by %s"
              .formatted(
                  requireNonNullElse(target.key(), "an array's length"),
                  Numbers.boxNumber(difference)));
    }
    rerunHandler.recordChange(target, difference, rerun != null);
  }

  private static TerminationError createTermination(String change) {
    return new TerminationError(
        "An earlier version undid a part of this handler, and "
            + change
            + " may compensate for that part");
  }
}
