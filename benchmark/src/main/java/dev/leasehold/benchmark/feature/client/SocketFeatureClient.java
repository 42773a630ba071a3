package dev.leasehold.benchmark.feature.client;

import static dev.leasehold.admin.client.AdminClient.JSON;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.admin.client.HttpClients;
import dev.leasehold.client.JsonPatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Speaks the WebSocket protocol without a client library. It does not decode spatial updates. */
final class SocketFeatureClient implements FeatureClient {
  private final HttpClient http = HttpClients.createBuilder(null).executor(Runnable::run).build();
  private final WebSocket socket;
  private final AtomicLong requestCount = new AtomicLong();
  private final Map<Long, CompletableFuture<JsonNode>> responses = new ConcurrentHashMap<>();
  private volatile ObservedValue observed = new ObservedValue();
  private volatile long watchId;
  private @Nullable ObjectNode stopRequest;

  SocketFeatureClient(URI url, String token) {
    socket =
        http.newWebSocketBuilder()
            .header("Authorization", "Bearer " + token)
            .buildAsync(URI.create("ws://" + url.getAuthority() + "/v1/ws"), new Listener())
            .join();
  }

  @Override
  public JsonNode call(Request request) {
    return sendRequest(
        createRequest("call")
            .put("object", request.object())
            .put("method", request.name())
            .putPOJO("args", request.args()));
  }

  @Override
  public void watch(String objectId, String view, String pointer, long expected) {
    ObjectNode request = createRequest("watch");
    observed = new ObservedValue();
    watchId = request.get("id").longValue();
    stopRequest = createRequest("unwatch").put("watch", watchId);
    sendRequest(request.put("object", objectId).put("view", view).put("caller", CALLER));
    observed.waitFor(pointer, expected);
  }

  @Override
  public void subscribe(String objectId) {
    observed = new ObservedValue();
    stopRequest = createRequest("unsubscribe").put("object", objectId);
    sendRequest(createRequest("subscribe").put("object", objectId));
  }

  @Override
  public void changeAndWait(Request request, String pointer, long expected) {
    if (request.isSignal()) {
      sendMessage(
          JSON.createObjectNode()
              .put("op", "signal")
              .put("object", request.object())
              .put("signal", request.name())
              .put("caller", CALLER)
              .putPOJO("args", request.args()));
    } else {
      call(request);
    }
    observed.waitFor(pointer, expected);
  }

  @Override
  public JsonNode getObservedValue() {
    return observed.getValue();
  }

  @Override
  public void stopObserving() {
    if (stopRequest != null) {
      sendRequest(stopRequest);
      stopRequest = null;
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  private ObjectNode createRequest(String operation) {
    return JSON.createObjectNode().put("id", requestCount.incrementAndGet()).put("op", operation);
  }

  private JsonNode sendRequest(ObjectNode request) {
    var future = new CompletableFuture<JsonNode>();
    responses.put(request.get("id").longValue(), future);
    sendMessage(request);
    JsonNode response = future.orTimeout(ObservedValue.TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    if (response.has("error")) {
      throw new IllegalStateException(response.get("error").toString());
    }
    return response.path("result");
  }

  private synchronized void sendMessage(ObjectNode message) {
    socket.sendText(message.toString(), true).join();
  }

  private void handleMessage(JsonNode message) {
    if (message.has("id")) {
      long id = message.get("id").longValue();
      if (id == watchId) {
        observed.setValue(message.path("result"));
      }
      CompletableFuture<JsonNode> response = responses.remove(id);
      if (response != null) {
        response.complete(message);
      }
    } else if (message.has("patch")) {
      observed.setValue(JsonPatch.applyPatch(observed.getValue(), message.get("patch")));
    } else if (message.has("value")) {
      observed.setValue(message.get("value"));
    } else {
      observed.addEvent(message.path("data"));
    }
  }

  private final class Listener implements WebSocket.Listener {
    private final StringBuilder fragments = new StringBuilder();

    @Override
    public @Nullable CompletionStage<?> onText(
        WebSocket source, CharSequence part, boolean isLast) {
      fragments.append(part.toString());
      if (isLast) {
        try {
          handleMessage(JSON.readTree(fragments.toString()));
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
        fragments.setLength(0);
      }
      source.request(1);
      return null;
    }
  }
}
