package dev.leasehold.gateway.admin;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.http.RouteResponse;
import dev.leasehold.gateway.http.Routes;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.control.ControlChange;
import dev.leasehold.protocol.shard.WorldSettings;
import java.util.Collection;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Pauses ticks and disables methods. */
final class SettingsRoutes {
  private record TicksBody(@Nullable Boolean paused) {}

  private record MethodBody(@Nullable String method, @Nullable Boolean disabled) {}

  private final ClusterAccess cluster;

  SettingsRoutes(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  void register(Routes routes) {
    routes.addAdmin(
        "POST", "/v1/admin/ticks", request -> setTicksPaused(request.readJson(TicksBody.class)));
    routes.addAdmin(
        "POST",
        "/v1/admin/methods",
        request -> setMethodDisabled(request.readJson(MethodBody.class)));
  }

  private RouteResponse setTicksPaused(TicksBody body) {
    cluster.applyChange(
        new ControlChange.SetTicksPaused(RequestChecks.requireField(body.paused(), "paused")));
    return RouteResponse.json(body);
  }

  private RouteResponse setMethodDisabled(MethodBody body) {
    String method = RequestChecks.requireField(body.method(), "method");
    WorldSettings settings = cluster.fetchSettings();
    // A misspelled name must not let an operator believe that an exploit is stopped.
    if (!settings.disabledMethods().contains(method)
        && !isDeclared(method, settings.activeRelease())) {
      throw new ApiException(
          ErrorCode.NOT_FOUND,
          "release %d has no method or query '%s'; the form is TYPE.METHOD"
              .formatted(settings.activeRelease(), method));
    }
    cluster.applyChange(
        new ControlChange.SetMethodDisabled(
            method, RequestChecks.requireField(body.disabled(), "disabled")));
    return RouteResponse.json(body);
  }

  private boolean isDeclared(String method, int release) {
    return release > 0
        && Stream.of(release, cluster.fetchRelease(release).getBaseNumber())
            .flatMap(number -> cluster.fetchRelease(number).manifest().types().stream())
            .flatMap(
                type ->
                    Stream.of(
                            type.methods(),
                            type.queries(),
                            type.listSignals(),
                            type.getSpatialViews().keySet())
                        .flatMap(Collection::stream)
                        .map(name -> type.name() + "." + name))
            .anyMatch(method::equals);
  }
}
