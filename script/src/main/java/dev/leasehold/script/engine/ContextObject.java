package dev.leasehold.script.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.object.ObjectEvent;
import dev.leasehold.protocol.release.RuntimeTypes;
import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.ScriptHost;
import dev.leasehold.script.engine.Continuation.Operation.Kind;
import dev.leasehold.script.graal.NativeFunction;
import dev.leasehold.script.graal.PropertyKey;
import dev.leasehold.script.graal.Realm;
import dev.leasehold.script.graal.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Builds {@code ctx}. A release has only one such object, whose members act on the running step: no
 * script value outlives its handler, so none can reach {@code ctx} during another handler's step.
 */
@SuppressWarnings("ReferenceEquality") // Nodes and script values have identity.
final class ContextObject {
  private static final int MAX_ARGUMENT_BYTES = 4 << 20;
  static final int MAX_NAME_LENGTH = 256;
  private static final long MAX_TIMER_MILLIS = 10_000_000_000_000L;
  private static final long MAX_SLEEP_MILLIS = 3_600_000;
  private static final byte[] EMPTY_OBJECT = "{}".getBytes(UTF_8);
  private static final PropertyKey WHEN_IDLE = new PropertyKey("whenIdle");
  private static final PropertyKey HOLDER = new PropertyKey("holder");
  private static final PropertyKey ID = new PropertyKey("id");
  private static final PropertyKey TO = new PropertyKey("to");

  private ContextObject() {}

  static Object create(Realm realm, Supplier<Step> steps) {
    var context = realm.createObject();
    Realm.defineComputed(
        context, "id", () -> Values.fromString(steps.get().instance.objectId), null);
    Realm.defineComputed(context, "caller", () -> readCaller(steps.get()), null);
    Realm.defineComputed(
        context, "callId", () -> Values.fromString(steps.get().handler.invocation.callId()), null);
    Realm.defineComputed(
        context, "state", () -> steps.get().getState(), state -> steps.get().setState(state));
    Realm.defineComputed(
        context, "tickNumber", () -> observeSample(steps.get(), ScriptHost::getTickNumber), null);
    Realm.defineComputed(
        context, "elapsedMs", () -> observeSample(steps.get(), ScriptHost::getElapsedMillis), null);
    Realm.defineComputed(
        context, "version", () -> observeSample(steps.get(), ScriptHost::getObjectVersion), null);
    Realm.defineComputed(context, "sessions", () -> listSessions(realm, steps.get()), null);
    realm.defineFunction(context, "call", arguments -> beginCall(steps.get(), arguments));
    realm.defineFunction(context, "create", arguments -> beginCreation(steps.get(), arguments));
    realm.defineFunction(
        context, "destroy", arguments -> beginDestruction(steps.get(), arguments.get(0)));
    realm.defineFunction(context, "sleep", arguments -> beginSleep(steps.get(), arguments.get(0)));
    realm.defineFunction(
        context, "exchange", arguments -> beginExchange(steps.get(), arguments.get(0)));
    realm.defineFunction(context, "send", arguments -> sendMessage(steps.get(), arguments));
    realm.defineFunction(context, "emit", arguments -> emitEvent(steps.get(), arguments));
    realm.defineFunction(
        context,
        "revokeSubscriptions",
        arguments -> revokeSubscriptions(steps.get(), arguments.get(0)));
    realm.defineFunction(context, "setTimer", arguments -> setTimer(steps.get(), arguments));
    realm.defineFunction(context, "cancelTimer", arguments -> cancelTimer(steps.get(), arguments));
    realm.defineFunction(context, "startTicks", _ -> setTicking(steps.get(), true));
    realm.defineFunction(context, "stopTicks", _ -> setTicking(steps.get(), false));
    LedgerFunctions.define(realm, context, steps);
    QueueFunctions.define(realm, context, steps);
    VolatileFunctions.define(realm, context, steps);
    realm.defineFunction(
        context, "atomic", arguments -> beginAtomicBlock(steps.get(), arguments.get(0)));
    IndexFunctions.define(realm, context, steps);
    realm.shareObject(context);
    return context;
  }

  private static Object readCaller(Step step) {
    if (step.hostAccess.viewRecording != null) {
      step.hostAccess.viewRecording.markCallerRead();
    }
    return Values.fromString(step.handler.invocation.caller());
  }

  private static Object observeSample(Step step, ToLongFunction<ScriptHost> getter) {
    return Values.fromLong(step.hostAccess.observeSample(getter));
  }

  private static Object listSessions(Realm realm, Step step) {
    List<Object> sessions = new ArrayList<>();
    for (String id : step.hostAccess.observeStrings(ScriptHost::listSessionIds)) {
      Object session = realm.createObject();
      Values.setProperty(session, ID, Values.fromString(id));
      sessions.add(session);
    }
    return realm.createArray(sessions.toArray());
  }

  private static Object beginCall(Step step, NativeFunction.Arguments arguments) {
    step.requireSuspendable("ctx.call", true);
    String target = requireObjectId("id", arguments.get(0));
    String method = Values.requireName("method", arguments.get(1), MAX_NAME_LENGTH);
    byte[] json = encodeArguments(step, arguments.get(2));
    int index = step.continuation.operations.size();
    boolean queryOnly = step.handler.invocation.kind() == HandlerKind.QUERY;
    step.hostAccess.addEffect(
        1,
        json.length,
        computeHash(target.hashCode(), method, json),
        host -> host.call(step.handler.id, index, target, method, json, queryOnly));
    return step.continuation.addCall(Kind.CALL, target, method).promise;
  }

  private static Object beginCreation(Step step, NativeFunction.Arguments arguments) {
    step.requireSuspendable("ctx.create", false);
    String objectId = requireObjectId("id", arguments.get(0));
    byte[] json = encodeArguments(step, arguments.get(1));
    Object holderOption = Values.getProperty(Values.requireOptions(arguments.get(2)), HOLDER);
    String holder = Values.isAbsent(holderOption) ? null : requireObjectId("holder", holderOption);
    int index = step.continuation.operations.size();
    step.hostAccess.addEffect(
        1,
        json.length,
        computeHash(Objects.hashCode(holder), objectId, json),
        host -> host.create(step.handler.id, index, objectId, json, holder));
    return step.continuation.addCall(Kind.CREATION, objectId, null).promise;
  }

  private static Object beginDestruction(Step step, Object options) {
    step.requireSuspendable("ctx.destroy", false);
    // An argument that is not an object is ignored, as in version 0.1.0.
    Object option = Values.getProperty(options, WHEN_IDLE);
    if (!Values.isAbsent(option) && !(option instanceof Boolean)) {
      throw Values.createTypeError("whenIdle must be a boolean, but is " + Values.describe(option));
    }
    boolean whenIdle = option instanceof Boolean value && value;
    int index = step.continuation.operations.size();
    step.hostAccess.addEffect(
        1, 0, whenIdle ? 3 : 1, host -> host.destroy(step.handler.id, index, whenIdle));
    return step.continuation.addOperation(Kind.DESTRUCTION).promise;
  }

  private static Object beginSleep(Step step, Object delay) {
    step.requireSuspendable("ctx.sleep", false);
    long delayMillis = requireDelay(delay, MAX_SLEEP_MILLIS);
    int index = step.continuation.operations.size();
    step.hostAccess.addEffect(
        1, 0, Long.hashCode(delayMillis), host -> host.sleep(step.handler.id, index, delayMillis));
    step.hostAccess.countSleep();
    return step.continuation.addOperation(Kind.SLEEP).promise;
  }

  private static long requireDelay(Object value, long maxMillis) {
    if (!(value instanceof Number delay
        && delay.doubleValue() >= 0
        && delay.doubleValue() <= maxMillis)) {
      throw Values.createRangeError(
          "delayMs must be a number from 0 to " + maxMillis + ", but is " + Values.describe(value));
    }
    return (long) Math.ceil(delay.doubleValue());
  }

  private static Object beginExchange(Step step, Object plan) {
    step.requireSuspendable("ctx.exchange", false);
    if (!Values.isFunction(plan)) {
      throw Values.createTypeError(
          "plan must be a function that returns the legs, but is " + Values.describe(plan));
    }
    return addExchange(step, Kind.EXCHANGE, plan);
  }

  private static Object beginAtomicBlock(Step step, Object function) {
    step.requireSuspendable("ctx.atomic", false);
    if (!Values.isFunction(function)) {
      throw Values.createTypeError(
          "The argument of ctx.atomic must be a function, but is " + Values.describe(function));
    }
    return addExchange(step, Kind.ATOMIC, function);
  }

  /** An atomic block is an exchange without legs, whose commit callback is {@code function}. */
  private static Object addExchange(Step step, Kind kind, Object function) {
    int index = step.continuation.operations.size();
    boolean isAtomicBlock = kind == Kind.ATOMIC;
    step.hostAccess.addEffect(
        1, 0, isAtomicBlock ? 4 : 2, host -> host.exchange(step.handler.id, index, isAtomicBlock));
    Continuation.Operation operation = step.continuation.addOperation(kind);
    operation.function = function;
    return operation.promise;
  }

  private static Object sendMessage(Step step, NativeFunction.Arguments arguments) {
    step.requireWritable("ctx.send");
    List<String> targets = requireObjectIds("ids", "id", arguments.get(0));
    String method = Values.requireName("method", arguments.get(1), MAX_NAME_LENGTH);
    byte[] json = encodeArguments(step, arguments.get(2));
    if (!targets.isEmpty()) {
      step.hostAccess.addEffect(
          targets.size(),
          json.length,
          computeHash(targets.hashCode(), method, json),
          host -> host.send(targets, method, json));
    }
    return Values.UNDEFINED;
  }

  private static Object emitEvent(Step step, NativeFunction.Arguments arguments) {
    step.requireWritable("ctx.emit");
    String name = Values.requireName("name", arguments.get(0), MAX_NAME_LENGTH);
    if (name.indexOf('\n') >= 0 || name.indexOf('\r') >= 0) {
      throw Values.createTypeError("name must not contain a line break");
    }
    byte[] json = step.stringify("data", arguments.get(1), 1 << 20);
    Object options = Values.requireOptions(arguments.get(2));
    // A misspelled or undefined "to" must not make the event public.
    ObjectEvent event =
        Values.isAbsent(options)
                || (Values.isPlainObject(options) && Values.getProperties(options).isEmpty())
            ? new ObjectEvent(name, json)
            : new ObjectEvent(
                name,
                json,
                ObjectEvent.Kind.PRIVATE,
                requireObjectIds("to", "to", Values.getProperty(options, TO)));
    int byteCount = json.length;
    for (int index = 0; index < event.subjects().size(); index++) {
      byteCount += event.subjects().get(index).length();
    }
    step.hostAccess.addEffect(1, byteCount, name.hashCode() + byteCount, host -> host.emit(event));
    return Values.UNDEFINED;
  }

  private static Object revokeSubscriptions(Step step, Object value) {
    step.requireWritable("ctx.revokeSubscriptions");
    String subject = requireObjectId("subject", value);
    step.hostAccess.addEffect(
        1,
        subject.length(),
        subject.hashCode(),
        host -> host.emit(ObjectEvent.createRevocation(subject)));
    return Values.UNDEFINED;
  }

  /** Accepts one object ID or an array of them. */
  static List<String> requireObjectIds(String arrayName, String elementName, Object value) {
    if (!Values.isArray(value)) {
      return List.of(requireObjectId(elementName, value));
    }
    Object[] elements = Values.requireArray(arrayName, value, HostAccess.MAX_EFFECT_COUNT);
    List<String> objectIds = new ArrayList<>(elements.length);
    for (Object element : elements) {
      objectIds.add(requireObjectId(elementName, element));
    }
    return objectIds;
  }

  private static String requireTimerName(Object value) {
    String name = Values.requireName("name", value, MAX_NAME_LENGTH);
    if (name.startsWith(RuntimeTypes.SESSION_TIMER_PREFIX)
        || name.startsWith(RuntimeTypes.ADMISSION_TIMER_PREFIX)) {
      throw Values.createTypeError(
          "A timer's name must not begin with %s or %s"
              .formatted(RuntimeTypes.SESSION_TIMER_PREFIX, RuntimeTypes.ADMISSION_TIMER_PREFIX));
    }
    return name;
  }

  private static Object setTimer(Step step, NativeFunction.Arguments arguments) {
    step.requireWritable("ctx.setTimer");
    String name = requireTimerName(arguments.get(0));
    long delayMillis = requireDelay(arguments.get(1), MAX_TIMER_MILLIS);
    String method = Values.requireString("method", arguments.get(2));
    if (!step.getType().manifest.methods().contains(method)) {
      throw Values.createTypeError(
          "The type "
              + step.instance.typeName
              + " has no method "
              + Values.describe(arguments.get(2)));
    }
    byte[] json = encodeArguments(step, arguments.get(3));
    step.hostAccess.addEffect(
        1,
        json.length,
        computeHash(name.hashCode(), method, json),
        host -> host.setTimer(name, delayMillis, method, json));
    step.hostAccess.recordTimerChange(name, name.length() + method.length() + json.length);
    return Values.UNDEFINED;
  }

  private static Object cancelTimer(Step step, NativeFunction.Arguments arguments) {
    step.requireWritable("ctx.cancelTimer");
    String name = requireTimerName(arguments.get(0));
    step.hostAccess.addEffect(1, 0, name.hashCode(), host -> host.cancelTimer(name));
    step.hostAccess.recordTimerChange(name, 0);
    return Values.UNDEFINED;
  }

  private static Object setTicking(Step step, boolean ticking) {
    step.requireWritable(ticking ? "ctx.startTicks" : "ctx.stopTicks");
    if (ticking && step.getType().manifest.tickIntervalMillis() == 0) {
      throw Values.createTypeError("The type " + step.instance.typeName + " has no tick function");
    }
    step.hostAccess.addEffect(1, 0, Boolean.hashCode(ticking), host -> host.setTicking(ticking));
    return Values.UNDEFINED;
  }

  private static byte[] encodeArguments(Step step, Object value) {
    return encodeArguments(step, value, MAX_ARGUMENT_BYTES);
  }

  static byte[] encodeArguments(Step step, Object value, int maxBytes) {
    return value == Values.UNDEFINED ? EMPTY_OBJECT : step.stringify("args", value, maxBytes);
  }

  static int computeHash(int seed, String name, byte[] json) {
    return 31 * (31 * seed + name.hashCode()) + Arrays.hashCode(json);
  }

  private static String requireObjectId(String name, Object value) {
    String objectId = Values.asString(value);
    if (objectId == null || !ObjectIds.isValid(objectId)) {
      throw Values.createTypeError(
          name
              + " must be an object ID ("
              + ObjectIds.SYNTAX
              + "), but is "
              + Values.describe(value));
    }
    return objectId;
  }
}
