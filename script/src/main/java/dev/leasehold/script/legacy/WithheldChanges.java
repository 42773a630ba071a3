package dev.leasehold.script.legacy;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.DeadLetterContent;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.graal.PropertyKey;
import dev.leasehold.script.graal.Values;
import dev.leasehold.script.graal.ViewTable;
import dev.leasehold.script.state.ArrayNode;
import dev.leasehold.script.state.Constant;
import dev.leasehold.script.state.Numbers;
import dev.leasehold.script.state.ObjectNode;
import dev.leasehold.script.state.SortedMapNode;
import dev.leasehold.script.state.StateJsonReader;
import dev.leasehold.script.state.StateJsonWriter;
import dev.leasehold.script.state.StateTree;
import dev.leasehold.script.state.Transaction;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies the changes that version 0.4.0 withheld and stored in a dead letter as {@code
 * {stateVersion, changes}}. A change has a {@code function} of {@code ctx} and its {@code args}, or
 * a {@code path} and one of {@code add}, {@code push} and {@code value}. A change of a value
 * requires the {@code previous} one; either is omitted if the key is absent.
 *
 * @param context the script's {@code ctx}
 * @param refusalFactory takes a reason and a message
 */
public record WithheldChanges(
    StateTree tree,
    Transaction transaction,
    ViewTable views,
    Object context,
    BiFunction<String, String, RuntimeException> refusalFactory) {
  /** Begins the message of such a dead letter. */
  private static final String MESSAGE_PREFIX =
      "A handler failed, and its catch or finally may not match what took effect. ";

  /**
   * Returns the argument of {@link #applyChanges} in a dead letter's {@code failure}, or null. The
   * details of version 0.3.0 are a script's, and must never be applied.
   */
  public static byte @Nullable [] findChanges(Failure failure) {
    return failure.code() == ErrorCode.SCRIPT_ERROR
            && DeadLetterContent.AMBIGUOUS_CLEANUP_REASON.equals(failure.reason())
            && failure.message().startsWith(MESSAGE_PREFIX)
        ? failure.details()
        : null;
  }

  /** Runs in place of a method. Throws a refusal if the state no longer fits a change. */
  public void applyChanges(byte[] json, int stateVersion) {
    ObjectNode document = (ObjectNode) StateJsonReader.parse(json);
    if (!Integer.valueOf(stateVersion).equals(document.get("stateVersion"))) {
      throw createConflict("The state's version");
    }
    for (Object element : listElements(document.get("changes"))) {
      ObjectNode change = (ObjectNode) element;
      if (change.get("function") instanceof String function) {
        callFunction(function, listElements(change.get("args")));
      } else {
        applyWrite(change);
      }
    }
  }

  private static List<Object> listElements(@Nullable Object value) {
    ArrayNode array = (ArrayNode) requireNonNull(value);
    return IntStream.range(0, array.size())
        .mapToObj(index -> requireNonNull(array.get(index)))
        .toList();
  }

  private void callFunction(String name, List<Object> arguments) {
    Object function = context;
    for (String key : name.split("\\.", -1)) {
      function = Values.getProperty(function, new PropertyKey(key));
    }
    Values.callFunction(
        function, Values.UNDEFINED, arguments.stream().map(views::toScriptValue).toArray());
  }

  private void applyWrite(ObjectNode change) {
    List<String> keys = listElements(change.get("path")).stream().map(String.class::cast).toList();
    String path = String.join(".", keys);
    Object container = null;
    Object current = tree.getState();
    // The first key is "state".
    for (String key : keys.subList(1, keys.size())) {
      container = current;
      current =
          switch (container) {
            case ObjectNode object -> object.get(key);
            case SortedMapNode map -> map.get(key);
            case null, default -> throw createConflict(path);
          };
    }
    Object value = change.get("value");
    if (change.get("push") != null) {
      if (!(current instanceof ArrayNode array)) {
        throw createConflict(path);
      }
      for (Object element : listElements(change.get("push"))) {
        array.insertHoles(transaction, array.size(), 1);
        array.set(transaction, array.size() - 1, element);
      }
      return;
    } else if (!Arrays.equals(toJson(current), toJson(change.get("previous")))) {
      throw createConflict(path);
    } else if (change.get("add") instanceof Number increment) {
      value =
          Numbers.boxNumber(
              (current instanceof Number number ? number.doubleValue() : 0)
                  + increment.doubleValue());
    }
    if (container == null) {
      tree.setState(transaction, requireNonNull(value));
    } else if (container instanceof SortedMapNode map) {
      map.put(transaction, keys.getLast(), value);
    } else if (value != null) {
      ((ObjectNode) container).put(transaction, keys.getLast(), value);
    } else {
      ((ObjectNode) container).delete(transaction, keys.getLast());
    }
  }

  private static byte[] toJson(@Nullable Object value) {
    return StateJsonWriter.toJson(value == null ? Constant.NULL : value);
  }

  private RuntimeException createConflict(String subject) {
    return refusalFactory.apply(
        "state_changed",
        subject
            + " has changed since the changes were withheld; repair the object and discard the dead letter");
  }
}
