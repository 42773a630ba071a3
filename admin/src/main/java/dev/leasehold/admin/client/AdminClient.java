package dev.leasehold.admin.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.oracle.truffle.js.builtins.json.JSON;
import dev.leasehold.protocol.JsonText;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A blocking, thread-safe HTTP client for operator commands and tests. Before each request it
 * selects a worker that answers, so a dead or paused one costs at most 200 ms. It never repeats a
 * request. An error response is thrown as {@link AdminException}.
 */
public final class AdminClient {
  public static final ObjectMapper JSON = new ObjectMapper(JsonText.createFactory());

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);

  private final HttpClient http;
  private final WorkerSelector workers;
  private final String token;

  public AdminClient(HttpClient http, List<URI> urls, String token) {
    this(http, new WorkerSelector(http, urls, _ -> true), token);
  }

  public AdminClient(HttpClient http, WorkerSelector workers, String token) {
    this.http = http;
    this.workers = workers;
    this.token = token;
  }

  /** Ends the HTTP client's selector thread, for which an exiting JVM would wait 300 ms. */
  public void shutDownHttpClient() {
    http.shutdownNow();
  }

  /** Percent-encodes one path segment or query value. */
  public static String encode(String value) {
    return URLEncoder.encode(value, UTF_8).replace("+", "%20");
  }

  /** Returns {@code /v1/objects/TYPE/KEY}. */
  public static String formatObjectPath(String objectId) {
    int slash = objectId.indexOf('/');
    if (slash <= 0 || slash == objectId.length() - 1) {
      throw new IllegalArgumentException(
          "object ID '" + objectId + "' must have the form type/key");
    }
    return "/v1/objects/%s/%s"
        .formatted(encode(objectId.substring(0, slash)), encode(objectId.substring(slash + 1)));
  }

  /**
   * Returns a client that shares this one's connections and tries the worker at {@code index}
   * first.
   */
  public AdminClient withPreferredWorker(int index) {
    return new AdminClient(http, workers.withPreferredWorker(index), token);
  }

  public List<URI> getUrls() {
    return workers.getUrls();
  }

  public String getToken() {
    return token;
  }

  public JsonNode get(String path) throws IOException, InterruptedException {
    return readJson(openStream("GET", path, BodyPublishers.noBody(), REQUEST_TIMEOUT));
  }

  /** Posts {@code body}, which is any value that Jackson can serialize. */
  public JsonNode post(String path, Object body) throws IOException, InterruptedException {
    return post(path, body, REQUEST_TIMEOUT);
  }

  public JsonNode post(String path, Object body, Duration timeout)
      throws IOException, InterruptedException {
    return readJson(openStream("POST", path, toJson(body), timeout));
  }

  /** Returns the object's state, custody and lease. */
  public JsonNode inspect(String objectId) throws IOException, InterruptedException {
    return get(formatObjectPath(objectId));
  }

  /** Makes one attempt at a call and returns {@code {result, version}}. */
  public JsonNode call(String objectId, String method, Object arguments, @Nullable String callId)
      throws IOException, InterruptedException {
    return call(objectId, method, arguments, callId, null);
  }

  /**
   * Makes one attempt at a call on behalf of {@code caller}, or if that is null of the token's
   * subject.
   */
  public JsonNode call(
      String objectId,
      String method,
      Object arguments,
      @Nullable String callId,
      @Nullable String caller)
      throws IOException, InterruptedException {
    String path = formatObjectPath(objectId) + "/calls/" + encode(method);
    HttpRequest.Builder request = createRequest(path).POST(toJson(arguments));
    if (caller != null) {
      request.header("Leasehold-Caller", encode(caller));
    }
    if (callId != null) {
      // The JDK trims a header's value, and writes its non-ASCII characters as '?'.
      boolean isPlain = callId.matches("\\p{Graph}*");
      request.header(
          isPlain ? "Idempotency-Key" : "Leasehold-Call-Id", isPlain ? callId : encode(callId));
    }
    return readJson(send(request));
  }

  /** Deploys the scripts of {@code worldDirectory} and returns when the release is active. */
  public JsonNode deploy(Path worldDirectory) throws IOException, InterruptedException {
    return post("/v1/admin/releases", Map.of("files", WorldFiles.readScripts(worldDirectory)));
  }

  /** Pauses or resumes all ticks, and returns when every shard has committed the setting. */
  public JsonNode setTicksPaused(boolean isPaused) throws IOException, InterruptedException {
    return post("/v1/admin/ticks", Map.of("paused", isPaused));
  }

  /** Waits until no message, handler or exchange is open. */
  public JsonNode waitUntilIdle(Duration timeout) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      JsonNode report = get("/v1/admin/idle");
      if (report.path("idle").asBoolean()) {
        return report;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException(
            "the world is not idle after %d s: %s objects have open work, %s inputs are queued and %s messages are unconsumed%s"
                .formatted(
                    timeout.toSeconds(),
                    report.path("openWorkCount"),
                    report.path("queuedInputCount"),
                    report.path("outboxMessageCount"),
                    report.path("ticksPaused").asBoolean() ? "" : "; ticks are not paused"));
      }
      Thread.sleep(25);
    }
  }

  /**
   * Returns the body of a successful response, which the caller must close.
   *
   * @param timeout the limit until the response headers arrive
   */
  public InputStream openStream(String method, String path, BodyPublisher body, Duration timeout)
      throws IOException, InterruptedException {
    return send(createRequest(path).method(method, body).timeout(timeout));
  }

  private HttpRequest.Builder createRequest(String path) throws IOException, InterruptedException {
    return HttpRequest.newBuilder(workers.selectUrl().resolve(path))
        .header("Authorization", "Bearer " + token)
        .header("Content-Type", "application/json")
        .timeout(REQUEST_TIMEOUT);
  }

  private InputStream send(HttpRequest.Builder request) throws IOException, InterruptedException {
    HttpResponse<InputStream> response = http.send(request.build(), BodyHandlers.ofInputStream());
    if (response.statusCode() / 100 == 2) {
      return response.body();
    }
    JsonNode problem;
    try {
      problem = readJson(response.body());
    } catch (JsonProcessingException | CharacterCodingException e) {
      problem = JSON.createObjectNode().put("detail", response.uri() + " did not answer with JSON");
    }
    throw new AdminException(response.statusCode(), problem);
  }

  private static BodyPublisher toJson(Object value) throws IOException {
    return BodyPublishers.ofByteArray(JSON.writeValueAsBytes(value));
  }

  private static JsonNode readJson(InputStream body) throws IOException {
    try (body) {
      return JSON.readTree(JsonText.decodeJson(body.readAllBytes()));
    }
  }
}
