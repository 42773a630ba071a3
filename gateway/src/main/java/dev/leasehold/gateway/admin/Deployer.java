package dev.leasehold.gateway.admin;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.control.ControlChange;
import dev.leasehold.protocol.control.ControlRequest;
import dev.leasehold.protocol.control.ControlResponse;
import dev.leasehold.protocol.control.NodeCommand;
import dev.leasehold.protocol.control.NodeResult;
import dev.leasehold.protocol.control.ReleaseSummary;
import dev.leasehold.protocol.release.Release;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Deploys a release: validates it, stores it, loads it on the workers, then activates it. */
public final class Deployer {
  /** A worker that misses this deadline loads the release when a delivery first names it. */
  private static final Duration PRELOAD_TIMEOUT = Duration.ofSeconds(5);

  /** Most handlers end within milliseconds, so only those that outlast 1 s are reported. */
  private static final List<Duration> MIGRATION_POLL_DELAYS =
      List.of(Duration.ofMillis(100), Duration.ofMillis(300), Duration.ofMillis(600));

  /**
   * The outcome of a deployment, with the paths that differ from the previous release.
   *
   * @param release the number now active; null after a dry run
   * @param waitingMigrations null after a dry run, or if a shard did not answer
   */
  public record Deployment(
      @Nullable Integer release,
      int previousRelease,
      List<String> added,
      List<String> changed,
      List<String> removed,
      @Nullable WaitingMigrations waitingMigrations) {}

  private final ClusterAccess cluster;
  private final ReleaseCompiler compiler;

  public Deployer(ClusterAccess cluster, ReleaseCompiler compiler) {
    this.cluster = cluster;
    this.compiler = compiler;
  }

  /** Returns the sources of the active release, or none before the first deployment. */
  public Map<String, String> fetchActiveSources() {
    return fetchSources(cluster.fetchSettings().activeRelease());
  }

  /** Returns once every shard delivers work under the new release. */
  public Deployment deploySources(
      SortedMap<String, String> sources, String description, boolean isDryRun) {
    return deployRelease(compiler.compileRelease(sources), description, isDryRun);
  }

  /**
   * Deploys the scripts of {@code targetNumber}, or if null of the release that was active before
   * this one.
   */
  Deployment rollBack(@Nullable Integer targetNumber) {
    int number = targetNumber == null ? findPreviousRelease() : targetNumber;
    return deployRelease(
        cluster.fetchRelease(number), "rollback to release " + number, /* isDryRun= */ false);
  }

  private Deployment deployRelease(Release release, String description, boolean isDryRun) {
    int previousNumber = cluster.fetchSettings().activeRelease();
    Map<String, String> previous = fetchSources(previousNumber);
    Map<String, String> next = release.sources();
    Integer number = null;
    if (isDryRun) {
      cluster.queryControl(new ControlRequest.CheckRelease(release), ControlResponse.Done.class);
    } else {
      number =
          ((ControlResponse.ReleaseAdded)
                  cluster.applyChange(
                      new ControlChange.AddRelease(
                          release, System.currentTimeMillis(), description)))
              .number();
      preloadRelease(number);
      cluster.applyChange(new ControlChange.ActivateRelease(number));
    }
    return new Deployment(
        number,
        previousNumber,
        selectPaths(next, path -> !previous.containsKey(path)),
        selectPaths(
            next,
            path ->
                previous.containsKey(path) && !Objects.equals(previous.get(path), next.get(path))),
        selectPaths(previous, path -> !next.containsKey(path)),
        number == null ? null : awaitMigrations(number));
  }

  private void preloadRelease(int number) {
    cluster
        .runOnNodes(null, new NodeCommand.PreloadRelease(number), PRELOAD_TIMEOUT)
        .results()
        .forEach(
            (worker, result) -> {
              if (result instanceof NodeResult.Failure failure) {
                throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "release %d was not activated, because %s cannot load it: %s"
                        .formatted(number, worker, failure.message()));
              }
            });
  }

  private @Nullable WaitingMigrations awaitMigrations(int number) {
    WaitingMigrations waiting = WaitingMigrations.fetchFromShards(cluster, number);
    for (Duration delay : MIGRATION_POLL_DELAYS) {
      if (waiting != null && waiting.count() > 0) {
        LockSupport.parkNanos(delay.toNanos());
        waiting = WaitingMigrations.fetchFromShards(cluster, number);
      }
    }
    return waiting;
  }

  private int findPreviousRelease() {
    ControlResponse.Releases history =
        cluster.queryControl(new ControlRequest.ListReleases(), ControlResponse.Releases.class);
    return history.releases().stream()
        .filter(ReleaseSummary::wasActivated)
        .mapToInt(ReleaseSummary::number)
        .filter(number -> number < history.activeRelease())
        .max()
        .orElseThrow(
            () ->
                new ApiException(ErrorCode.REFUSED, "there is no earlier release to roll back to"));
  }

  private Map<String, String> fetchSources(int number) {
    return number == 0 ? Map.of() : cluster.fetchRelease(number).sources();
  }

  private static List<String> selectPaths(Map<String, String> sources, Predicate<String> filter) {
    return sources.keySet().stream().filter(filter).sorted().toList();
  }
}
