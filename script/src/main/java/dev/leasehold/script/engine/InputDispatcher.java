package dev.leasehold.script.engine;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.Invocation;
import dev.leasehold.script.graal.CleanupTracker;
import dev.leasehold.script.graal.Promises;
import dev.leasehold.script.graal.PropertyKey;
import dev.leasehold.script.graal.TryTracker;
import dev.leasehold.script.graal.Values;
import dev.leasehold.script.replay.StepInput;
import dev.leasehold.script.state.InvalidValueException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Passes the input of a {@link Step} to the script: calls the function that it names, or settles a
 * promise.
 */
@SuppressWarnings("ReferenceEquality") // Script values have identity.
final class InputDispatcher {
  private static final PropertyKey RESULT = new PropertyKey("result");
  private static final PropertyKey COMMIT = new PropertyKey("commit");

  private InputDispatcher() {}

  static void dispatchInput(Step step, StepInput input) {
    GraalRelease release = step.release;
    Continuation continuation = step.continuation;
    switch (input) {
      case StepInput.Start _ -> continuation.returnedValue = startHandler(step);
      case StepInput.Resolve(int index, byte[] json) -> {
        Continuation.Operation operation = continuation.completeOperation(index);
        continuation.hasSuccessfulCall |= !operation.isSleep;
        Object value = release.json.parse(json);
        if (operation.plan != null) {
          Values.setProperty(value, RESULT, operation.commitResult);
        }
        release.promises.fulfill(operation.promise, value);
      }
      case StepInput.Reject(int index, Failure cause) -> {
        Continuation.Operation operation = continuation.completeOperation(index);
        release.promises.reject(
            operation.promise,
            operation.thrownValue != null
                ? operation.thrownValue
                : release.failures.toScriptValue(cause));
      }
      case StepInput.Plan _ -> runPlan(step, step.getExchange());
      case StepInput.Commit _ -> runCommit(step, step.getExchange());
      case StepInput.Rerun rerun -> {
        planUnwinding(step, rerun);
        dispatchInput(step, rerun.input());
      }
      case StepInput.Cancel cancel -> unwindHandler(step, cancel.failure());
    }
  }

  private static void planUnwinding(Step step, StepInput.Rerun rerun) {
    GraalRelease release = step.release;
    StepInput.ContinuedError continued = rerun.continuedError();
    Object error =
        continued == null
            ? release.failures.toScriptValue(rerun.failure())
            : copyError(step, continued.value(), rerun.failure());
    Map<Integer, TryTracker.Skip> skips = new HashMap<>();
    rerun
        .skippedTries()
        .forEach(
            (number, skipped) ->
                skips.put(
                    number,
                    new TryTracker.Skip(
                        copyError(step, skipped.value(), skipped.failure()),
                        skipped.randomPosition(),
                        skipped.isCaught())));
    release.realm.cleanups.tries.skipTries(skips);
    Map<Integer, Object> caughtValues = new HashMap<>();
    rerun
        .caughtValues()
        .forEach(
            (catchNumber, text) ->
                caughtValues.put(
                    catchNumber,
                    text.isEmpty() ? error : release.failures.decodeThrownValue(release, text)));
    boolean failsReply = continued == null && step.continuation.returnedValue != null;
    release.realm.cleanups.planUnwinding(
        new CleanupTracker.Unwinding(
            error,
            Set.copyOf(rerun.segmentIds()),
            failsReply,
            caughtValues,
            continued == null ? 0 : continued.cleanupDepth(),
            /* closesIterators= */ !rerun.isFormat3()));
    // The first run has written it.
    step.hostAccess.suppressOutput();
  }

  private static Object copyError(Step step, String text, Failure failure) {
    Failures failures = step.release.failures;
    Object error =
        text.isEmpty()
            ? failures.toScriptValue(failure)
            : failures.decodeThrownValue(step.release, text);
    step.continuation.copiedError = Map.entry(error, failure);
    return error;
  }

  /** Also rejects what a {@code finally} awaits, so that an enclosing one runs too. */
  private static void unwindHandler(Step step, Failure cause) {
    GraalRelease release = step.release;
    Object error = release.failures.toScriptValue(cause);
    for (int index = 0; index < step.continuation.operations.size(); index++) {
      if (step.continuation.findOperation(index) != null) {
        release.realm.cleanups.unwindAll(error);
        release.promises.reject(step.continuation.completeOperation(index).promise, error);
        release.promises.runJobs();
      }
    }
  }

  private static void runPlan(Step step, Continuation.Operation exchange) {
    exchange.thrownValue = null;
    exchange.latestTerms =
        requireSynchronous(
            "plan",
            step.release.realm.callFunction(requireNonNull(exchange.plan), Values.UNDEFINED));
    step.legs = new LegsReader(step).readLegs(exchange.latestTerms);
    exchange.destroysInitiator = step.legs.destroysObject(step.instance.objectId);
  }

  private static void runCommit(Step step, Continuation.Operation exchange) {
    Object callback = Values.getProperty(exchange.latestTerms, COMMIT);
    if (!Values.isAbsent(callback)) {
      exchange.commitResult =
          requireSynchronous(
              "commit", step.release.realm.callFunction(callback, exchange.latestTerms));
    }
  }

  /** Returns the handler's result, or a promise of it. */
  private static Object startHandler(Step step) {
    return switch (step.handler.invocation.kind()) {
      case METHOD, QUERY, TICK -> callEntryPoint(step);
      case HOOK ->
          requireSynchronous(step.handler.invocation.name(), callEntryPoint(step))
                  instanceof Boolean verdict
              ? verdict
              : Values.UNDEFINED;
      case INIT -> runInit(step);
      case MIGRATION -> runMigrations(step);
      case WITHHELD_CHANGES -> WithheldChanges.applyChanges(step);
    };
  }

  private static Object runInit(Step step) {
    step.setState(step.release.realm.createObject());
    Object state = requireSynchronous("init", callEntryPoint(step));
    if (state != Values.UNDEFINED) {
      step.setState(state);
    }
    return Values.UNDEFINED;
  }

  private static Object runMigrations(Step step) {
    ObjectType type = step.getType();
    step.migrationResults = new ArrayList<>();
    int version = step.instance.getStateVersion();
    for (ObjectType.EntryPoint migration :
        type.listMigrations(version, type.getMigratedVersion(step.handler.invocation, version))) {
      step.migrationResults.add(
          requireSynchronous("A migration", migration.call(step.getState(), null)));
    }
    return Values.UNDEFINED;
  }

  /** Returns {@code undefined} for the {@code init} of a type that has none. */
  private static Object callEntryPoint(Step step) {
    Invocation invocation = step.handler.invocation;
    ObjectType.EntryPoint entryPoint = step.getType().findEntryPoint(invocation);
    return entryPoint == null
        ? Values.UNDEFINED
        : entryPoint.call(
            step.release.contextObject,
            invocation.kind() == HandlerKind.TICK
                ? Values.UNDEFINED
                : parseArguments(step, invocation.arguments()));
  }

  private static Object parseArguments(Step step, byte[] json) {
    try {
      return step.release.json.parse(json);
    } catch (InvalidValueException error) {
      throw error.prependPath("args");
    }
  }

  private static Object requireSynchronous(String name, Object returned) {
    if (Promises.isPromise(returned)) {
      throw Values.createTypeError(name + " must be synchronous, but returned a promise");
    }
    return returned;
  }
}
