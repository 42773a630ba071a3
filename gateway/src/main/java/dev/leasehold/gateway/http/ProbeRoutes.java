package dev.leasehold.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.protocol.ErrorCode;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** The routes that every node serves: {@code /healthz}, {@code /readyz} and {@code /metrics}. */
public final class ProbeRoutes {
  private static final String PROMETHEUS_TEXT = "text/plain; version=0.0.4; charset=utf-8";

  private ProbeRoutes() {}

  /** Adds the routes. The suppliers are called from arbitrary threads. */
  public static void register(
      Routes routes,
      BooleanSupplier readiness,
      BooleanSupplier reachesEveryShard,
      BooleanSupplier reachesControlGroup,
      PrometheusMeterRegistry registry) {
    routes.addPublic("/healthz", _ -> RouteResponse.text(200, "ok\n"));
    routes.addPublic(
        "/readyz",
        request -> {
          if (!readiness.getAsBoolean()) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "this node is not ready");
          }
          if ("all".equals(request.getQueryParameter("shards"))) {
            if (!reachesEveryShard.getAsBoolean()) {
              return RouteResponse.text(206, "ready, but not for every shard\n");
            } else if (!reachesControlGroup.getAsBoolean()) {
              return RouteResponse.text(203, "ready, but without the control group\n");
            }
          }
          return RouteResponse.text(200, "ready\n");
        });
    routes.addPublic(
        "/metrics",
        _ -> new RouteResponse(200, PROMETHEUS_TEXT, scrapeMetrics(registry).getBytes(UTF_8)));
  }

  /**
   * Uses a platform thread: on a virtual one, the JDK's BufferedWriter grows by one copy per write.
   */
  private static String scrapeMetrics(PrometheusMeterRegistry registry) {
    return CompletableFuture.supplyAsync(registry::scrape).join();
  }
}
