package dev.leasehold.script;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.asset.Legs;
import dev.leasehold.protocol.asset.Move;
import dev.leasehold.protocol.asset.Requirement;
import dev.leasehold.protocol.asset.Transfer;
import dev.leasehold.script.js.PropertyKey;
import dev.leasehold.script.js.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads what an exchange's plan function returned. A malformed leg is refused with {@code
 * invalid_move}.
 */
@SuppressWarnings("ReferenceEquality") // Nodes and script values have identity.
final class LegsReader {
  private static final int MAX_LEG_COUNT = 10_000;
  private static final int MAX_DATA_BYTES = 1 << 20;
  private static final PropertyKey ITEM = new PropertyKey("item");
  private static final PropertyKey FROM = new PropertyKey("from");
  private static final PropertyKey TO = new PropertyKey("to");
  private static final PropertyKey HOLDER = new PropertyKey("holder");
  private static final PropertyKey CURRENCY = new PropertyKey("currency");
  private static final PropertyKey AMOUNT = new PropertyKey("amount");
  private static final PropertyKey DATA = new PropertyKey("data");

  private final Step step;
  private int remainingDataBytes = MAX_DATA_BYTES;

  LegsReader(Step step) {
    this.step = step;
  }

  Legs readLegs(Object terms) {
    if (!Values.isPlainObject(terms)) {
      throw Values.createTypeError(
          "plan must return {moves, transfers, requires, commit}, but returned "
              + Values.describe(terms));
    }
    List<Move> moves = new ArrayList<>();
    List<Transfer> transfers = new ArrayList<>();
    List<Requirement> requirements = new ArrayList<>();
    Values.getProperties(terms)
        .forEach(
            (key, value) -> {
              switch (key) {
                case "moves" ->
                    forEachLeg(
                        key,
                        value,
                        leg ->
                            moves.add(
                                new Move(
                                    readId(leg, ITEM),
                                    readId(leg, FROM),
                                    readId(leg, TO),
                                    readData(leg))));
                case "transfers" -> forEachLeg(key, value, leg -> transfers.add(readTransfer(leg)));
                case "requires" ->
                    forEachLeg(
                        key,
                        value,
                        leg ->
                            requirements.add(
                                new Requirement(readId(leg, ITEM), readId(leg, HOLDER))));
                case "commit" -> {
                  if (!Values.isAbsent(value) && !Values.isFunction(value)) {
                    throw Values.createTypeError(
                        "commit must be a function, but is " + Values.describe(value));
                  }
                }
                default ->
                    throw Values.createTypeError(
                        "plan returned the unknown key \""
                            + key
                            + "\"; expected moves, transfers, requires or commit");
              }
            });
    return new Legs(moves, transfers, requirements);
  }

  private static void forEachLeg(String name, Object legs, Consumer<Object> action) {
    if (!Values.isAbsent(legs)) {
      for (Object leg : Values.requireArray(name, legs, MAX_LEG_COUNT)) {
        action.accept(leg);
      }
    }
  }

  private Transfer readTransfer(Object leg) {
    Object amount = Values.getProperty(leg, AMOUNT);
    if (!Values.isInteger(amount, Values.MAX_SAFE_INTEGER)) {
      throw createRefusal(
          "amount must be a non-negative safe integer, but is " + Values.describe(amount));
    }
    return new Transfer(
        CustodyFunctions.requireCurrency(Values.getProperty(leg, CURRENCY)),
        ((Number) amount).longValue(),
        readId(leg, FROM),
        readId(leg, TO),
        readData(leg));
  }

  private String readId(Object leg, PropertyKey key) {
    Object value = Values.getProperty(leg, key);
    String objectId = Values.asString(value);
    if (objectId == null || !ObjectIds.isValid(objectId)) {
      throw createRefusal(key + " must be an object ID, but is " + Values.describe(value));
    }
    return objectId;
  }

  private @Nullable String readData(Object leg) {
    Object data = Values.getProperty(leg, DATA);
    if (data == Values.UNDEFINED) {
      return null;
    }
    byte[] json = step.stringify("data", data, remainingDataBytes);
    remainingDataBytes -= json.length;
    return new String(json, UTF_8);
  }

  private RuntimeException createRefusal(String message) {
    return CustodyFunctions.createRefusal(step, "invalid_move", message);
  }
}
