package dev.leasehold.client;

import com.fasterxml.jackson.databind.JsonNode;

/**
 * The response to a successful call.
 *
 * @param version the object's version that {@code result} reflects
 */
public record CallResult(JsonNode result, long version) {
  /** Binds the result to {@code type} with Jackson, ignoring unknown properties. */
  public <T> T convertTo(Class<T> type) {
    return Json.MAPPER.convertValue(result, type);
  }
}
