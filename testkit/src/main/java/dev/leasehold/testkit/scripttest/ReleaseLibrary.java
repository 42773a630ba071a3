package dev.leasehold.testkit.scripttest;

import dev.leasehold.admin.client.WorldFiles;
import dev.leasehold.protocol.release.ModulePaths;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.script.LoadedRelease;
import dev.leasehold.script.ScriptEngine;
import dev.leasehold.script.ScriptLimits;
import dev.leasehold.testkit.simulation.VirtualClock;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Bundles, validates and compiles each version of a world once, for all tests of the process. */
final class ReleaseLibrary {
  /** Bounds the time and memory that a test with many awaits spends on new contexts. */
  private static final int MAX_FRESH_CONTEXT_COUNT = 32;

  private record ReleaseKey(int number, Map<String, String> sources) {}

  private final Map<WorldFiles, Map<String, String>> builtSources = new HashMap<>();
  private final Map<Path, Set<Path>> inputsByWorld = new HashMap<>();
  private final Map<ReleaseKey, Release> releases = new HashMap<>();
  private final Map<Release, Release> successors = new HashMap<>();
  private final ScriptEngine sharedEngine = createSharedEngine();

  Map<String, String> readSources(Path directory) throws IOException {
    Set<Path> knownInputs = inputsByWorld.computeIfAbsent(directory, _ -> new HashSet<>());
    WorldFiles files = WorldFiles.read(directory, knownInputs);
    Map<String, String> sources = builtSources.get(files);
    if (sources == null) {
      sources = files.buildRelease(knownInputs);
      builtSources.put(files, sources);
    }
    return sources;
  }

  Release getRelease(int number, Map<String, String> sources) {
    return releases.computeIfAbsent(
        new ReleaseKey(number, sources),
        _ ->
            new Release(
                number,
                sources,
                ScriptEngine.validateDeployment(sources, VirtualClock.START_TIME_MILLIS)));
  }

  /** Equal results are the same instance, which the shared engine compiles once. */
  Release getSuccessor(Release active, Map<String, String> sources) {
    return successors.computeIfAbsent(
        getRelease(active.number() + 1, sources).withPredecessor(active, active),
        release -> release);
  }

  /**
   * Returns the engine of one world, in which every load of a release gives a context that is as
   * new.
   */
  ScriptEngine createEngine() {
    return new WorldEngine();
  }

  private static ScriptEngine createSharedEngine() {
    return ScriptEngine.createShared(
        ScriptLimits.DEFAULT,
        objectId -> {
          System.err.println(
              "error: a turn of " + objectId + " passed its limit and cannot be stopped");
          Runtime.getRuntime().halt(1);
        });
  }

  /**
   * Only a settings file can make modules mutable. Without one, a used context equals a new one.
   */
  private final class WorldEngine implements ScriptEngine {
    private final Map<Integer, ArrayDeque<LoadedRelease>> contextsByRelease = new HashMap<>();
    private @Nullable ScriptEngine privateEngine;

    @Override
    public BooleanSupplier startCpuLimit(int factor) {
      return sharedEngine.startCpuLimit(factor);
    }

    @Override
    public LoadedRelease loadRelease(Release release) {
      if (!release.sources().containsKey(ModulePaths.SETTINGS_FILE)) {
        return sharedEngine.loadRelease(release);
      }
      if (privateEngine == null) {
        privateEngine = createSharedEngine();
      }
      ArrayDeque<LoadedRelease> contexts =
          contextsByRelease.computeIfAbsent(release.number(), _ -> new ArrayDeque<>());
      contexts.addLast(
          contexts.size() > MAX_FRESH_CONTEXT_COUNT
              ? contexts.removeFirst()
              : privateEngine.loadRelease(release.withNumber(release.number())));
      return contexts.getLast();
    }

    @Override
    public void close() {
      if (privateEngine != null) {
        privateEngine.close();
      }
    }
  }
}
