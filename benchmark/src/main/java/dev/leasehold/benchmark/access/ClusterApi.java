package dev.leasehold.benchmark.access;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.client.HttpClients;
import dev.leasehold.admin.client.RetryPolicy;
import dev.leasehold.client.LeaseholdClient;
import dev.leasehold.protocol.CallIds;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP API for bulk use. Unlike {@link AdminClient}, it spreads requests over the workers and
 * retries them, so every request must be idempotent. Thread-safe.
 */
public final class ClusterApi {
  private static final RetryPolicy RETRY_POLICY = new RetryPolicy(40, Duration.ofMillis(250));

  /** Outlasts the longest run. */
  private static final Duration TOKEN_LIFETIME = Duration.ofDays(3);

  private static final String ACTIVE_OBJECTS_PATH = "/v1/admin/objects?filter=active";
  private static final int MAX_HTTP_CLIENT_COUNT = 16;

  private final Supplier<List<URI>> urls;
  private final String token;

  /** Several, because each has only one selector thread. */
  private final List<HttpClient> httpClients;

  private final AtomicInteger requestCount = new AtomicInteger();

  /** {@code urls} supplies the workers that may receive {@code token} now. */
  ClusterApi(Supplier<List<URI>> urls, String token, @Nullable Path authorityFile) {
    this.urls = urls;
    this.token = token;
    httpClients =
        Stream.generate(
                () -> HttpClients.createBuilder(authorityFile).executor(Runnable::run).build())
            .limit(Math.min(urls.get().size(), MAX_HTTP_CLIENT_COUNT))
            .toList();
  }

  /** Returns a client of the Java library, with this API's token and trusted certificates. */
  public LeaseholdClient connectClient(List<URI> clientUrls) {
    return LeaseholdClient.builder(clientUrls, this::getToken)
        .sslContext(httpClients.getFirst().sslContext())
        .build();
  }

  public List<URI> getUrls() {
    return urls.get();
  }

  public String getToken() {
    return token;
  }

  /** Calls a method under a new call ID and returns its result. */
  public JsonNode call(String objectId, String method, Object arguments) {
    String callId = CallIds.createUuidV7(System.currentTimeMillis(), ThreadLocalRandom.current());
    return sendRequest(
            objectId + " " + method, client -> client.call(objectId, method, arguments, callId))
        .path("result");
  }

  public JsonNode inspect(String objectId) {
    return get(AdminClient.formatObjectPath(objectId));
  }

  public JsonNode getStatus() {
    return get("/v1/admin/status");
  }

  public List<JsonNode> listWorkerStatuses() {
    return getStatus()
        .path("nodes")
        .valueStream()
        .filter(node -> node.path("role").asText().equals("worker"))
        .toList();
  }

  /** Returns the name of each shard's leader. */
  public List<String> listShardLeaders() {
    return getStatus()
        .path("shards")
        .valueStream()
        .map(shard -> shard.path("leader").asText())
        .toList();
  }

  /** Returns the progress of the addition or removal of shards. */
  public JsonNode getShardChange() {
    return get("/v1/admin/shards/change");
  }

  public void addShards(int finalShardCount) {
    post("/v1/admin/shards/add", Map.of("shardCount", finalShardCount));
  }

  public void removeShards(List<Integer> shardIds) {
    post("/v1/admin/shards/remove", Map.of("ids", shardIds));
  }

  public boolean hasRelease() {
    return get("/v1/admin/releases").required("activeRelease").intValue() > 0;
  }

  public void deploy(Map<String, String> sourcesByPath) {
    post("/v1/admin/releases", Map.of("files", sourcesByPath));
  }

  public void setTicksPaused(boolean isPaused) {
    post("/v1/admin/ticks", Map.of("paused", isPaused));
  }

  public String createPlayerToken(String player) {
    return post(
            "/v1/admin/tokens",
            Map.of(
                "role", "player", "subject", player, "lifetimeSeconds", TOKEN_LIFETIME.toSeconds()))
        .required("token")
        .textValue();
  }

  /** Returns the IDs of the objects that are active on {@code worker}. */
  public Set<String> listObjects(String worker) {
    return listObjectIds(ACTIVE_OBJECTS_PATH + "&worker=" + worker);
  }

  /** Returns the IDs of the objects that have an owner. */
  public Set<String> listActiveObjects() {
    return listObjectIds(ACTIVE_OBJECTS_PATH);
  }

  private Set<String> listObjectIds(String path) {
    Set<String> ids = new HashSet<>();
    for (String cursor = ""; cursor != null; ) {
      JsonNode page = get(path + "&limit=10000&after=" + AdminClient.encode(cursor));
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
    return sendRequest(path, client -> client.get(path));
  }

  private JsonNode post(String path, Object body) {
    return sendRequest(path, client -> client.post(path, body));
  }

  private JsonNode sendRequest(String description, Request request) {
    try {
      return RETRY_POLICY.sendWithRetries(() -> request.sendTo(selectClient()));
    } catch (IOException e) {
      throw new UncheckedIOException(description + " failed: " + e.getMessage(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(description + " was interrupted", e);
    }
  }

  private AdminClient selectClient() throws IOException {
    List<URI> candidates = urls.get();
    if (candidates.isEmpty()) {
      throw new ConnectException("no worker is running");
    }
    int index = Math.floorMod(requestCount.getAndIncrement(), candidates.size());
    return new AdminClient(
        httpClients.get(index % httpClients.size()), List.of(candidates.get(index)), token);
  }

  private interface Request {
    JsonNode sendTo(AdminClient client) throws IOException, InterruptedException;
  }
}
