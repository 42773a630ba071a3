package dev.leasehold.benchmark.feature;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.benchmark.feature.client.FeatureClient;
import dev.leasehold.benchmark.feature.client.Transport;
import dev.leasehold.transport.machine.Polling;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The objects of one feature at one size. The transports use them one after the other. */
final class Fixture {
  private static final int FILL_BATCH_SIZE = 1000;
  private static final long POLL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final Duration PLAYER_PAUSE = Duration.ofMillis(20);

  final TargetCluster cluster;
  final FeatureWorld world;
  final RandomGenerator random;
  final String id;
  final int size;

  private final String key;
  private @Nullable Transport transport;
  private @Nullable FeatureClient client;
  private @Nullable IntConsumer transportOperation;
  private Runnable finalAction = () -> {};
  private long untimedNanos;

  Fixture(TargetCluster cluster, FeatureWorld world, RandomGenerator random, String key, int size) {
    this.cluster = cluster;
    this.world = world;
    this.random = random;
    this.key = key;
    this.size = size;
    id = "probe/" + key;
  }

  void beginTransport(Transport newTransport, FeatureClient newClient) {
    transport = newTransport;
    client = newClient;
  }

  /** Runs the action of {@link #runAfterTransport}, and ends the client's watch or subscription. */
  void endTransport() {
    Runnable action = finalAction;
    finalAction = () -> {};
    transportOperation = null;
    try {
      action.run();
    } finally {
      getClient().stopObserving();
    }
  }

  /** Sets a check or cleanup that follows the current transport's operations. */
  void runAfterTransport(Runnable action) {
    finalAction = action;
  }

  /** Returns an operation that runs {@code setup} with the first index of each transport. */
  IntConsumer prepareEachTransport(IntFunction<IntConsumer> setup) {
    return index -> {
      if (transportOperation == null) {
        transportOperation = setup.apply(index);
      }
      transportOperation.accept(index);
    };
  }

  Transport getTransport() {
    return requireNonNull(transport);
  }

  FeatureClient getClient() {
    return requireNonNull(client);
  }

  /** Returns a clock that stops during {@link #runUntimed} and the client's overhead. */
  long getTimedNanos() {
    return System.nanoTime() - untimedNanos - getClient().getOverheadNanos();
  }

  void runUntimed(Runnable action) {
    long startNanos = getTimedNanos();
    action.run();
    untimedNanos += getTimedNanos() - startNanos;
  }

  /** Keeps the rate of changes at that of one player, because views merge faster ones. */
  void pauseLikePlayer() {
    runUntimed(() -> Polling.sleepFor(PLAYER_PAUSE));
  }

  String formatId(String type) {
    return type + "/" + key;
  }

  String formatPeerId(int index) {
    return id + "-" + index;
  }

  /** Uses HTTP with retries before the first transport has begun. */
  JsonNode call(String objectId, String method, Object arguments) {
    return client == null
        ? cluster.getApi().call(objectId, method, arguments)
        : client.call(new FeatureClient.Request(objectId, method, arguments, false));
  }

  /** Calls the fixture's main object and requires the result {@code expected}. */
  void expectResult(long expected, String method, Map<String, ?> arguments) {
    requireEqual(expected, call(id, method, arguments).asLong(-1));
  }

  static void requireEqual(long expected, long actual) {
    if (expected != actual) {
      throw new IllegalStateException("result is " + actual + ", expected " + expected);
    }
  }

  void requireEqual(JsonNode expected, JsonNode actual) {
    runUntimed(
        () -> {
          if (!expected.equals(actual)) {
            throw new IllegalStateException(
                "result is %.200s, expected %.200s".formatted(actual, expected));
          }
        });
  }

  void waitForCount(long expected) {
    waitForResult(expected, "getCount", Map.of());
  }

  void waitForResult(long expected, String query, Map<String, ?> arguments) {
    waitForValue(expected, () -> call(id, query, arguments).longValue());
  }

  /** Reads {@code source}, without pauses, until it has reached {@code expected}. */
  void waitForValue(long expected, LongSupplier source) {
    long deadlineNanos = System.nanoTime() + POLL_TIMEOUT_NANOS;
    long value;
    do {
      value = source.getAsLong();
    } while (value < expected && System.nanoTime() - deadlineNanos < 0);
    requireEqual(expected, value);
  }

  /** Adds {@code entryCount} entries to the main object through {@code method}, in batches. */
  void fillObject(String method, int entryCount, String text) {
    for (int from = 0; from < entryCount; from += FILL_BATCH_SIZE) {
      call(
          id,
          method,
          Map.of("from", from, "to", Math.min(entryCount, from + FILL_BATCH_SIZE), "text", text));
    }
  }

  /**
   * Imports a holder and its items, whose IDs are the holder's followed by "-0", "-1" and so on.
   */
  void importItems(String holder, int itemCount, String itemState) {
    world.importLines(
        itemCount + 1,
        index ->
            index == 0
                ? "{\"id\":\"" + holder + "\",\"state\":{}}"
                : "{\"id\":\""
                    + holder
                    + "-"
                    + (index - 1)
                    + "\",\"holder\":\""
                    + holder
                    + "\",\"state\":"
                    + itemState
                    + "}");
  }
}
