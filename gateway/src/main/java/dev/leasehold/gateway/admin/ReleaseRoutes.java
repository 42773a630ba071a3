package dev.leasehold.gateway.admin;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.http.RouteResponse;
import dev.leasehold.gateway.http.Routes;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.control.ControlRequest;
import dev.leasehold.protocol.control.ControlResponse;
import dev.leasehold.protocol.control.ReleaseSummary;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** Deploys, rolls back and lists releases. */
final class ReleaseRoutes {
  private static final int MAX_DESCRIPTION_LENGTH = 200;

  private record DeployBody(
      @Nullable SortedMap<String, String> files, @Nullable String description, boolean dryRun) {}

  private record RollbackBody(@Nullable Integer to) {}

  private record ReleaseRow(
      int number, boolean active, String status, String createdAt, String description) {}

  private record ReleaseListing(
      int activeRelease,
      List<ReleaseRow> releases,
      @Nullable WaitingMigrations waitingMigrations) {}

  private final ClusterAccess cluster;
  private final Deployer deployer;

  ReleaseRoutes(ClusterAccess cluster, Deployer deployer) {
    this.cluster = cluster;
    this.deployer = deployer;
  }

  void register(Routes routes) {
    routes.addAdmin("GET", "/v1/admin/releases", _ -> listReleases());
    routes.addAdmin(
        "POST", "/v1/admin/releases", request -> deployFiles(request.readJson(DeployBody.class)));
    routes.addAdmin(
        "POST",
        "/v1/admin/rollback",
        request ->
            RouteResponse.json(deployer.rollBack(request.readJson(RollbackBody.class).to())));
  }

  private RouteResponse deployFiles(DeployBody body) {
    SortedMap<String, String> files = RequestChecks.requireField(body.files(), "files");
    if (files.containsValue(null)) {
      throw new ApiException(ErrorCode.INVALID_REQUEST, "every value of files must be a string");
    }
    String description = Objects.requireNonNullElse(body.description(), "");
    if (description.length() > MAX_DESCRIPTION_LENGTH) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "description has %d characters; the limit is %d"
              .formatted(description.length(), MAX_DESCRIPTION_LENGTH));
    }
    return RouteResponse.json(deployer.deploySources(files, description, body.dryRun()));
  }

  private RouteResponse listReleases() {
    ControlResponse.Releases history =
        cluster.queryControl(new ControlRequest.ListReleases(), ControlResponse.Releases.class);
    List<ReleaseRow> rows = new ArrayList<>();
    for (ReleaseSummary release : history.releases()) {
      boolean isActive = release.number() == history.activeRelease();
      String inactiveStatus = release.wasActivated() ? "superseded" : "not activated";
      rows.add(
          new ReleaseRow(
              release.number(),
              isActive,
              isActive ? "active" : inactiveStatus,
              Instant.ofEpochMilli(release.createdAtMillis()).toString(),
              release.description()));
    }
    return RouteResponse.json(
        new ReleaseListing(
            history.activeRelease(),
            rows,
            WaitingMigrations.fetchFromShards(cluster, history.activeRelease())));
  }
}
