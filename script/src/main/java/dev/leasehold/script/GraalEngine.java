package dev.leasehold.script;

import dev.leasehold.protocol.release.Release;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The engine on GraalJS. Each release has a context of its own, so closing it frees its code. */
final class GraalEngine implements ScriptEngine {
  /** Null in a deterministic engine. */
  private final @Nullable Watchdog watchdog;

  private final Set<GraalRelease> releases = ConcurrentHashMap.newKeySet();
  private final IdentityHashMap<Release, GraalRelease> sharedReleases = new IdentityHashMap<>();

  GraalEngine(@Nullable Watchdog watchdog) {
    this.watchdog = watchdog;
  }

  @Override
  public LoadedRelease loadRelease(Release release) {
    GraalRelease loaded =
        watchdog == null
            ? sharedReleases.computeIfAbsent(
                release, _ -> new GraalRelease(release, null, null, _ -> {}))
            : new GraalRelease(release, watchdog, null, this::closeRelease);
    releases.add(loaded);
    return loaded;
  }

  private void closeRelease(GraalRelease release) {
    if (releases.remove(release)) {
      release.realm.close();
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
