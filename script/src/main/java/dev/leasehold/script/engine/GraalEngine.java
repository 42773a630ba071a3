package dev.leasehold.script.engine;

import dev.leasehold.protocol.release.Release;
import dev.leasehold.script.LoadedRelease;
import dev.leasehold.script.ScriptEngine;
import dev.leasehold.script.limits.Watchdog;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The engine on GraalJS. Each release has a context of its own, so closing it frees its code. */
public final class GraalEngine implements ScriptEngine {
  /**
   * {@code -Dleasehold.script.compiler=false} runs all scripts in GraalJS's interpreter. That
   * avoids any defect of our compiler, and loads a release faster. It is not the default, because a
   * step then costs about twice as much (journal/decisions/scripts/script-compiler.md). Set it to
   * find out whether the compiler causes a wrong result, or to measure its gain. Workers of one
   * cluster may differ.
   */
  private static final boolean IS_COMPILER_ENABLED =
      !"false".equals(System.getProperty("leasehold.script.compiler"));

  private final GraalRelease.Mode mode;

  /** Null in a deterministic engine. */
  private final @Nullable Watchdog watchdog;

  private final Set<GraalRelease> releases = ConcurrentHashMap.newKeySet();
  private final boolean sharesReleases;
  private final IdentityHashMap<Release, GraalRelease> sharedReleases = new IdentityHashMap<>();

  public GraalEngine(@Nullable Watchdog watchdog) {
    this(watchdog, IS_COMPILER_ENABLED);
  }

  GraalEngine(@Nullable Watchdog watchdog, boolean isCompilerEnabled) {
    this(watchdog, isCompilerEnabled, /* sharesReleases= */ watchdog == null);
  }

  private GraalEngine(
      @Nullable Watchdog watchdog, boolean isCompilerEnabled, boolean sharesReleases) {
    this.sharesReleases = sharesReleases;
    mode = isCompilerEnabled ? GraalRelease.Mode.COMPILED : GraalRelease.Mode.INTERPRETED;
    this.watchdog = watchdog;
  }

  public static GraalEngine createShared(Watchdog watchdog) {
    return new GraalEngine(watchdog, IS_COMPILER_ENABLED, /* sharesReleases= */ true);
  }

  @Override
  public BooleanSupplier startCpuLimit(int factor) {
    return watchdog == null ? () -> false : watchdog.startCpuLimit(factor);
  }

  @Override
  public LoadedRelease loadRelease(Release release) {
    GraalRelease loaded =
        sharesReleases
            ? sharedReleases.computeIfAbsent(
                release,
                _ ->
                    new GraalRelease(release, mode, watchdog, /* isDeterministic= */ true, _ -> {}))
            : loadOnOwnThread(release);
    releases.add(loaded);
    return loaded;
  }

  private GraalRelease loadOnOwnThread(Release release) {
    try {
      return CompletableFuture.supplyAsync(
              () ->
                  new GraalRelease(
                      release, mode, watchdog, /* isDeterministic= */ false, this::closeRelease),
              GraalEngine::startLoaderThread)
          .join();
    } catch (CompletionException error) {
      throw error.getCause() instanceof RuntimeException cause ? cause : error;
    }
  }

  /** Top-level code needs the same stack as a handler. */
  static void startLoaderThread(Runnable task) {
    Thread.ofPlatform().name("script-loader").stackSize(THREAD_STACK_BYTES).daemon().start(task);
  }

  private void closeRelease(GraalRelease release) {
    if (releases.remove(release)) {
      release.closeRealms();
    }
  }

  @Override
  public void close() {
    if (watchdog != null) {
      watchdog.close();
    }
    releases.forEach(this::closeRelease);
  }
}
