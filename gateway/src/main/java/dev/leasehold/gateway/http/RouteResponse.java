package dev.leasehold.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.OutputStream;

/** What a {@link RouteHandler} returns. */
public sealed interface RouteResponse {
  /** A response whose body is in memory. */
  record Complete(int status, String contentType, byte[] body) implements RouteResponse {
    private static final ObjectMapper MAPPER = new ObjectMapper();
  }

  /** A chunked response of any length, with status 200. */
  record Streamed(String contentType, BodyWriter writer) implements RouteResponse {}

  /** Produces a streamed body, on the handler's thread. */
  @FunctionalInterface
  interface BodyWriter {
    /**
     * Writes the body. {@code output} is buffered, blocks while the client is behind, and throws
     * once the client has disconnected. An exception before the first flush is reported as a
     * problem document. A later one closes the connection without the final chunk, so that the
     * client cannot mistake a truncated body for a complete one.
     */
    void writeTo(OutputStream output) throws Exception;
  }

  /** Returns status 200 with {@code value} serialized by Jackson. */
  static RouteResponse json(Object value) {
    try {
      return rawJson(Complete.MAPPER.writeValueAsBytes(value));
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("cannot serialize " + value.getClass().getName(), e);
    }
  }

  /** Returns status 200 with a body that is already UTF-8 JSON. */
  static RouteResponse rawJson(byte[] json) {
    return new Complete(200, "application/json", json);
  }

  /** Returns a plain text response. */
  static RouteResponse text(int status, String text) {
    return new Complete(status, "text/plain; charset=utf-8", text.getBytes(UTF_8));
  }

  /** Returns a chunked response. */
  static RouteResponse stream(String contentType, BodyWriter writer) {
    return new Streamed(contentType, writer);
  }
}
