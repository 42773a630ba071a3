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

/**
 * Deploys a release: validates it, checks it against the stored objects, stores it, loads it on the
 * workers, then activates it.
 */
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
   * @param checkedObjectCount the number of copies on which migrations ran
   * @param waitingMigrations null after a dry run, or if a shard did not answer
   */
  public record Deployment(
      @Nullable Integer release,
      int previousRelease,
      @Nullable Integer canaryPercent,
      List<String> added,
      List<String> changed,
      List<String> removed,
      long checkedObjectCount,
      @Nullable WaitingMigrations waitingMigrations,
      List<String> warnings) {}

  private final ClusterAccess cluster;
  private final ReleaseCompiler compiler;
  private final ObjectCopies copies;
  private final ObjectCaller caller;

  public Deployer(
      ClusterAccess cluster, ReleaseCompiler compiler, ObjectCopies copies, ObjectCaller caller) {
    this.cluster = cluster;
    this.compiler = compiler;
    this.copies = copies;
    this.caller = caller;
  }

  /** Returns the sources of the active release, or none before the first deployment. */
  public Map<String, String> fetchActiveSources() {
    return RunningReleases.fetchFromCluster(cluster).active().sources();
  }

  /** Returns once every shard delivers work under the new release. */
  public Deployment deploySources(
      SortedMap<String, String> sources, String description, DeploymentOptions options) {
    Release scripts = compiler.compileRelease(sources);
    return deployRelease(RunningReleases.fetchFromCluster(cluster), scripts, description, options);
  }

  /**
   * Deploys the scripts of {@code targetNumber}, or if null of the latest earlier release that all
   * objects ran.
   */
  Deployment rollBack(@Nullable Integer targetNumber, DeploymentOptions options) {
    int number = targetNumber == null ? findPreviousRelease() : targetNumber;
    return deployRelease(
        RunningReleases.fetchFromCluster(cluster),
        cluster.fetchRelease(number),
        "rollback to release " + number,
        options);
  }

  /** Deploys the scripts of the active canary to all objects. */
  Deployment promoteCanary(DeploymentOptions options) {
    RunningReleases running = RunningReleases.fetchFromCluster(cluster);
    Release active = running.active();
    if (active.canary() == null) {
      throw new ApiException(ErrorCode.REFUSED, "there is no canary to promote");
    }
    return deployRelease(running, active, "promotion of release " + active.number(), options);
  }

  private Deployment deployRelease(
      RunningReleases running, Release scripts, String description, DeploymentOptions options) {
    Release release = running.createSuccessor(scripts, options.canaryPercent());
    ReleaseCheck check = new ReleaseCheck(cluster, copies, caller, running, release);
    long checkedObjectCount = check.requireCompatibility(options.checks());
    int previousNumber = running.active().number();
    Integer number = null;
    WaitingMigrations waiting = null;
    List<String> warnings = List.of();
    if (options.isDryRun()) {
      cluster.queryControl(new ControlRequest.CheckRelease(release), ControlResponse.Done.class);
    } else {
      number =
          ((ControlResponse.ReleaseAdded)
                  cluster.applyChange(
                      new ControlChange.AddRelease(
                          release, System.currentTimeMillis(), description)))
              .number();
      preloadRelease(number);
      cluster.applyChange(new ControlChange.ActivateRelease(number, previousNumber));
      waiting = awaitMigrations(number);
      warnings = check.completeReversals();
    }
    Map<String, String> previous = running.active().sources();
    Map<String, String> next = release.sources();
    return new Deployment(
        number,
        previousNumber,
        options.canaryPercent(),
        selectPaths(next, path -> !previous.containsKey(path)),
        selectPaths(
            next,
            path ->
                previous.containsKey(path) && !Objects.equals(previous.get(path), next.get(path))),
        selectPaths(previous, path -> !next.containsKey(path)),
        checkedObjectCount,
        waiting,
        warnings);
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
        .filter(release -> release.wasActivated() && release.canaryPercent() == 0)
        .mapToInt(ReleaseSummary::number)
        .filter(number -> number < history.activeRelease())
        .max()
        .orElseThrow(
            () ->
                new ApiException(ErrorCode.REFUSED, "there is no earlier release to roll back to"));
  }

  private static List<String> selectPaths(Map<String, String> sources, Predicate<String> filter) {
    return sources.keySet().stream().filter(filter).sorted().toList();
  }
}
