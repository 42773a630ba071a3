package dev.leasehold.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;

/** What a {@link RouteHandler} returns. */
public record RouteResponse(int status, String contentType, byte[] body) {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** Returns status 200 with {@code value} serialized by Jackson. */
  public static RouteResponse json(Object value) {
    try {
      return rawJson(MAPPER.writeValueAsBytes(value));
    } catch (JsonProcessingException error) {
      throw new IllegalArgumentException("cannot serialize " + value.getClass().getName(), error);
    }
  }

  /** Returns status 200 with a body that is already UTF-8 JSON. */
  public static RouteResponse rawJson(byte[] json) {
    return new RouteResponse(200, "application/json", json);
  }

  /** Returns a plain text response. */
  public static RouteResponse text(int status, String text) {
    return new RouteResponse(status, "text/plain; charset=utf-8", text.getBytes(UTF_8));
  }
}
