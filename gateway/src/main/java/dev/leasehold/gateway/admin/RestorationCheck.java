package dev.leasehold.gateway.admin;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.release.TypeManifest;
import dev.leasehold.protocol.shard.ObjectImage;
import dev.leasehold.protocol.shard.ShardResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Checks that archived objects could run under the active release, before any is restored. */
public final class RestorationCheck {
  /** The initiator's first record has each state twice, and a state may encode larger. */
  private static final int RECORD_BYTES_PER_STATE_BYTE = 4;

  private final ClusterAccess cluster;
  private final ObjectCopies copies;
  private final Map<Integer, Release> releases = new HashMap<>();

  private record Migration(int releaseNumber, int targetVersion) {}

  /** An instance serves one request. */
  public RestorationCheck(ClusterAccess cluster, ObjectCopies copies) {
    this.cluster = cluster;
    this.copies = copies;
  }

  /**
   * Throws an {@link ApiException} with the first problem. {@code planBytes} includes the states.
   */
  public void checkObjects(List<ObjectImage> images, long planBytes) {
    long maxTurnBytes =
        cluster.fetchShardStatuses().stream()
            .mapToLong(ShardResponse.Status::maxTurnBytes)
            .min()
            .orElseThrow();
    if (planBytes > maxTurnBytes / RECORD_BYTES_PER_STATE_BYTE) {
      throw new ApiException(
          ErrorCode.TOO_LARGE,
          "the restore has %d bytes, and the store nodes' heaps allow %d; restore fewer objects at once"
              .formatted(planBytes, maxTurnBytes / RECORD_BYTES_PER_STATE_BYTE));
    }
    Release active = getRelease(cluster.fetchSettings().activeRelease());
    Map<Migration, List<ObjectImage>> migrations = new LinkedHashMap<>();
    for (ObjectImage image : images) {
      String objectId = image.header().objectId();
      Release release = getRelease(active.selectRelease(objectId));
      TypeManifest type = release.manifest().findType(ObjectIds.getType(objectId));
      if (type == null) {
        throw createRefusal("release %d has no type for %s".formatted(release.number(), objectId));
      }
      int stateVersion = copies.summarizeObject(image).stateVersion();
      requireUnchangedVersion(image, type, stateVersion, active.number());
      if (stateVersion < type.stateVersion()) {
        migrations
            .computeIfAbsent(
                new Migration(release.number(), type.stateVersion()), _ -> new ArrayList<>())
            .add(image);
      }
    }
    migrations.forEach(
        (migration, selected) ->
            copies
                .findMigrationFailure(
                    getRelease(migration.releaseNumber),
                    migration.targetVersion,
                    _ -> maxTurnBytes,
                    selected.stream())
                .ifPresent(
                    failure -> {
                      throw createRefusal("an archived state cannot be migrated: " + failure);
                    }));
  }

  /** After a rollback, a later release may have given the version another meaning. */
  private void requireUnchangedVersion(
      ObjectImage image, TypeManifest type, int stateVersion, int activeNumber) {
    boolean isRolledBack = stateVersion > type.stateVersion();
    for (int number = image.header().release() + 1;
        number <= activeNumber && stateVersion > 1 && !isRolledBack;
        number++) {
      Release.Reversal reversal = getRelease(number).reversals().get(type.name());
      isRolledBack = reversal != null && reversal.stateVersion() < stateVersion;
    }
    if (isRolledBack) {
      throw createRefusal(
          "%s has stateVersion %d in the cut, which was rolled back since; use 'inspect --at' and 'object edit'"
              .formatted(image.header().objectId(), stateVersion));
    }
  }

  private Release getRelease(int number) {
    return releases.computeIfAbsent(number, cluster::fetchRelease);
  }

  private static ApiException createRefusal(String message) {
    return new ApiException(ErrorCode.REFUSED, message);
  }
}
