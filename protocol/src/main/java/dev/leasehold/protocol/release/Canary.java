package dev.leasehold.protocol.release;

import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.codec.Added;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Limits a release to a subset of the objects; the others run {@code baseRelease}. The subset of a
 * higher {@code percent} contains that of a lower one.
 *
 * @param addedTypes the types that {@code baseRelease} lacks, all of whose objects are included
 * @param deferredSettings the deployed {@code leasehold.json}, which takes effect on promotion;
 *     empty if there was none, and null if it is among the sources of the release
 */
public record Canary(
    int baseRelease,
    int percent,
    List<String> addedTypes,
    @Added @Nullable String deferredSettings) {
  public Canary(int baseRelease, int percent, List<String> addedTypes) {
    this(baseRelease, percent, addedTypes, null);
  }

  /** Part of the stored format, because an object must never return to a lower release. */
  public boolean includesObject(String objectId) {
    // The high 32 bits select the shard.
    return ((ObjectIds.computeHash(objectId) & 0xFFFFFFFFL) * 100) >>> 32 < percent
        || (!addedTypes.isEmpty() && addedTypes.contains(ObjectIds.getType(objectId)));
  }
}
