package dev.leasehold.benchmark.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.client.HttpClients;
import dev.leasehold.protocol.CallIds;
import dev.leasehold.transport.machine.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP API for bulk use. Unlike {@link AdminClient}, it spreads requests over all workers and
 * retries them, so every request must be idempotent. Thread-safe.
 */
public final class ClusterApi {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration RETRY_DELAY = Duration.ofMillis(20);
  private static final Set<Integer> RETRYABLE_STATUSES = Set.of(429, 503, 504);
  private static final String ACTIVE_OBJECTS_PATH = "/v1/admin/objects?filter=active";
  private static final int MAX_HTTP_CLIENT_COUNT = 16;

  private final List<URI> urls;
  private final String token;

  /** Several, because each has only one selector thread. */
  private final List<HttpClient> httpClients;

  private final AtomicInteger requestCount = new AtomicInteger();

  ClusterApi(List<URI> urls, String token, @Nullable Path authorityFile) {
    this.urls = urls;
    this.token = token;
    httpClients =
        Stream.generate(
                () -> HttpClients.createBuilder(authorityFile).executor(Runnable::run).build())
            .limit(Math.min(urls.size(), MAX_HTTP_CLIENT_COUNT))
            .toList();
  }

  public List<URI> getUrls() {
    return urls;
  }

  public String getToken() {
    return token;
  }

  /** Calls a method under a new call ID and returns its result. */
  public JsonNode call(String objectId, String method, Object arguments) {
    String callId = CallIds.createUuidV7(System.currentTimeMillis(), ThreadLocalRandom.current());
    return send(
            AdminClient.formatObjectPath(objectId) + "/calls/" + method,
            createPost(arguments).header("Idempotency-Key", callId))
        .path("result");
  }

  public JsonNode inspect(String objectId) {
    return get(AdminClient.formatObjectPath(objectId));
  }

  public JsonNode getStatus() {
    return get("/v1/admin/status");
  }

  public boolean hasRelease() {
    return get("/v1/admin/releases").required("activeRelease").intValue() > 0;
  }

  public void deploy(Map<String, String> sourcesByPath) {
    send("/v1/admin/releases", createPost(Map.of("files", sourcesByPath)));
  }

  public void setTicksPaused(boolean isPaused) {
    send("/v1/admin/ticks", createPost(Map.of("paused", isPaused)));
  }

  public String createPlayerToken(String player) {
    return send("/v1/admin/tokens", createPost(Map.of("role", "player", "subject", player)))
        .required("token")
        .textValue();
  }

  /** Returns the IDs of the objects that are active on {@code worker}. */
  public Set<String> listObjects(String worker) {
    Set<String> ids = new HashSet<>();
    for (String cursor = ""; cursor != null; ) {
      JsonNode page =
          get(
              ACTIVE_OBJECTS_PATH
                  + "&limit=10000&worker="
                  + worker
                  + "&after="
                  + AdminClient.encode(cursor));
      page.required("objects").forEach(object -> ids.add(object.required("id").textValue()));
      cursor = page.path("next").textValue();
    }
    return ids;
  }

  /** Returns an active object's worker. Unlike {@link #inspect}, this does not serialize state. */
  public String findWorker(String objectId) {
    return get(ACTIVE_OBJECTS_PATH + "&limit=1&prefix=" + AdminClient.encode(objectId))
        .requiredAt("/objects/0/worker")
        .asText();
  }

  private JsonNode get(String path) {
    return send(path, HttpRequest.newBuilder());
  }

  private static HttpRequest.Builder createPost(Object body) {
    return HttpRequest.newBuilder()
        .header("Content-Type", "application/json")
        .POST(BodyPublishers.ofString(JSON.valueToTree(body).toString()));
  }

  private JsonNode send(String path, HttpRequest.Builder request) {
    request.header("Authorization", "Bearer " + token).timeout(TIMEOUT);
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (true) {
      int urlIndex = Math.floorMod(requestCount.getAndIncrement(), urls.size());
      try {
        HttpResponse<byte[]> response =
            httpClients
                .get(urlIndex % httpClients.size())
                .send(
                    request.uri(urls.get(urlIndex).resolve(path)).build(),
                    BodyHandlers.ofByteArray());
        if (response.statusCode() / 100 == 2) {
          return JSON.readTree(response.body());
        }
        if (!RETRYABLE_STATUSES.contains(response.statusCode())
            || System.nanoTime() - deadlineNanos > 0) {
          throw new IllegalStateException(path + " failed: " + new String(response.body(), UTF_8));
        }
        Thread.sleep(RETRY_DELAY);
      } catch (IOException e) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new UncheckedIOException(path + " failed", e);
        }
        Polling.sleepFor(Duration.ofMillis(1));
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new IllegalStateException(path + " was interrupted", e);
      }
    }
  }
}
