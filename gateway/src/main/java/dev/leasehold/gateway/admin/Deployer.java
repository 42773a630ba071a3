package dev.leasehold.gateway.admin;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.control.ControlChange;
import dev.leasehold.protocol.control.ControlRequest;
import dev.leasehold.protocol.control.ControlResponse;
import dev.leasehold.protocol.control.NodeCommand;
import dev.leasehold.protocol.control.NodeResult;
import dev.leasehold.protocol.release.Release;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Deploys a release: validates it, checks it against the stored objects, stores it, loads it on the
 * workers, then activates it.
 */
public final class Deployer {

  /** A worker that misses this deadline loads the release when a delivery first names it. */
  private static final Duration PRELOAD_TIMEOUT = Duration.ofSeconds(5);

  /** Most handlers end within milliseconds, so only those that outlast 1 s are reported. */
  private static final List<Duration> HANDLER_POLL_DELAYS =
      List.of(Duration.ofMillis(100), Duration.ofMillis(300), Duration.ofMillis(600));

  /**
   * The outcome of a deployment, with the paths that differ from the previous release.
   *
   * @param release the number now active; null after a dry run
   * @param restoredRelease the target of a rollback; otherwise null
   * @param checkedObjectCount the number of copies on which migrations ran
   * @param waitingMigrations null after a dry run, or if a shard did not answer
   * @param rolledBackHandlers null unless this is a rollback and the cluster has answered
   */
  public record Deployment(
      @Nullable Integer release,
      int previousRelease,
      @Nullable Integer restoredRelease,
      @Nullable Integer canaryPercent,
      List<String> added,
      List<String> changed,
      List<String> removed,
      long checkedObjectCount,
      @Nullable WaitingMigrations waitingMigrations,
      @Nullable RolledBackHandlers rolledBackHandlers,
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
    return deployRelease(
        RunningReleases.fetchFromCluster(cluster),
        scripts,
        description,
        /* restoredNumber= */ 0,
        options);
  }

  /**
   * Deploys the scripts of {@code targetNumber}, or if null of {@link
   * ReleaseHistory#selectRollbackTarget}.
   */
  Deployment rollBack(@Nullable Integer targetNumber, DeploymentOptions options) {
    // Read first, so that a deployment after the selection of the target prevents the activation.
    RunningReleases running = RunningReleases.fetchFromCluster(cluster);
    int number =
        targetNumber == null
            ? ReleaseHistory.fetchFromCluster(cluster).selectRollbackTarget()
            : targetNumber;
    Release target = cluster.fetchRelease(number);
    if (options.checks() != DeploymentOptions.Checks.NONE) {
      requireKnownStateVersions(running.active(), target);
      compiler.checkStoredRelease(target);
    }
    return deployRelease(
        running,
        running.keepWorldSettings(target),
        "rollback to release " + number,
        number,
        options);
  }

  /**
   * The successor of a lost release's copy is trusted to define each state version as the lost
   * releases did. For earlier scripts, that is certain only of version 1.
   */
  private void requireKnownStateVersions(Release active, Release target) {
    // The latest scripts reverse their own migrations correctly, but a copy may not.
    if ((active.copiedRelease() == 0 ? Stream.of(target) : Stream.of(active, target))
        .flatMap(release -> release.manifest().types().stream())
        .allMatch(type -> type.stateVersion() == 1)) {
      return;
    }
    for (int number = active.number(); number >= target.number(); number--) {
      if (cluster.fetchRelease(number).copiedRelease() != 0) {
        throw new ApiException(
            ErrorCode.REFUSED,
            "release %d replaces a lost release, which may have defined a stateVersion differently than the target, release %d. Deploy the latest scripts, choose a later target, or skip the checks with --force"
                .formatted(number, target.number()),
            "incompatible_release",
            null);
      }
    }
  }

  /** Deploys the scripts of the active canary to all objects. */
  Deployment promoteCanary(DeploymentOptions options) {
    RunningReleases running = RunningReleases.fetchFromCluster(cluster);
    return deployRelease(
        running,
        running.getCanaryScripts(),
        "promotion of release " + running.active().number(),
        /* restoredNumber= */ 0,
        options);
  }

  private Deployment deployRelease(
      RunningReleases running,
      Release scripts,
      String description,
      int restoredNumber,
      DeploymentOptions options) {
    Release release = running.createSuccessor(scripts, options.canaryPercent());
    ReleaseCheck check = new ReleaseCheck(cluster, copies, caller, running, release);
    long checkedObjectCount =
        options.checks() == DeploymentOptions.Checks.NONE
            ? 0
            : cluster.runWithStableMap(
                "a deployment's checks", () -> check.requireCompatibility(options.checks()));
    int previousNumber = running.active().number();
    Integer number = null;
    WaitingMigrations waiting = null;
    RolledBackHandlers rolledBack = null;
    List<String> warnings = new ArrayList<>();
    new IndexChanges(running.base().manifest(), release).describeBuilds().ifPresent(warnings::add);
    List<String> changedSettings = running.listChangedSettings(scripts);
    if (previousNumber > 0 && !changedSettings.isEmpty()) {
      warnings.add(
          "World settings that change%s: %s."
              .formatted(
                  release.canary() == null ? "" : " only with 'promote'",
                  String.join(", ", changedSettings)));
    }
    if (options.isDryRun()) {
      cluster.queryControl(new ControlRequest.CheckRelease(release), ControlResponse.Done.class);
    } else {
      number =
          ((ControlResponse.ReleaseAdded)
                  cluster.applyChange(
                      new ControlChange.AddRelease(
                          release, cluster.getTimeMillis(), description, restoredNumber)))
              .number();
      preloadRelease(number);
      cluster.applyChange(new ControlChange.ActivateRelease(number, previousNumber));
      waiting = awaitMigrations(number);
      warnings.addAll(check.completeReversals());
      rolledBack = restoredNumber == 0 ? null : awaitRolledBackHandlers();
    }
    check.describeHandlerRisk(number).ifPresent(warnings::add);
    Map<String, String> previous = running.active().sources();
    Map<String, String> next = release.sources();
    return new Deployment(
        number,
        previousNumber,
        restoredNumber == 0 ? null : restoredNumber,
        options.canaryPercent(),
        selectPaths(next, path -> !previous.containsKey(path)),
        selectPaths(
            next,
            path ->
                previous.containsKey(path) && !Objects.equals(previous.get(path), next.get(path))),
        selectPaths(previous, path -> !next.containsKey(path)),
        checkedObjectCount,
        waiting,
        rolledBack,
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
    return pollUntilEmpty(
        () -> WaitingMigrations.fetchFromShards(cluster, number), WaitingMigrations::count);
  }

  private @Nullable RolledBackHandlers awaitRolledBackHandlers() {
    try {
      ReleaseHistory history = ReleaseHistory.fetchFromCluster(cluster);
      SuspendedHandlers handlers = new SuspendedHandlers(cluster, caller);
      return pollUntilEmpty(
          () -> RolledBackHandlers.fetchFromObjects(handlers, history), RolledBackHandlers::count);
    } catch (ApiException _) {
      // The rollback has succeeded. An error would make the operator roll back once more.
      return null;
    }
  }

  private static <T> @Nullable T pollUntilEmpty(
      Supplier<@Nullable T> fetchReport, ToIntFunction<T> getCount) {
    T report = fetchReport.get();
    for (Duration delay : HANDLER_POLL_DELAYS) {
      if (report != null && getCount.applyAsInt(report) > 0) {
        LockSupport.parkNanos(delay.toNanos());
        report = fetchReport.get();
      }
    }
    return report;
  }

  private static List<String> selectPaths(Map<String, String> sources, Predicate<String> filter) {
    return sources.keySet().stream().filter(filter).sorted().toList();
  }
}
