package dev.leasehold.benchmark;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.leasehold.admin.client.AdminException;
import dev.leasehold.benchmark.access.ClusterApi;
import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.benchmark.workload.ScriptResources;
import dev.leasehold.benchmark.workload.Workload;
import dev.leasehold.benchmark.zone.ZoneBenchmark;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Deploys and imports a workload's world. A marker object records the installed layout and state
 * version, so that a cluster can be used for further runs.
 */
public final class WorldInstaller {
  private static final String MARKER_ID = "benchmark/marker";
  private static final String DEFINITION_START = "export default defineObject({";

  private final TargetCluster cluster;
  private final Workload workload;
  private final Map<String, String> sources;
  private int stateVersion = 1;

  WorldInstaller(TargetCluster cluster, Workload workload, boolean hasZones) throws IOException {
    this.cluster = cluster;
    this.workload = workload;
    sources = workload.readScripts();
    sources.putAll(ScriptResources.readScripts(Workload.class, "benchmark", "lib/instrumented"));
    sources.replaceAll(
        (path, source) ->
            path.startsWith("scripts/lib/")
                ? source
                : source.replace("from \"leasehold\"", "from \"./lib/instrumented.js\""));
    if (hasZones) {
      sources.putAll(ZoneBenchmark.readScripts());
    }
  }

  /** Returns whether a benchmark has imported its world, and has then started the ticks. */
  public static boolean isWorldTicking(ClusterApi api) {
    return api.hasRelease()
        && api.call(MARKER_ID, "isImported", Map.of()).booleanValue()
        && !api.getStatus().required("ticksPaused").booleanValue();
  }

  /** Leaves ticks paused. Returns the duration of the import, which is zero if none was needed. */
  Duration installWorld(
      int tickingCount, String variant, Runnable importWorld, Consumer<String> progress)
      throws IOException, InterruptedException {
    JsonNode marker = readMarker();
    String description =
        "%d objects, %d ticking, around %s"
                .formatted(workload.getStoredCount(), tickingCount, workload.getHotObject())
            + variant;
    if (!marker.path("layout").asText(description).equals(description)) {
      throw new IllegalArgumentException(
          "the cluster holds a world of %s, but this run needs %s"
              .formatted(marker.get("layout").asText(), description));
    }
    stateVersion = marker.path("stateVersion").asInt(1);
    deployScripts();
    cluster.getApi().setTicksPaused(true);
    if (marker.path("isImported").booleanValue()) {
      return Duration.ZERO;
    }
    updateMarker("layout", description);
    progress.accept("Importing " + description);
    long startNanos = System.nanoTime();
    importWorld.run();
    updateMarker("isImported", true);
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  /** Deploys a release in which the workload's migrated type has the next state version. */
  void deployMigration() {
    updateMarker("stateVersion", ++stateVersion);
    deployScripts();
  }

  int getStateVersion() {
    return stateVersion;
  }

  /** Refuses a cluster that runs another world, whose scripts a deployment would replace. */
  private JsonNode readMarker() throws IOException, InterruptedException {
    if (!cluster.getApi().hasRelease()) {
      return MissingNode.getInstance();
    }
    try {
      return cluster.getAdminClient().inspect(MARKER_ID).path("state");
    } catch (AdminException e) {
      throw e.getCode().equals("not_found")
          ? new IOException("the cluster runs another world, which the benchmark would replace", e)
          : e;
    }
  }

  private void updateMarker(String field, Object value) {
    cluster.getApi().call(MARKER_ID, "update", Map.of(field, value));
  }

  private void deployScripts() {
    String migrations =
        IntStream.rangeClosed(2, stateVersion)
            .mapToObj(
                version ->
                    version + "(state) { state.migrationCount = (state.migrationCount ?? 0) + 1; }")
            .collect(Collectors.joining(","));
    String versionFields =
        " stateVersion: %d, migrations: {%s},".formatted(stateVersion, migrations);
    Map<String, String> release = new TreeMap<>(sources);
    release.computeIfPresent(
        "scripts/" + workload.getMigratedType() + ".js",
        (_, source) -> source.replace(DEFINITION_START, DEFINITION_START + versionFields));
    cluster.getApi().deploy(release);
  }
}
