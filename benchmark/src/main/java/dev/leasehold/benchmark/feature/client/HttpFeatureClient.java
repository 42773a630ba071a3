package dev.leasehold.benchmark.feature.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.client.HttpClients;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.List;

/** Makes calls through the HTTP API, without retries. */
final class HttpFeatureClient implements FeatureClient {
  private static final String TYPE_ID_PREFIX = "leasehold-type/";

  private final AdminClient client;

  HttpFeatureClient(URI url, String token) {
    client =
        new AdminClient(
            HttpClients.createBuilder(null).executor(Runnable::run).build(), List.of(url), token);
  }

  @Override
  public JsonNode call(Request request) {
    try {
      JsonNode response =
          request.object().startsWith(TYPE_ID_PREFIX)
              ? client.post(
                  request.object().replace(TYPE_ID_PREFIX, "/v1/types/") + "/" + request.name(),
                  request.args())
              : client.call(request.object(), request.name(), request.args(), null);
      return response.required("result");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("Interrupted while calling " + request.object(), e);
    }
  }

  @Override
  public void close() {
    client.shutDownHttpClient();
  }
}
