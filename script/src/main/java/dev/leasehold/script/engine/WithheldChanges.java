package dev.leasehold.script.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.leasehold.script.graal.PropertyKey;
import dev.leasehold.script.graal.Values;
import dev.leasehold.script.graal.WriteRecorder.Location;
import dev.leasehold.script.state.ArrayNode;
import dev.leasehold.script.state.Constant;
import dev.leasehold.script.state.KeyPaths;
import dev.leasehold.script.state.Node;
import dev.leasehold.script.state.Numbers;
import dev.leasehold.script.state.ObjectNode;
import dev.leasehold.script.state.SortedMapNode;
import dev.leasehold.script.state.StateJsonReader;
import dev.leasehold.script.state.StateJsonWriter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The JSON form of the changes that a dead letter's retry applies: {@code {stateVersion, changes}}.
 * A change has a {@code function} of {@code ctx} and its {@code args}, or a {@code path} and one of
 * {@code add}, {@code push} and {@code value}. A change of a value requires the {@code previous}
 * one; either is omitted if the key is absent.
 */
final class WithheldChanges {
  private WithheldChanges() {}

  static String encodeChanges(int stateVersion, List<String> changes) {
    return "{\"stateVersion\":"
        + stateVersion
        + ",\"changes\":["
        + String.join(",", changes)
        + "]}";
  }

  /** A {@code byte[]} among {@code arguments} is JSON. */
  static String encodeCall(String function, Object... arguments) {
    return "{\"function\":\"" + function + "\",\"args\":" + encodeValue(List.of(arguments)) + "}";
  }

  /**
   * {@code properties} is JSON that begins with a comma. Returns null if there is no stable path.
   */
  static @Nullable String encodeWrite(Location location, String properties) {
    List<String> keys = KeyPaths.findKeys(location.node());
    if (keys == null || (location.node() instanceof ArrayNode && location.key() != null)) {
      return null;
    } else if (location.key() != null) {
      keys.addLast(location.key());
    }
    return "{\"path\":" + encodeValue(keys) + properties + "}";
  }

  static byte[] encodeOption(String name, @Nullable Object value) {
    return (value == null ? "{}" : "{\"" + name + "\":" + encodeValue(value) + "}").getBytes(UTF_8);
  }

  private static String encodeValue(Object value) {
    return value instanceof List<?> list
        ? list.stream().map(WithheldChanges::encodeValue).collect(Collectors.joining(",", "[", "]"))
        : new String(value instanceof byte[] json ? json : StateJsonWriter.toJson(value), UTF_8);
  }

  /** Runs in place of a method. Throws a refusal if the state no longer fits a change. */
  static Object applyChanges(Step step) {
    ObjectNode document = (ObjectNode) StateJsonReader.parse(step.handler.invocation.arguments());
    if (!Integer.valueOf(step.instance.getStateVersion()).equals(document.get("stateVersion"))) {
      throw createConflict(step, "The state's version");
    }
    for (Object element : listElements(document.get("changes"))) {
      ObjectNode change = (ObjectNode) element;
      if (change.get("function") instanceof String function) {
        callFunction(step, function, listElements(change.get("args")));
      } else {
        applyWrite(step, change);
      }
    }
    return Values.UNDEFINED;
  }

  private static List<Object> listElements(@Nullable Object value) {
    ArrayNode array = (ArrayNode) requireNonNull(value);
    return IntStream.range(0, array.size())
        .mapToObj(index -> requireNonNull(array.get(index)))
        .toList();
  }

  private static void callFunction(Step step, String name, List<Object> arguments) {
    Object function = step.release.contextObject;
    for (String key : name.split("\\.", -1)) {
      function = Values.getProperty(function, new PropertyKey(key));
    }
    Values.callFunction(
        function,
        Values.UNDEFINED,
        arguments.stream().map(step.continuation.views::toScriptValue).toArray());
  }

  private static void applyWrite(Step step, ObjectNode change) {
    List<String> keys = listElements(change.get("path")).stream().map(String.class::cast).toList();
    String path = String.join(".", keys);
    Location location = new Location(KeyPaths.createRoot(step.getStateValue()), keys.getFirst());
    for (String key : keys.subList(1, keys.size())) {
      Object container = location.readValue();
      if (!(container instanceof ObjectNode || container instanceof SortedMapNode)) {
        throw createConflict(step, path);
      }
      location = new Location((Node) container, key);
    }
    Object current = location.readValue();
    Object value = change.get("value");
    if (change.get("push") != null) {
      if (!(current instanceof ArrayNode array)) {
        throw createConflict(step, path);
      }
      listElements(change.get("push")).forEach(element -> step.appendElement(array, element));
      return;
    } else if (!Arrays.equals(toJson(current), toJson(change.get("previous")))) {
      throw createConflict(step, path);
    } else if (change.get("add") instanceof Number increment) {
      value =
          Numbers.boxNumber(
              (current instanceof Number number ? number.doubleValue() : 0)
                  + increment.doubleValue());
    }
    if (keys.size() == 1) {
      step.setState(requireNonNull(value));
    } else {
      step.restoreValue(location, value);
    }
  }

  private static byte[] toJson(@Nullable Object value) {
    return StateJsonWriter.toJson(value == null ? Constant.NULL : value);
  }

  private static RuntimeException createConflict(Step step, String subject) {
    return LedgerFunctions.createRefusal(
        step,
        "state_changed",
        subject
            + " has changed since the changes were withheld; repair the object and discard the dead letter");
  }
}
