package dev.leasehold.benchmark.feature;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.client.HttpClients;
import dev.leasehold.benchmark.access.ClusterApi;
import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.benchmark.feature.client.Transport;
import dev.leasehold.benchmark.load.Parallel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.WebSocket;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Subscribers to one object, each on its own connection. The object's nth event must have the data
 * {@code {"count": n}}.
 */
final class SubscriberGroup implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SubscriberGroup.class);
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int TIMEOUT_SECONDS = 30;
  private static final int CONNECT_CONCURRENCY = 32;

  /** Several, because one selector thread reads events more slowly than the gateways send them. */
  private final List<HttpClient> httpClients =
      Stream.generate(() -> HttpClients.createBuilder(null).executor(Runnable::run).build())
          .limit(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 3))
          .toList();

  private final ClusterApi api;
  private final List<URI> urls;
  private final String objectId;
  private final int subscriberCount;

  /** Gets a permit for each confirmed subscription and each event that arrives in order. */
  private final Semaphore deliveries = new Semaphore(0);

  SubscriberGroup(TargetCluster cluster, String objectId, int subscriberCount) {
    api = cluster.getApi();
    urls = cluster.getGatewayUrls();
    this.objectId = objectId;
    this.subscriberCount = subscriberCount;
  }

  void subscribeAll(Transport transport) {
    BiConsumer<HttpClient, URI> subscriber =
        transport == Transport.HTTP ? this::openEventStream : this::openWebSocket;
    Parallel.forEachIndex(
        subscriberCount,
        CONNECT_CONCURRENCY,
        index ->
            subscriber.accept(
                httpClients.get(index % httpClients.size()), urls.get(index % urls.size())));
    waitForDelivery();
  }

  /** Waits until every subscriber has received one more message. */
  void waitForDelivery() {
    try {
      if (!deliveries.tryAcquire(subscriberCount, TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        throw new IllegalStateException(
            deliveries.availablePermits()
                + " of "
                + subscriberCount
                + " subscribers received the expected message");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("Interrupted while waiting for events", e);
    }
  }

  private void openEventStream(HttpClient http, URI url) {
    HttpRequest request =
        HttpRequest.newBuilder(url.resolve(AdminClient.formatObjectPath(objectId) + "/events"))
            .header("Authorization", "Bearer " + api.getToken())
            .header("Last-Event-ID", "0")
            .build();
    Stream<String> lines = http.sendAsync(request, BodyHandlers.ofLines()).join().body();
    deliveries.release();
    Thread.startVirtualThread(
        () -> {
          try (lines) {
            lines
                .filter(line -> line.startsWith("data:"))
                .map(line -> parseJson(line.substring("data:".length())))
                .forEach(new Subscriber()::onEventData);
          } catch (UncheckedIOException e) {
            LOGGER.debug("An event stream ended", e);
          }
        });
  }

  private void openWebSocket(HttpClient http, URI url) {
    http.newWebSocketBuilder()
        .header("Authorization", "Bearer " + api.getToken())
        .buildAsync(URI.create("ws://" + url.getAuthority() + "/v1/ws"), new Subscriber())
        .join()
        .sendText("{\"id\":1,\"op\":\"subscribe\",\"object\":\"" + objectId + "\"}", true)
        .join();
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

  private final class Subscriber implements WebSocket.Listener {
    private final StringBuilder fragments = new StringBuilder();
    private long eventCount;

    void onEventData(JsonNode data) {
      if (data.path("count").longValue() == ++eventCount) {
        deliveries.release();
      }
    }

    @Override
    public @Nullable CompletionStage<?> onText(
        WebSocket socket, CharSequence text, boolean isLast) {
      fragments.append(text);
      if (isLast) {
        JsonNode message = parseJson(fragments.toString());
        fragments.setLength(0);
        if (message.has("result")) {
          deliveries.release();
        } else {
          onEventData(message.path("data"));
        }
      }
      socket.request(1);
      return null;
    }
  }
}
