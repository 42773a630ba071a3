package dev.leasehold.benchmark.feature;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.benchmark.access.BulkImport;
import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.client.LeaseholdClient;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The objects and connections of one measurement: one feature, size and transport. */
final class Fixture implements AutoCloseable {
  private static final int FILL_BATCH_SIZE = 1000;
  private static final long POLL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  final String id;
  final int size;

  private final TargetCluster cluster;
  private final LeaseholdClient webSocketClient;
  private final Transport transport;
  private @Nullable SubscriberGroup subscribers;

  Fixture(
      TargetCluster cluster,
      LeaseholdClient webSocketClient,
      Transport transport,
      String id,
      int size) {
    this.cluster = cluster;
    this.webSocketClient = webSocketClient;
    this.transport = transport;
    this.id = id;
    this.size = size;
  }

  String formatPeerId(int index) {
    return id + "-" + index;
  }

  JsonNode call(String objectId, String method, Map<String, ?> arguments) {
    return transport == Transport.HTTP
        ? cluster.getApi().call(objectId, method, arguments)
        : webSocketClient.call(objectId, method, arguments).result();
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

  /** Queries the main object, without pauses, until its count has reached {@code expected}. */
  void waitForCount(long expected) {
    long deadlineNanos = System.nanoTime() + POLL_TIMEOUT_NANOS;
    long count;
    do {
      count = call(id, "getCount", Map.of()).longValue();
    } while (count < expected && System.nanoTime() - deadlineNanos < 0);
    requireEqual(expected, count);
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
    BulkImport.importChunks(
        cluster,
        1,
        _ -> {
          var lines = new StringBuilder("{\"id\":\"" + holder + "\",\"state\":{}}\n");
          for (int index = 0; index < itemCount; index++) {
            lines.append(
                "{\"id\":\""
                    + holder
                    + "-"
                    + index
                    + "\",\"holder\":\""
                    + holder
                    + "\",\"state\":"
                    + itemState
                    + "}\n");
          }
          return lines.toString().getBytes(UTF_8);
        });
  }

  SubscriberGroup addSubscribers() {
    subscribers = new SubscriberGroup(cluster.getApi(), id, size);
    subscribers.subscribeAll(transport);
    return subscribers;
  }

  @Override
  public void close() {
    if (subscribers != null) {
      subscribers.close();
    }
  }
}
