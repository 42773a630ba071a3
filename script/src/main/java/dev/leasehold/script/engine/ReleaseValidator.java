package dev.leasehold.script.engine;

import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.release.ModulePaths;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.release.ReleaseError;
import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.protocol.release.RuntimeTypes;
import dev.leasehold.script.InvalidReleaseException;
import dev.leasehold.script.ScriptLimits;
import dev.leasehold.script.limits.Watchdog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.regex.Matcher;

/** Checks the sources of a deployment, and derives their manifest. */
public final class ReleaseValidator {
  private static final ScriptLimits LIMITS =
      new ScriptLimits(Duration.ofSeconds(2), ScriptLimits.DEFAULT.allocatedBytes());

  private ReleaseValidator() {}

  /**
   * Validates on a thread of its own, so that the caller's thread is never interrupted or stopped.
   */
  public static ReleaseManifest validateSources(Map<String, String> sources, long loadTimeMillis) {
    checkPaths(sources.keySet());
    CompletableFuture<ReleaseManifest> outcome = new CompletableFuture<>();
    Consumer<String> onUninterruptible =
        path ->
            outcome.completeExceptionally(
                new InvalidReleaseException(
                    List.of(
                        new ReleaseError(
                            path, 0, "", "The module's top-level code does not end"))));
    try (Watchdog watchdog = new Watchdog(LIMITS, onUninterruptible)) {
      return outcome
          .completeAsync(
              () -> evaluateSources(sources, loadTimeMillis, watchdog),
              GraalEngine::startLoaderThread)
          .join();
    } catch (CompletionException error) {
      throw error.getCause() instanceof InvalidReleaseException invalid ? invalid : error;
    }
  }

  private static ReleaseManifest evaluateSources(
      Map<String, String> sources, long loadTimeMillis, Watchdog watchdog) {
    Release candidate = new Release(0, sources, new ReleaseManifest(List.of(), loadTimeMillis));
    try (GraalRelease loaded =
        new GraalRelease(
            candidate,
            GraalRelease.Mode.VALIDATED,
            watchdog,
            /* isDeterministic= */ false,
            GraalRelease::closeRealms)) {
      return loaded.createManifest();
    }
  }

  private static void checkPaths(Set<String> paths) {
    List<ReleaseError> errors = new ArrayList<>();
    Set<String> typeNames = new HashSet<>();
    for (String path : new TreeSet<>(paths)) {
      Matcher typePath = ObjectType.PATH.matcher(path);
      if (!ModulePaths.isModule(path) && !path.endsWith(".json")) {
        errors.add(
            new ReleaseError(path, 0, "", "A release can contain only modules and JSON files"));
      } else if (typePath.matches() && !ObjectIds.isValid(typePath.group(1) + "/key")) {
        errors.add(
            new ReleaseError(
                path, 0, "", "A type's name can have only letters, digits, '_' and '-'"));
      } else if (typePath.matches() && typePath.group(1).startsWith(RuntimeTypes.PREFIX)) {
        errors.add(
            new ReleaseError(
                path, 0, "", "A type's name must not begin with " + RuntimeTypes.PREFIX));
      } else if (typePath.matches() && !typeNames.add(typePath.group(1))) {
        errors.add(
            new ReleaseError(
                path,
                0,
                "",
                "Another file in scripts/ also defines the type " + typePath.group(1)));
      }
    }
    if (paths.stream().noneMatch(ObjectType.PATH.asMatchPredicate())) {
      errors.add(
          new ReleaseError(
              ModulePaths.SCRIPT_DIRECTORY,
              0,
              "",
              "The world defines no object type; add scripts/<type>.js"));
    }
    if (!errors.isEmpty()) {
      throw new InvalidReleaseException(errors);
    }
  }
}
