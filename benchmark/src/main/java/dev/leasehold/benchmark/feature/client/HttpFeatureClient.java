package dev.leasehold.benchmark.feature.client;

import static dev.leasehold.admin.client.AdminClient.JSON;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.client.AdminClient;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.util.concurrent.TimeUnit;

/**
 * Makes calls through the HTTP API, on blocking connections that the JDK keeps alive. Its
 * asynchronous client would add more time than the server takes.
 */
record HttpFeatureClient(URI url, String token) implements FeatureClient {
  private static final String TYPE_ID_PREFIX = "leasehold-type/";

  @Override
  public JsonNode call(Request request) {
    String prefix =
        request.object().startsWith(TYPE_ID_PREFIX)
            ? request.object().replace(TYPE_ID_PREFIX, "/v1/types/") + "/"
            : AdminClient.formatObjectPath(request.object()) + "/calls/";
    try {
      return postJson(prefix + request.name(), request.args()).required("result");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private JsonNode postJson(String path, Object body) throws IOException {
    var connection = (HttpURLConnection) url.resolve(path).toURL().openConnection(Proxy.NO_PROXY);
    connection.setRequestProperty("Authorization", "Bearer " + token);
    connection.setRequestProperty("Content-Type", "application/json");
    connection.setReadTimeout((int) TimeUnit.SECONDS.toMillis(ObservedValue.TIMEOUT_SECONDS));
    connection.setDoOutput(true);
    try (OutputStream output = connection.getOutputStream()) {
      output.write(JSON.writeValueAsBytes(body));
    }
    boolean isSuccess = connection.getResponseCode() == HttpURLConnection.HTTP_OK;
    try (InputStream input =
        isSuccess ? connection.getInputStream() : connection.getErrorStream()) {
      String text = new String(input.readAllBytes(), UTF_8);
      if (!isSuccess) {
        throw new IOException(path + " failed: " + text);
      }
      return JSON.readTree(text);
    }
  }

  @Override
  public void close() {}
}
