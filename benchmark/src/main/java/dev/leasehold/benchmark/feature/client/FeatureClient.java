package dev.leasehold.benchmark.feature.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.benchmark.load.Parallel;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One way to reach the cluster. Each method blocks, and throws a {@link RuntimeException} on
 * failure. A client observes at most one view or event stream at a time.
 */
public interface FeatureClient extends AutoCloseable {
  /** The caller of every watch and signal. */
  String CALLER = "player/observer";

  /** A call, or with {@code isSignal} a signal. */
  record Request(String object, String name, Object args, boolean isSignal) {}

  JsonNode call(Request request);

  /** Makes the calls concurrently, and returns their results in the order of {@code requests}. */
  default List<JsonNode> callAll(List<Request> requests) {
    JsonNode[] results = new JsonNode[requests.size()];
    Parallel.forEach(
        IntStream.range(0, results.length).boxed().toList(),
        index -> results[index] = call(requests.get(index)));
    return Arrays.asList(results);
  }

  /** Starts a watch, and waits until its value has {@code expected} at the JSON {@code pointer}. */
  default void watch(String objectId, String view, String pointer, long expected) {
    throw new UnsupportedOperationException("watch");
  }

  /** Observes the data of the latest event, as long as the nth event is {@code {"count": n}}. */
  default void subscribe(String objectId) {
    throw new UnsupportedOperationException("subscribe");
  }

  /** Sends {@code request}, and waits until the observed value has {@code expected} there. */
  default void changeAndWait(Request request, String pointer, long expected) {
    throw new UnsupportedOperationException("changeAndWait");
  }

  default JsonNode getObservedValue() {
    throw new UnsupportedOperationException("getObservedValue");
  }

  default void stopObserving() {}

  /** Returns the total time spent on controlling a client in another process. */
  default long getOverheadNanos() {
    return 0;
  }

  @Override
  void close();
}
