package dev.leasehold.script.engine;

import static dev.leasehold.script.engine.WithheldChanges.encodeCall;
import static dev.leasehold.script.engine.WithheldChanges.encodeOption;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.object.ObjectEvent;
import dev.leasehold.script.ScriptHost;
import dev.leasehold.script.ServiceCall;
import dev.leasehold.script.replay.ChangeSummary;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An effect's kind and receiver, and its JSON arguments. Operation indexes and delays are omitted.
 *
 * @param method the method of {@link ScriptHost}, which was called with {@code values}
 */
record EffectDescription(
    String target, String arguments, String method, List<@Nullable Object> values) {
  private static final int MAX_MESSAGE_LENGTH = 1024;

  /** The methods of {@link ScriptHost} whose receiver may pay or refund something. */
  private static final Set<String> MESSAGE_KINDS =
      Set.of("call", "callService", "create", "exchange", "publish", "send", "setTimer");

  private static final Set<String> REQUEST_KINDS =
      Set.of("call", "callService", "create", "exchange");

  /** Applies {@code effect} to a recording host, so that other steps need no descriptions. */
  static EffectDescription describeEffect(Consumer<ScriptHost> effect) {
    StringJoiner target = new StringJoiner(" ");
    StringJoiner arguments = new StringJoiner(" ");
    List<EffectDescription> descriptions = new ArrayList<>(1);
    effect.accept(
        (ScriptHost)
            Proxy.newProxyInstance(
                ScriptHost.class.getClassLoader(),
                new Class<?>[] {ScriptHost.class},
                (_, method, values) -> {
                  addValues(target.add(method.getName()), arguments, values);
                  descriptions.add(
                      new EffectDescription(
                          target.toString(),
                          arguments.toString(),
                          method.getName(),
                          Arrays.asList(values)));
                  return null;
                }));
    return descriptions.getFirst();
  }

  boolean beginsOperation() {
    return values.getFirst() instanceof Long;
  }

  /**
   * Returns the effect for {@link WithheldChanges}, or null if only its handler could have it, or
   * if it could overwrite a newer timer or tick setting.
   */
  @Nullable String encodeChange() {
    return switch (method) {
      case "send", "publish" -> encodeCall(method, values.toArray());
      // No code is left to take the response.
      case "call" -> encodeCall("send", getValue(2), getValue(3), getValue(4));
      case "sleep" -> encodeCall(method, 0);
      case "create" ->
          encodeCall(method, getValue(2), getValue(3), encodeOption("holder", values.get(4)));
      case "callService" -> {
        ServiceCall call = (ServiceCall) getValue(2);
        yield encodeCall(
            method,
            call.service(),
            call.method(),
            call.arguments(),
            encodeOption("timeoutMs", call.timeoutMillis()));
      }
      case "emit" -> {
        ObjectEvent event = (ObjectEvent) getValue(0);
        yield switch (event.kind()) {
          case PUBLIC -> encodeCall(method, event.name(), event.data());
          case PRIVATE ->
              encodeCall(method, event.name(), event.data(), encodeOption("to", event.subjects()));
          case REVOCATION -> encodeCall("revokeSubscriptions", event.subjects().getFirst());
        };
      }
      default -> null;
    };
  }

  private Object getValue(int index) {
    return requireNonNull(values.get(index));
  }

  boolean isBalanceChange() {
    return target.startsWith("changeBalance ");
  }

  /** Returns null unless the effect makes other code run. */
  ChangeSummary.@Nullable Message toMessage(ChangeSummary.Origin origin) {
    return MESSAGE_KINDS.contains(method)
        ? new ChangeSummary.Message(origin, truncateText(target), truncateText(arguments))
        : null;
  }

  static boolean expectsResponse(ChangeSummary.Message message) {
    return REQUEST_KINDS.stream().anyMatch(message.target()::startsWith);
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
