package dev.leasehold.script.engine;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.protocol.release.VolatileManifest;
import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.Invocation;
import dev.leasehold.script.graal.Promises;
import dev.leasehold.script.graal.PropertyKey;
import dev.leasehold.script.graal.Values;
import dev.leasehold.script.legacy.WithheldChanges;
import dev.leasehold.script.replay.StepInput;
import dev.leasehold.script.state.InvalidValueException;
import java.util.ArrayList;

/**
 * Passes the input of a {@link Step} to the script: calls the function that it names, or settles a
 * promise.
 */
@SuppressWarnings("ReferenceEquality") // Script values have identity.
final class InputDispatcher {
  private static final PropertyKey RESULT = new PropertyKey("result");
  private static final PropertyKey COMMIT = new PropertyKey("commit");
  private static final PropertyKey CALLS = new PropertyKey("calls");

  private InputDispatcher() {}

  static void dispatchInput(Step step) {
    GraalRelease release = step.release;
    Continuation continuation = step.continuation;
    switch (StepInput.getOriginal(step.input)) {
      case StepInput.Start _ -> continuation.returnedValue = startHandler(step);
      case StepInput.Resolve(int index, byte[] json) -> {
        Continuation.Operation operation = continuation.completeOperation(index);
        Object value = release.json.parse(json);
        if (operation.kind == Continuation.Operation.Kind.ATOMIC) {
          value = operation.commitResult;
        } else if (operation.function != null) {
          Values.setProperty(value, RESULT, operation.commitResult);
        }
        release.promises.fulfill(operation.promise, value);
      }
      case StepInput.Reject(int index, Failure cause) -> {
        Continuation.Operation operation = continuation.completeOperation(index);
        step.rejection =
            operation.thrownValue != null
                ? operation.thrownValue
                : release.failures.toScriptValue(cause);
        release.promises.reject(operation.promise, step.rejection);
      }
      case StepInput.Plan _ -> runPlan(step, step.getExchange());
      case StepInput.Commit commit -> runCommit(step, step.getExchange(), commit.callResults());
      case StepInput.Rerun _, StepInput.Terminate _ ->
          throw new IllegalArgumentException("No script can receive " + step.input);
    }
  }

  private static void runPlan(Step step, Continuation.Operation exchange) {
    exchange.thrownValue = null;
    exchange.latestTerms =
        requireSynchronous(
            "plan",
            step.release.realm.callFunction(requireNonNull(exchange.function), Values.UNDEFINED));
    step.legs = new LegsReader(step).readLegs(exchange.latestTerms);
    exchange.destroysInitiator = step.legs.destroysObject(step.instance.objectId);
  }

  private static void runCommit(Step step, Continuation.Operation exchange, byte[] callResults) {
    boolean isAtomicBlock = exchange.kind == Continuation.Operation.Kind.ATOMIC;
    Object callback =
        isAtomicBlock
            ? requireNonNull(exchange.function)
            : Values.getProperty(exchange.latestTerms, COMMIT);
    if (!Values.isAbsent(callback)) {
      Object results = null;
      if (callResults.length > 0) {
        results = step.release.json.parse(callResults);
      } else if (!isAtomicBlock
          && !Values.isAbsent(Values.getProperty(exchange.latestTerms, CALLS))) {
        results = step.release.realm.createArray(new Object[0]);
      }
      exchange.commitResult =
          requireSynchronous(
              isAtomicBlock ? "The function of ctx.atomic" : "commit",
              step.release.realm.callFunction(callback, exchange.latestTerms, results));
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
      case VOLATILE_INIT, VOLATILE_UPGRADE -> {
        VolatileFunctions.adoptInitialState(
            step, requireSynchronous(VolatileManifest.INIT, callEntryPoint(step)));
        yield Values.UNDEFINED;
      }
      case SIGNAL, FRAME -> {
        requireSynchronous(step.handler.invocation.name(), callEntryPoint(step));
        yield Values.UNDEFINED;
      }
      case MIGRATION -> runMigrations(step);
      case INDEXES -> throw new IllegalArgumentException("Only an IndexStep runs indexes");
      case WITHHELD_CHANGES -> applyWithheldChanges(step);
    };
  }

  private static Object applyWithheldChanges(Step step) {
    new WithheldChanges(
            step.tree,
            step.transaction,
            step.continuation.views,
            step.release.contextObject,
            (reason, message) -> LedgerFunctions.createRefusal(step, reason, message))
        .applyChanges(step.handler.invocation.arguments(), step.instance.getStateVersion());
    return Values.UNDEFINED;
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
