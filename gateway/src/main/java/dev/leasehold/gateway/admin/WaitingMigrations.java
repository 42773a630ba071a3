package dev.leasehold.gateway.admin;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.protocol.release.TypeManifest;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The objects that still run an earlier release, because their migration waits for suspended
 * handlers.
 *
 * @param objects the first {@link #MAX_LISTED_COUNT} of {@code count}
 */
public record WaitingMigrations(int count, List<WaitingObject> objects) {
  private static final int MAX_LISTED_COUNT = 20;

  /** An object and the release that it runs. */
  public record WaitingObject(String id, int release) {}

  /** Returns null if a shard does not answer. */
  static @Nullable WaitingMigrations fetchFromShards(ClusterAccess cluster, int activeRelease) {
    if (activeRelease == 0) {
      return new WaitingMigrations(0, List.of());
    }
    try {
      Release active = cluster.fetchRelease(activeRelease);
      Map<Integer, ReleaseManifest> manifests = new HashMap<>();
      IntFunction<ReleaseManifest> getManifest =
          number -> manifests.computeIfAbsent(number, _ -> cluster.fetchRelease(number).manifest());
      List<WaitingObject> objects =
          new ShardListings(cluster)
                  .listObjects(ShardRequest.ObjectFilter.OPEN_WORK, "", null, "", Integer.MAX_VALUE)
                  .stream()
                  .map(ShardResponse.ObjectSummary::header)
                  .filter(
                      header ->
                          needsMigration(
                              header, active.selectRelease(header.objectId()), getManifest))
                  .map(header -> new WaitingObject(header.objectId(), header.release()))
                  .toList();
      return new WaitingMigrations(
          objects.size(), objects.stream().limit(MAX_LISTED_COUNT).toList());
    } catch (ApiException _) {
      return null;
    }
  }

  private static boolean needsMigration(
      ObjectHeader header, int activeRelease, IntFunction<ReleaseManifest> getManifest) {
    if (header.release() == 0 || header.release() >= activeRelease) {
      return false;
    }
    String typeName = ObjectIds.getType(header.objectId());
    TypeManifest oldType = getManifest.apply(header.release()).findType(typeName);
    TypeManifest activeType = getManifest.apply(activeRelease).findType(typeName);
    return oldType != null
        && activeType != null
        && oldType.stateVersion() != activeType.stateVersion();
  }
}
