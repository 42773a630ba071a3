package dev.leasehold.testkit.history;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.protocol.CallIds;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Generates operations on the {@link TestWorld} from a seed. It is not thread-safe, reads no clock
 * and does no I/O.
 *
 * <p>A driver takes these steps, and records every attempt:
 *
 * <ol>
 *   <li>Run {@link #createSetupOperations} until each has succeeded.
 *   <li>Run {@link #nextOperation} concurrently under faults. Operations may be retried or
 *       abandoned.
 *   <li>End the faults and let ticks catch up.
 *   <li>Run {@link #createTeardownOperations} until each has succeeded.
 *   <li>Wait until all timers have fired and no message or handler is open.
 *   <li>Record the final state of each of {@link #listObjectIds}.
 * </ol>
 */
public final class Workload {
  /** The longest delay of a timer that an operation sets. */
  public static final int MAX_TIMER_DELAY_MILLIS = 1000;

  private static final int INITIAL_GOLD = 200;
  private static final int MAX_PRICE = 40;
  private static final int MAX_CRAFT_DELAY_MILLIS = 300;
  private static final int MAX_POINT_TRADER_COUNT = 6;
  private static final int TRANSACTION_PERCENTAGE = 8;
  private static final int RECENT_OPERATION_COUNT = 64;
  private static final int RECENT_CONSUMABLE_COUNT = 6;

  private final WorkloadOptions options;
  private final SplittableRandom random;

  /** Transactions are added between the other operations, which depend only on {@link #random}. */
  private final SplittableRandom transactionRandom;

  private final List<Operation> recentOperations = new ArrayList<>();
  private int operationCount;
  private int consumableCount;

  /** Uses of this item race with the craft that requires its version. */
  private String lastIngredientId;

  public Workload(long seed, WorkloadOptions options) {
    this.options = options;
    this.random = new SplittableRandom(seed);
    transactionRandom = new SplittableRandom(seed).split();
    lastIngredientId = getObjectId("consumable", 0);
  }

  /** Returns the operations that create the counters, traders and containers. */
  public List<Operation> createSetupOperations() {
    List<Operation> operations = new ArrayList<>();
    for (int index = 0; index < options.counterCount(); index++) {
      String peer =
          options.mix() == WorkloadOptions.Mix.ALL
              ? getCounterId((index + 1) % options.counterCount())
              : null;
      operations.add(
          createOperation(getCounterId(index), "start", createArguments().put("peer", peer)));
    }
    for (int index = 0; index < options.traderCount(); index++) {
      ObjectNode arguments = createArguments().put("gold", INITIAL_GOLD);
      ArrayNode items = arguments.putArray("items");
      for (int offset = 0; offset < options.containersPerTrader(); offset++) {
        items.add(getObjectId("container", index * options.containersPerTrader() + offset));
      }
      operations.add(createOperation(getTraderId(index), "provision", arguments));
    }
    return operations;
  }

  /**
   * Returns the next operation. Some repeat a recent operation, call ID included.
   *
   * @param wallClockMillis Unix time for UUIDv7 call IDs
   */
  public Operation nextOperation(long wallClockMillis) {
    if (options.mix() == WorkloadOptions.Mix.ALL
        && transactionRandom.nextInt(100) < TRANSACTION_PERCENTAGE) {
      return createTransaction();
    }
    if (!recentOperations.isEmpty() && random.nextInt(100) < 8) {
      return recentOperations.get(random.nextInt(recentOperations.size()));
    }
    Operation operation =
        switch (options.mix()) {
          case ALL -> random.nextInt(100) < 70 ? createCounterOperation() : createTraderOperation();
          case CREATURES -> createCounterOperation();
          case AUCTION -> {
            int customerIndex = pickOtherTraderIndex(0);
            yield random.nextBoolean()
                ? createPurchase(customerIndex, 0)
                : createPurchase(0, customerIndex);
          }
        };
    // The store retains UUIDv7 call IDs and other strings differently, so both are used.
    if (random.nextInt(4) > 0) {
      String callId = CallIds.createUuidV7(wallClockMillis, random);
      operation =
          new Operation(
              operation.token(),
              callId,
              operation.object(),
              operation.method(),
              operation.arguments());
    }
    if (recentOperations.size() == RECENT_OPERATION_COUNT) {
      recentOperations.removeFirst();
    }
    recentOperations.add(operation);
    return operation;
  }

  /** Returns a chain of {@code depth} nested calls that alternate between two counters. */
  public Operation createChain(int depth) {
    String first = pickCounterId();
    String second = pickCounterId();
    ObjectNode arguments = createArguments();
    ArrayNode targets = arguments.putArray("targets");
    for (int index = 0; index < depth; index++) {
      targets.add(index % 2 == 0 ? second : first);
    }
    return createOperation(first, "chain", arguments);
  }

  /**
   * Returns the provision of an item that no other operation names, and a craft from it. Run in
   * that order, neither can be refused.
   */
  public List<Operation> createUncontendedCraft() {
    String ingredient = getObjectId("consumable", operationCount) + "-uncontended";
    ObjectNode provision = createArguments().put("gold", 1);
    provision.putArray("items").add(ingredient);
    ObjectNode craft =
        createArguments().put("item", ingredient).put("isRefused", false).put("delayMs", 1);
    craft.putArray("items").add(ingredient + "-first").add(ingredient + "-second");
    return List.of(
        createOperation(getTraderId(0), "provision", provision),
        createOperation(getTraderId(1), "craft", craft));
  }

  /** Returns the operations that stop the ticks of every counter that {@code history} started. */
  public static List<Operation> createTeardownOperations(List<HistoryEvent> history) {
    return streamOperations(history)
        .filter(operation -> operation.method().equals("start"))
        .distinct()
        .map(
            start -> {
              String token = start.token() + "-stop";
              return new Operation(
                  token, token, start.object(), "stop", createArguments().put("token", token));
            })
        .toList();
  }

  /** Returns the ID of every object that the operations in {@code history} may have created. */
  public static List<String> listObjectIds(List<HistoryEvent> history) {
    return streamOperations(history)
        .flatMap(
            operation ->
                Stream.concat(
                    Stream.of(operation.object()), operation.getTextList("items").stream()))
        .distinct()
        .toList();
  }

  public List<String> listCounterIds() {
    return IntStream.range(0, options.counterCount()).mapToObj(this::getCounterId).toList();
  }

  public String getTraderId(int index) {
    return getObjectId("trader", index);
  }

  /** Returns a call of {@code append} or {@code read} on a chosen counter. */
  public Operation createOperation(String objectId, String method) {
    return createOperation(objectId, method, createArguments());
  }

  private Operation createOperation(String objectId, String method, ObjectNode arguments) {
    String token = options.keyPrefix() + "-" + operationCount++;
    return new Operation(token, token, objectId, method, arguments.put("token", token));
  }

  private Operation createCounterOperation() {
    String counter = pickCounterId();
    int percentile = random.nextInt(100);
    if (percentile < 28) {
      return createOperation(counter, "append");
    } else if (percentile < 53) {
      return createOperation(counter, "read");
    } else if (percentile < 60) {
      return createOperation(counter, "readThrough", pickTargets(1));
    } else if (percentile < 72) {
      return createOperation(counter, "broadcast", pickTargets(3));
    } else if (percentile < 78) {
      return createOperation(
          counter,
          "schedule",
          createArguments().put("delayMs", 1 + random.nextInt(MAX_TIMER_DELAY_MILLIS)));
    } else if (percentile < 81) {
      return createOperation(counter, "appendThenRefuse", pickTargets(2));
    } else if (percentile < 86) {
      return createOperation(counter, "fanOut", pickTargets(3));
    }
    return createChain(2 + random.nextInt(3));
  }

  private Operation createTraderOperation() {
    int traderIndex = random.nextInt(options.traderCount());
    String trader = getTraderId(traderIndex);
    if (consumableCount > 0 && random.nextInt(100) < 20) {
      return random.nextBoolean()
          ? createCraft(trader)
          : createOperation(trader, "use", createArguments().put("item", lastIngredientId));
    }
    int percentile = random.nextInt(100);
    if (percentile < 10 || consumableCount == 0) {
      ObjectNode arguments = createArguments().put("gold", 1);
      arguments.putArray("items").add(getObjectId("consumable", consumableCount++));
      return createOperation(trader, "provision", arguments);
    } else if (percentile < 22) {
      return createOperation(trader, "consume", createArguments().put("item", pickConsumableId()));
    } else if (percentile < 50) {
      return createPurchase(traderIndex, pickOtherTraderIndex(traderIndex));
    }
    return createOperation(
        trader,
        "move",
        createArguments()
            .put("item", percentile < 60 ? pickConsumableId() : pickContainerId())
            .put("to", random.nextBoolean() ? pickContainerId() : trader)
            .put("payee", getTraderId(pickOtherTraderIndex(traderIndex)))
            .put("price", 1 + random.nextInt(MAX_PRICE)));
  }

  /** Returns a payment of points among the first traders, or a read of all their points. */
  private Operation createTransaction() {
    int count = Math.min(options.traderCount(), MAX_POINT_TRADER_COUNT);
    int initiatorIndex = transactionRandom.nextInt(count);
    ObjectNode arguments = createArguments();
    if (transactionRandom.nextInt(3) == 0) {
      ArrayNode targets = arguments.putArray("targets");
      IntStream.range(1, count)
          .forEach(offset -> targets.add(getTraderId((initiatorIndex + offset) % count)));
      return createOperation(getTraderId(initiatorIndex), "sumPoints", arguments);
    }
    int fromIndex = transactionRandom.nextInt(count);
    arguments
        .put("from", getTraderId(fromIndex))
        .put("to", getTraderId((fromIndex + 1 + transactionRandom.nextInt(count - 1)) % count))
        .put("amount", 1 + transactionRandom.nextInt(2 * MAX_PRICE))
        .put("isRefused", transactionRandom.nextInt(8) == 0);
    return createOperation(getTraderId(initiatorIndex), "payPoints", arguments);
  }

  private Operation createPurchase(int buyerIndex, int sellerIndex) {
    return createOperation(
        getTraderId(buyerIndex),
        "purchase",
        createArguments()
            .put("seller", getTraderId(sellerIndex))
            .put("itemIndex", pickSkewedIndex(16))
            .put("price", 1 + random.nextInt(MAX_PRICE)));
  }

  private Operation createCraft(String trader) {
    lastIngredientId = pickConsumableId();
    ObjectNode arguments =
        createArguments()
            .put("item", lastIngredientId)
            .put("isRefused", random.nextInt(5) == 0)
            .put("delayMs", random.nextInt(MAX_CRAFT_DELAY_MILLIS));
    String product = getObjectId("consumable", consumableCount++);
    arguments.putArray("items").add(product).add(product + "-second");
    return createOperation(trader, "craft", arguments);
  }

  private ObjectNode pickTargets(int maxCount) {
    ObjectNode arguments = createArguments();
    ArrayNode targets = arguments.putArray("targets");
    IntStream.range(0, maxCount).mapToObj(_ -> pickCounterId()).distinct().forEach(targets::add);
    return arguments;
  }

  private String pickCounterId() {
    boolean lowerHalfOnly = options.mix() == WorkloadOptions.Mix.CREATURES;
    return getCounterId(pickSkewedIndex(options.counterCount() / (lowerHalfOnly ? 2 : 1)));
  }

  private String pickContainerId() {
    return getObjectId(
        "container", pickSkewedIndex(options.traderCount() * options.containersPerTrader()));
  }

  private String pickConsumableId() {
    return getObjectId(
        "consumable",
        consumableCount - 1 - random.nextInt(Math.min(consumableCount, RECENT_CONSUMABLE_COUNT)));
  }

  private int pickOtherTraderIndex(int traderIndex) {
    return (traderIndex + 1 + random.nextInt(options.traderCount() - 1)) % options.traderCount();
  }

  private int pickSkewedIndex(int count) {
    double fraction = random.nextDouble();
    return (int) (count * fraction * fraction);
  }

  private String getCounterId(int index) {
    return getObjectId(options.mix() == WorkloadOptions.Mix.ALL ? "counter" : "creature", index);
  }

  private String getObjectId(String type, int index) {
    return type + "/" + options.keyPrefix() + "-" + index;
  }

  private static ObjectNode createArguments() {
    return JsonNodeFactory.instance.objectNode();
  }

  private static Stream<Operation> streamOperations(List<HistoryEvent> history) {
    return history.stream()
        .filter(HistoryEvent.Invocation.class::isInstance)
        .map(event -> ((HistoryEvent.Invocation) event).operation());
  }
}
