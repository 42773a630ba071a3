package dev.leasehold.gateway.admin;

import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.shard.ObjectImage;
import dev.leasehold.protocol.shard.ShardResponse.QueuedRequest;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Examines copies of stored objects. The gateway module cannot decode them, so the process supplies
 * this.
 */
public interface ObjectCopies {
  /**
   * What a deployment must know of an object. One whose log cannot be decoded has version 0 and no
   * timer.
   */
  record Summary(
      int stateVersion, List<String> timerMethods, List<QueuedRequest> deferredRequests) {}

  Summary summarizeObject(ObjectImage image);

  /**
   * Runs the migrations of {@code release} on each of {@code images}, or its reverse migrations if
   * {@code targetVersion} is below its own version. Saves nothing.
   *
   * @param getMaxTurnBytes returns the limit of the shard of an object ID
   * @return a description of the first failure
   */
  Optional<String> findMigrationFailure(
      Release release,
      int targetVersion,
      ToLongFunction<String> getMaxTurnBytes,
      Stream<ObjectImage> images);

  /**
   * Like {@link #findMigrationFailure} for forward migrations, but skips each copy on which those
   * of {@code baseline} fail. It may end early if these take long.
   */
  Optional<String> findNewMigrationFailure(
      Release release,
      Release baseline,
      int targetVersion,
      ToLongFunction<String> getMaxTurnBytes,
      Stream<ObjectImage> images);
}
