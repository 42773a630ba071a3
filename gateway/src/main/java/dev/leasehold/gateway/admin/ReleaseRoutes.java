package dev.leasehold.gateway.admin;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.admin.DeploymentOptions.Checks;
import dev.leasehold.gateway.http.RouteResponse;
import dev.leasehold.gateway.http.Routes;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.control.ReleaseSummary;
import dev.leasehold.protocol.release.Canary;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** Deploys, promotes, rolls back and lists releases. */
final class ReleaseRoutes {
  private static final int MAX_DESCRIPTION_LENGTH = 200;

  private record DeployBody(
      @Nullable SortedMap<String, String> files,
      @Nullable String description,
      boolean dryRun,
      boolean force,
      boolean checkAll,
      @Nullable Integer canaryPercent) {}

  private record PromoteBody(boolean force, boolean checkAll) {}

  private record RollbackBody(@Nullable Integer to, boolean force) {}

  private record ReleaseRow(
      int number, boolean active, String status, String createdAt, String description) {}

  private record ReleaseListing(
      int activeRelease,
      List<ReleaseRow> releases,
      List<ComparisonRow> comparison,
      @Nullable WaitingMigrations waitingMigrations,
      @Nullable RolledBackHandlers rolledBackHandlers) {}

  private final ClusterAccess cluster;
  private final Deployer deployer;
  private final SuspendedHandlers handlers;

  ReleaseRoutes(ClusterAccess cluster, Deployer deployer, ObjectCaller caller) {
    this.cluster = cluster;
    this.deployer = deployer;
    this.handlers = new SuspendedHandlers(cluster, caller);
  }

  void register(Routes routes) {
    routes.addAdmin(
        "GET",
        "/v1/admin/releases",
        request -> listReleases(!"false".equals(request.getQueryParameter("handlers"))));
    routes.addAdmin(
        "POST", "/v1/admin/releases", request -> deployFiles(request.readJson(DeployBody.class)));
    routes.addAdmin(
        "POST", "/v1/admin/rollback", request -> rollBack(request.readJson(RollbackBody.class)));
    routes.addAdmin(
        "POST", "/v1/admin/promote", request -> promoteCanary(request.readJson(PromoteBody.class)));
  }

  private RouteResponse rollBack(RollbackBody body) {
    Checks checks = body.force() ? Checks.NONE : Checks.MIGRATIONS_AND_METHODS;
    return RouteResponse.json(deployer.rollBack(body.to(), new DeploymentOptions(checks)));
  }

  private RouteResponse promoteCanary(PromoteBody body) {
    return RouteResponse.json(
        deployer.promoteCanary(new DeploymentOptions(selectChecks(body.force(), body.checkAll()))));
  }

  private static Checks selectChecks(boolean isForced, boolean checksAll) {
    if (isForced && checksAll) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "--force skips the checks, so it cannot be combined with --check-all");
    }
    if (isForced) {
      return Checks.NONE;
    }
    return checksAll ? Checks.ALL : Checks.MIGRATIONS_AND_REMOVALS;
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
    return RouteResponse.json(
        deployer.deploySources(
            files,
            description,
            new DeploymentOptions(
                selectChecks(body.force(), body.checkAll()), body.canaryPercent(), body.dryRun())));
  }

  /** {@code listsHandlers} costs a request to each object with open work. */
  private RouteResponse listReleases(boolean listsHandlers) {
    ReleaseHistory history = ReleaseHistory.fetchFromCluster(cluster);
    Canary canary =
        history.getActiveNumber() == 0
            ? null
            : cluster.fetchRelease(history.getActiveNumber()).canary();
    List<ReleaseRow> rows = new ArrayList<>();
    for (ReleaseSummary release : history.listReleases()) {
      boolean isActive = release.number() == history.getActiveNumber();
      rows.add(
          new ReleaseRow(
              release.number(),
              isActive,
              describeStatus(release, history, canary),
              Instant.ofEpochMilli(release.createdAtMillis()).toString(),
              release.description()));
    }
    return RouteResponse.json(
        new ReleaseListing(
            history.getActiveNumber(),
            rows,
            canary == null
                ? List.of()
                : ComparisonRow.fetchFromWorkers(
                    cluster, canary.baseRelease(), history.getActiveNumber()),
            WaitingMigrations.fetchFromShards(cluster, history.getActiveNumber()),
            listsHandlers ? RolledBackHandlers.fetchFromObjects(handlers, history) : null));
  }

  private static String describeStatus(
      ReleaseSummary release, ReleaseHistory history, @Nullable Canary canary) {
    if (release.number() == history.getActiveNumber()) {
      return canary == null ? "active" : "canary " + canary.percent() + "%";
    }
    if (canary != null && release.number() == canary.baseRelease()) {
      return "active " + (100 - canary.percent()) + "%";
    }
    if (!release.wasActivated()) {
      return "not activated";
    }
    return history.isRolledBack(release.number()) ? "rolled back" : "superseded";
  }
}
