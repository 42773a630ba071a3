package dev.leasehold.object.bulk;

import dev.leasehold.protocol.release.Canary;
import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.protocol.shard.TickClock;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The types against which all lines of one import are converted.
 *
 * @param reversedVersions by type, the version above which objects would run reverse migrations
 * @param tickClock while it is paused, the import plans each object's first tick on it
 */
public record ImportRelease(
    ReleaseManifest baseManifest,
    @Nullable Canary canary,
    ReleaseManifest canaryManifest,
    Map<String, Integer> reversedVersions,
    TickClock tickClock) {
  public ImportRelease(
      ReleaseManifest baseManifest,
      @Nullable Canary canary,
      ReleaseManifest canaryManifest,
      Map<String, Integer> reversedVersions) {
    this(baseManifest, canary, canaryManifest, reversedVersions, TickClock.INITIAL);
  }

  public ImportRelease(ReleaseManifest manifest) {
    this(manifest, null, manifest, Map.of());
  }

  public ImportRelease withTickClock(TickClock newTickClock) {
    return new ImportRelease(baseManifest, canary, canaryManifest, reversedVersions, newTickClock);
  }

  /** A line without {@code stateVersion} has that of the base, which a canary can migrate. */
  ReleaseManifest selectManifest(ObjectLine line) {
    return line.stateVersion() != 0 && canary != null && canary.includesObject(line.id())
        ? canaryManifest
        : baseManifest;
  }
}
