package dev.leasehold.gateway.http;

/** Serves one HTTP request on a virtual thread of its own, so it may block. */
@FunctionalInterface
public interface RouteHandler {
  /**
   * Returns the response to {@code request}.
   *
   * @throws Exception reported as a problem document. An {@link
   *     dev.leasehold.gateway.ApiException}, also as the cause of a failed future, keeps its code.
   *     Any other exception is logged and becomes {@code outcome_unknown}, or {@code unavailable}
   *     for a GET request.
   */
  RouteResponse handle(RouteRequest request) throws Exception;
}
