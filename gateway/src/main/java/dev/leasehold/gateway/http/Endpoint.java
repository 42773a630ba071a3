package dev.leasehold.gateway.http;

import dev.leasehold.gateway.ApiException;
import java.util.function.Consumer;

/** Serves HTTP requests on the connection's event loop, so it must not block. */
@FunctionalInterface
public interface Endpoint {
  /**
   * Authorizes a request from its head, before any of its body is buffered.
   *
   * @throws ApiException to refuse the request
   */
  BodyHandler acceptRequest(HttpExchange exchange);

  /** Observes each request that is refused by an exception. */
  default void onRefusal(ApiException error) {}

  /**
   * What to do with an accepted request's body.
   *
   * @param action gets the complete body, and either throws or arranges for a response
   */
  record BodyHandler(int maxBytes, Consumer<byte[]> action) {}
}
