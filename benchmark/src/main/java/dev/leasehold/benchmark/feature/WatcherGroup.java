package dev.leasehold.benchmark.feature;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.leasehold.admin.client.HttpClients;
import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.benchmark.load.Parallel;
import dev.leasehold.client.JsonPatch;
import dev.leasehold.transport.machine.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Watchers of one view, each a member on a connection of its own. They keep their messages and
 * apply them afterwards, so that the work of many clients does not slow the generator's calls.
 */
final class WatcherGroup implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Pattern VERSION = Pattern.compile("^\\{\"watch\":1,\"version\":(\\d+)");
  private static final int CONNECT_CONCURRENCY = 32;
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final Duration POLL_INTERVAL = Duration.ofNanos(100_000);

  /** One message of one watcher. */
  record Arrival(long previousVersion, long timeNanos, String text) {}

  /** Several, because one selector thread reads more slowly than the gateways send. */
  private final List<HttpClient> httpClients =
      Stream.generate(() -> HttpClients.createBuilder(null).executor(Runnable::run).build())
          .limit(4)
          .toList();

  private final List<Watcher> watchers;

  /** Lets the watchers share the memory of equal messages. */
  private final Map<String, String> texts = new ConcurrentHashMap<>();

  /** Returns once each watcher has its first value. */
  WatcherGroup(TargetCluster cluster, String objectId, String view, int watcherCount) {
    List<URI> urls = cluster.getGatewayUrls();
    watchers = Stream.generate(Watcher::new).limit(watcherCount).toList();
    Parallel.forEachIndex(
        watcherCount,
        CONNECT_CONCURRENCY,
        index -> {
          URI url = urls.get(index % urls.size());
          JsonNode request =
              JSON.createObjectNode()
                  .put("id", 1)
                  .put("op", "watch")
                  .put("object", objectId)
                  .put("view", view)
                  .put("caller", "player/" + index);
          httpClients
              .get(index % httpClients.size())
              .newWebSocketBuilder()
              .header("Authorization", "Bearer " + cluster.getApi().getToken())
              .buildAsync(URI.create("ws://" + url.getAuthority() + "/v1/ws"), watchers.get(index))
              .thenCompose(socket -> socket.sendText(request.toString(), true))
              .join();
        });
    waitForVersion(1);
  }

  void waitForVersion(long version) {
    long deadlineNanos = System.nanoTime() + TIMEOUT_NANOS;
    for (Watcher watcher : watchers) {
      while (watcher.version < version) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IllegalStateException(
              "A watcher is at version %d, not %d".formatted(watcher.version, version));
        }
        Polling.sleepFor(POLL_INTERVAL);
      }
    }
  }

  /** Lists the messages after the first values. Requires {@link #waitForVersion} of the last. */
  List<Arrival> listUpdates() {
    return watchers.stream().flatMap(watcher -> watcher.arrivals.stream().skip(1)).toList();
  }

  /** Returns the distinct values that the watchers' messages lead to. */
  Set<JsonNode> computeFinalValues() {
    return watchers.stream()
        .map(watcher -> watcher.arrivals.stream().map(Arrival::text).toList())
        .distinct()
        .map(WatcherGroup::applyMessages)
        .collect(Collectors.toSet());
  }

  private static JsonNode applyMessages(List<String> messages) {
    JsonNode value = NullNode.instance;
    for (String text : messages) {
      JsonNode message = parseJson(text);
      value =
          message.has("patch")
              ? JsonPatch.applyPatch(value, message.path("patch"))
              : message.path(message.has("result") ? "result" : "value");
    }
    return value;
  }

  private static JsonNode parseJson(String text) {
    try {
      return JSON.readTree(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    httpClients.forEach(HttpClient::shutdownNow);
  }

  private final class Watcher implements WebSocket.Listener {
    final List<Arrival> arrivals = new ArrayList<>();

    /** Its write publishes {@link #arrivals}. */
    volatile long version;

    private final StringBuilder fragments = new StringBuilder();

    @Override
    public @Nullable CompletionStage<?> onText(
        WebSocket socket, CharSequence part, boolean isLast) {
      fragments.append(part.toString());
      if (isLast) {
        String text = texts.computeIfAbsent(fragments.toString(), own -> own);
        fragments.setLength(0);
        arrivals.add(new Arrival(version, System.nanoTime(), text));
        Matcher header = VERSION.matcher(text);
        version =
            header.lookingAt()
                ? Long.parseLong(header.group(1))
                : parseJson(text).path("version").asLong();
      }
      socket.request(1);
      return null;
    }
  }
}
