package dev.leasehold.script.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.oracle.truffle.js.runtime.objects.JSObject;
import dev.leasehold.protocol.release.RuntimeTypes;
import dev.leasehold.script.ServiceCall;
import dev.leasehold.script.graal.NativeFunction;
import dev.leasehold.script.graal.PropertyKey;
import dev.leasehold.script.graal.Realm;
import dev.leasehold.script.graal.Values;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** {@code ctx.callService} and {@code ctx.publish}. */
@SuppressWarnings("ReferenceEquality") // Script values have identity.
final class QueueFunctions {
  private static final int MAX_DATA_BYTES = 1 << 20;
  private static final int MAX_METHOD_LENGTH = 256;
  private static final long DEFAULT_TIMEOUT_MILLIS = 60_000;
  private static final long MAX_TIMEOUT_MILLIS = 3_600_000;
  private static final Pattern QUEUE_NAME = Pattern.compile("\\w[\\w.-]{0,63}");
  private static final PropertyKey TIMEOUT = new PropertyKey("timeoutMs");

  private QueueFunctions() {}

  static void define(Realm realm, JSObject context, Supplier<Step> steps) {
    realm.defineFunction(
        context, "callService", arguments -> beginServiceCall(steps.get(), arguments));
    realm.defineFunction(context, "publish", arguments -> publishEntry(steps.get(), arguments));
  }

  private static Object beginServiceCall(Step step, NativeFunction.Arguments arguments) {
    step.requireSuspendable("ctx.callService", false);
    String service = requireQueueName("service", arguments.get(0));
    String method = Values.requireName("method", arguments.get(1), MAX_METHOD_LENGTH);
    byte[] json =
        arguments.get(2) == Values.UNDEFINED
            ? "{}".getBytes(UTF_8)
            : step.stringify("args", arguments.get(2), MAX_DATA_BYTES);
    Object timeout = Values.getProperty(Values.requireOptions(arguments.get(3)), TIMEOUT);
    ServiceCall call =
        new ServiceCall(
            service,
            method,
            json,
            Values.isAbsent(timeout)
                ? DEFAULT_TIMEOUT_MILLIS
                : Values.requireInteger("timeoutMs", timeout, MAX_TIMEOUT_MILLIS));
    int index = step.continuation.operations.size();
    step.hostAccess.addEffect(
        1,
        json.length,
        ContextObject.computeHash(service.hashCode(), method, json),
        host -> host.callService(step.handler.id, index, call));
    step.hostAccess.countSleep();
    step.hostAccess.addQueueName(RuntimeTypes.SERVICE.name() + "/" + service);
    return step.continuation.addCall(Continuation.Operation.Kind.SERVICE_CALL, service, method)
        .promise;
  }

  private static Object publishEntry(Step step, NativeFunction.Arguments arguments) {
    step.requireWritable("ctx.publish");
    String topic = requireQueueName("topic", arguments.get(0));
    if (topic.equals(RuntimeTypes.LEDGER_TOPIC)) {
      throw Values.createTypeError(
          "Only the runtime publishes to the topic ledger; set publishLedger in leasehold.json");
    }
    byte[] json = step.stringify("data", arguments.get(1), MAX_DATA_BYTES);
    step.hostAccess.addEffect(
        1,
        json.length,
        ContextObject.computeHash(0, topic, json),
        host -> host.publish(topic, json));
    step.hostAccess.addQueueName(RuntimeTypes.FEED.name() + "/" + topic);
    return Values.UNDEFINED;
  }

  private static String requireQueueName(String parameter, Object value) {
    String name = Values.requireString(parameter, value);
    if (!QUEUE_NAME.matcher(name).matches()) {
      throw Values.createTypeError(
          parameter
              + " must have 1 to 64 letters, digits, '_', '.' or '-', and not begin with '.' or '-', but is "
              + Values.describe(value));
    }
    return name;
  }
}
