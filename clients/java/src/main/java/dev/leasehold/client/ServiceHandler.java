package dev.leasehold.client;

import org.jspecify.annotations.Nullable;

/** One method of a service. It may block, and runs concurrently for different requests. */
@FunctionalInterface
public interface ServiceHandler {
  /**
   * Returns the result, which Jackson must be able to serialize. A {@link RefusedException} reaches
   * the script as {@code refused}, and any other exception as {@code script_error}.
   */
  @Nullable Object handleRequest(ServiceRequest request) throws Exception;
}
