package dev.leasehold.script.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.protocol.object.ObjectEvent;
import dev.leasehold.script.ScriptHost;
import dev.leasehold.script.ServiceCall;
import dev.leasehold.script.replay.ChangeSummary;
import java.lang.reflect.Proxy;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An effect's kind and receiver, and its JSON arguments. Operation indexes and delays are omitted.
 */
record EffectDescription(String target, String arguments, boolean beginsOperation) {
  private static final int MAX_MESSAGE_LENGTH = 1024;

  /** The methods of {@link ScriptHost} whose receiver may pay or refund something. */
  private static final Set<String> MESSAGE_KINDS =
      Set.of("call", "callService", "create", "exchange", "publish", "send", "setTimer");

  /** Applies {@code effect} to a recording host, so that other steps need no descriptions. */
  static EffectDescription describeEffect(Consumer<ScriptHost> effect) {
    StringJoiner target = new StringJoiner(" ");
    StringJoiner arguments = new StringJoiner(" ");
    AtomicBoolean hasHandlerId = new AtomicBoolean();
    effect.accept(
        (ScriptHost)
            Proxy.newProxyInstance(
                ScriptHost.class.getClassLoader(),
                new Class<?>[] {ScriptHost.class},
                (_, method, values) -> {
                  addValues(target.add(method.getName()), arguments, values);
                  hasHandlerId.set(values[0] instanceof Long);
                  return null;
                }));
    return new EffectDescription(target.toString(), arguments.toString(), hasHandlerId.get());
  }

  boolean isBalanceChange() {
    return target.startsWith("changeBalance ");
  }

  /** Returns null unless the effect makes other code run. */
  ChangeSummary.@Nullable Message toMessage(ChangeSummary.Origin origin) {
    return MESSAGE_KINDS.contains(target.split(" ", 2)[0])
        ? new ChangeSummary.Message(origin, truncateText(target), truncateText(arguments))
        : null;
  }

  private static String truncateText(String text) {
    return text.length() <= MAX_MESSAGE_LENGTH
        ? text
        : text.substring(0, MAX_MESSAGE_LENGTH) + "... #" + Integer.toHexString(text.hashCode());
  }

  boolean isExchange() {
    return target.equals("exchange");
  }

  private static void addValues(StringJoiner target, StringJoiner arguments, Object... values) {
    for (Object value : values) {
      switch (value) {
        case null -> {}
        case Number _ -> {}
        case byte[] json -> arguments.add(new String(json, UTF_8));
        case ServiceCall call ->
            addValues(target, arguments, call.service(), call.method(), call.arguments());
        case ObjectEvent event ->
            addValues(target, arguments, event.name(), event.subjects(), event.data());
        default -> target.add(value.toString());
      }
    }
  }
}
