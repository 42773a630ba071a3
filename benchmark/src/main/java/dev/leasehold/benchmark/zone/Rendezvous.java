package dev.leasehold.benchmark.zone;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.benchmark.access.ClusterApi;
import dev.leasehold.transport.machine.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Synchronizes the processes of one {@link ZoneBenchmark} through objects of the cluster. */
record Rendezvous(ClusterApi api, int partIndex, int partCount) {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  /** Waits until each part has reached {@code step}, and returns the parts' data in order. */
  List<String> exchangeData(String step, String data) throws IOException {
    if (partCount == 1) {
      return List.of(data);
    }
    String objectId = "rendezvous/" + step;
    api.call(objectId, "arrive", Map.of("partIndex", partIndex, "data", data));
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      JsonNode result = api.call(objectId, "collect", Map.of("partCount", partCount));
      if (result.isArray()) {
        return result.valueStream().map(JsonNode::asText).toList();
      }
      Polling.sleepFor(Duration.ofMillis(100));
    }
    throw new IOException(
        "not all of the %d parts reached the step '%s' within %d minutes"
            .formatted(partCount, step, TIMEOUT.toMinutes()));
  }

  void waitForParts(String step) throws IOException {
    exchangeData(step, "");
  }
}
