package dev.leasehold.script.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.asset.Legs;
import dev.leasehold.protocol.asset.Move;
import dev.leasehold.protocol.asset.ObjectLeg;
import dev.leasehold.protocol.asset.Requirement;
import dev.leasehold.protocol.asset.Transfer;
import dev.leasehold.script.graal.PropertyKey;
import dev.leasehold.script.graal.Values;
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
  private static final PropertyKey OBJECT = new PropertyKey("object");
  private static final PropertyKey METHOD = new PropertyKey("method");
  private static final PropertyKey FROM = new PropertyKey("from");
  private static final PropertyKey TO = new PropertyKey("to");
  private static final PropertyKey HOLDER = new PropertyKey("holder");
  private static final PropertyKey CURRENCY = new PropertyKey("currency");
  private static final PropertyKey AMOUNT = new PropertyKey("amount");
  private static final PropertyKey ARGS = new PropertyKey("args");
  private static final PropertyKey VERSION = new PropertyKey("version");
  private static final PropertyKey DATA = new PropertyKey("data");

  private final Step step;
  private final List<Move> moves = new ArrayList<>();
  private final List<Transfer> transfers = new ArrayList<>();
  private final List<Requirement> requirements = new ArrayList<>();
  private final List<ObjectLeg> objectLegs = new ArrayList<>();
  private int remainingDataBytes = MAX_DATA_BYTES;

  LegsReader(Step step) {
    this.step = step;
  }

  Legs readLegs(Object terms) {
    if (!Values.isPlainObject(terms)) {
      throw Values.createTypeError(
          "plan must return {calls, moves, transfers, creates, destroys, requires, commit}, but returned "
              + Values.describe(terms));
    }
    Values.getProperties(terms)
        .forEach(
            (key, value) -> {
              switch (key) {
                case "calls" -> forEachLeg(key, value, this::addCall);
                case "moves" -> forEachLeg(key, value, this::addMove);
                case "transfers" -> forEachLeg(key, value, leg -> transfers.add(readTransfer(leg)));
                case "creates" -> forEachLeg(key, value, this::addCreation);
                case "destroys" -> forEachLeg(key, value, this::addDestruction);
                case "requires" -> forEachLeg(key, value, this::addRequirement);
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
                            + "\"; expected calls, moves, transfers, creates, destroys, requires or commit");
              }
            });
    return new Legs(moves, transfers, requirements, objectLegs);
  }

  private static void forEachLeg(String name, Object legs, Consumer<Object> action) {
    if (!Values.isAbsent(legs)) {
      for (Object leg : Values.requireArray(name, legs, MAX_LEG_COUNT)) {
        action.accept(leg);
      }
    }
  }

  private void addCall(Object leg) {
    String objectId = readId(leg, OBJECT);
    String method =
        Values.requireName(
            "The method of the plan's call on " + objectId,
            Values.getProperty(leg, METHOD),
            ContextObject.MAX_NAME_LENGTH);
    String argumentsJson =
        readJson(leg, ARGS, "args of the plan's call of " + method + " on " + objectId);
    objectLegs.add(
        new ObjectLeg.Call(objectId, method, argumentsJson == null ? "{}" : argumentsJson));
  }

  private void addMove(Object leg) {
    moves.add(new Move(readId(leg, ITEM), readId(leg, FROM), readId(leg, TO), readJson(leg, DATA)));
  }

  private void addCreation(Object leg) {
    String item = readId(leg, ITEM);
    String holder = Values.isAbsent(Values.getProperty(leg, HOLDER)) ? null : readId(leg, HOLDER);
    String argumentsJson = readJson(leg, ARGS);
    objectLegs.add(
        new ObjectLeg.Creation(item, holder, argumentsJson == null ? "{}" : argumentsJson));
    if (holder != null) {
      moves.add(new Move(item, null, holder, readJson(leg, DATA)));
    }
  }

  private void addDestruction(Object leg) {
    String item = readId(leg, ITEM);
    String holder = readId(leg, HOLDER);
    objectLegs.add(new ObjectLeg.Destruction(item, holder));
    moves.add(new Move(item, holder, null, readJson(leg, DATA)));
  }

  private void addRequirement(Object leg) {
    String item = readId(leg, ITEM);
    String holder = readId(leg, HOLDER);
    requirements.add(new Requirement(item, holder));
    Object version = Values.getProperty(leg, VERSION);
    if (version == Values.UNDEFINED) {
      return;
    }
    if (!Values.isInteger(version, Values.MAX_SAFE_INTEGER)) {
      throw createRefusal(
          "version must be a non-negative safe integer, but is " + Values.describe(version));
    }
    objectLegs.add(new ObjectLeg.VersionCheck(item, holder, ((Number) version).longValue()));
  }

  private Transfer readTransfer(Object leg) {
    Object amount = Values.getProperty(leg, AMOUNT);
    if (!Values.isInteger(amount, Values.MAX_SAFE_INTEGER)) {
      throw createRefusal(
          "amount must be a non-negative safe integer, but is " + Values.describe(amount));
    }
    return new Transfer(
        LedgerFunctions.requireCurrency(Values.getProperty(leg, CURRENCY)),
        ((Number) amount).longValue(),
        readId(leg, FROM),
        readId(leg, TO),
        readJson(leg, DATA));
  }

  private String readId(Object leg, PropertyKey key) {
    Object value = Values.getProperty(leg, key);
    String objectId = Values.asString(value);
    if (objectId == null || !ObjectIds.isValid(objectId)) {
      throw createRefusal(key + " must be an object ID, but is " + Values.describe(value));
    }
    return objectId;
  }

  private @Nullable String readJson(Object leg, PropertyKey key) {
    return readJson(leg, key, key.toString());
  }

  private @Nullable String readJson(Object leg, PropertyKey key, String name) {
    Object data = Values.getProperty(leg, key);
    if (data == Values.UNDEFINED) {
      return null;
    }
    byte[] json = step.stringify(name, data, remainingDataBytes);
    remainingDataBytes -= json.length;
    return new String(json, UTF_8);
  }

  private RuntimeException createRefusal(String message) {
    return LedgerFunctions.createRefusal(step, "invalid_move", message);
  }
}
