package dev.leasehold.script.engine;

import com.oracle.truffle.js.runtime.objects.JSObject;
import dev.leasehold.protocol.object.Signal;
import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.graal.NativeFunction;
import dev.leasehold.script.graal.PropertyKey;
import dev.leasehold.script.graal.Realm;
import dev.leasehold.script.graal.Values;
import dev.leasehold.script.graal.ViewTable;
import dev.leasehold.script.graal.VolatileCopy;
import dev.leasehold.script.state.InvalidValueException;
import dev.leasehold.script.state.StateTree;
import dev.leasehold.script.state.VolatileState;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Implements {@code ctx.volatile}, {@code ctx.signal} and {@code initVolatile}. */
@SuppressWarnings("ReferenceEquality") // Script values have identity.
final class VolatileFunctions implements VolatileCopy.Source {
  private final Supplier<Step> steps;

  private VolatileFunctions(Supplier<Step> steps) {
    this.steps = steps;
  }

  static void define(Realm realm, JSObject context, Supplier<Step> steps) {
    VolatileFunctions functions = new VolatileFunctions(steps);
    Realm.defineComputed(
        context,
        "volatile",
        functions::getState,
        state -> {
          requireInitialized(steps.get());
          setState(steps.get(), state);
        });
    realm.defineFunction(context, "signal", arguments -> sendSignal(steps.get(), arguments));
  }

  /** Stores what {@code initVolatile} has returned. */
  static void adoptInitialState(Step step, Object initialState) {
    if (initialState == Values.UNDEFINED) {
      return;
    } else if (step.handler.invocation.kind() == HandlerKind.VOLATILE_INIT) {
      setState(step, initialState);
      return;
    }
    Object state = step.continuation.views.toScriptValue(step.tree.getState());
    Set<String> existingKeys = Values.getProperties(state).keySet();
    Values.getProperties(requirePlainObject(initialState))
        .forEach(
            (key, value) -> {
              if (!existingKeys.contains(key)) {
                Values.setProperty(state, new PropertyKey(key), value);
              }
            });
  }

  /** Throws if the prepared transaction of {@code step} has made the volatile state too large. */
  static void checkSize(Step step) {
    if (step.tree.getByteSize() > VolatileState.MAX_BYTES) {
      throw new InvalidValueException(
              "would take %d bytes; the limit is %d"
                  .formatted(step.tree.getByteSize(), VolatileState.MAX_BYTES))
          .prependPath("volatile");
    }
  }

  private Object getState() {
    Step step = steps.get();
    if (step.handler.invocation.kind().isVolatile()) {
      requireInitialized(step);
      return step.continuation.views.toScriptValue(step.tree.getState());
    } else if (step.getType().manifest.volatileState() == null) {
      return Values.UNDEFINED;
    } else if (step.hostAccess.viewRecording != null) {
      // A watched view cannot suspend, so it needs no copy.
      StateTree tree = step.instance.getVolatileState().getTree();
      step.hostAccess.viewRecording.markVolatileRead(tree);
      return step.continuation.views.toScriptValue(tree.getState());
    } else if (step.volatileCopy == null) {
      step.volatileCopy = VolatileCopy.createRoot(this);
    }
    return step.volatileCopy;
  }

  /** After a hot swap, an assignment in {@code initVolatile} would overwrite the kept state. */
  private static void requireInitialized(Step step) {
    HandlerKind kind = step.handler.invocation.kind();
    if (kind == HandlerKind.VOLATILE_INIT || kind == HandlerKind.VOLATILE_UPGRADE) {
      throw Values.createTypeError(
          "initVolatile must return the volatile state, and cannot use ctx.volatile");
    }
  }

  private static void setState(Step step, Object state) {
    if (!step.handler.invocation.kind().isVolatile()) {
      throw VolatileCopy.createWriteError();
    }
    step.tree.setState(
        step.transaction, step.continuation.views.adoptValue(requirePlainObject(state)));
  }

  private static Object requirePlainObject(Object state) {
    if (!Values.isPlainObject(state)) {
      throw Values.createTypeError(
          "The volatile state must be a plain object, but is " + Values.describe(state));
    }
    return state;
  }

  private static Object sendSignal(Step step, NativeFunction.Arguments arguments) {
    HandlerKind kind = step.handler.invocation.kind();
    if (kind == HandlerKind.INIT) {
      throw Values.createTypeError(
          "ctx.signal is not allowed in init, because the creation may still fail; use ctx.send(ctx.id, method) to continue in a method");
    } else if (!kind.isVolatile()) {
      step.requireWritable("ctx.signal");
    }
    List<String> targets = ContextObject.requireObjectIds("ids", "id", arguments.get(0));
    String name = Values.requireName("name", arguments.get(1), ContextObject.MAX_NAME_LENGTH);
    if (targets.contains(step.instance.objectId)
        && !step.getType().manifest.listSignals().contains(name)) {
      throw Values.createTypeError(
          "The type "
              + step.instance.typeName
              + " has no signal "
              + Values.describe(arguments.get(1)));
    }
    byte[] json =
        arguments.get(2) == Values.UNDEFINED
            ? new byte[0]
            : step.stringify("args", arguments.get(2), Signal.MAX_ARGUMENT_BYTES);
    step.hostAccess.addEffect(
        targets.size(),
        json.length,
        ContextObject.computeHash(targets.hashCode(), name, json),
        host -> host.signal(targets, name, json));
    return Values.UNDEFINED;
  }

  @Override
  public Object getStepToken() {
    // Unlike the step, its root copy keeps nothing else alive.
    return getState();
  }

  @Override
  public ViewTable getViews() {
    return steps.get().continuation.views;
  }

  @Override
  public @Nullable String readValue(List<String> path, boolean isComplete) {
    Step step = steps.get();
    List<String> texts =
        step.hostAccess.observeStrings(
            _ ->
                Stream.ofNullable(step.instance.getVolatileState().readValue(path, isComplete))
                    .toList());
    return texts.isEmpty() ? null : texts.getFirst();
  }
}
