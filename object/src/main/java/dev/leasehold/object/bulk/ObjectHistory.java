package dev.leasehold.object.bulk;

import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.object.log.SkippedVersions;
import dev.leasehold.protocol.asset.MoveRecord;
import dev.leasehold.protocol.codec.Added;
import dev.leasehold.protocol.shard.ObjectFlags;
import java.util.List;

/**
 * What an export keeps of an object's past, outside its line.
 *
 * @param version the version that clients and scripts see
 * @param moves oldest first
 * @param unchangedVersionCount how many earlier versions had the same state, inventory and balances
 * @param isDormant the object did not tick, although it had not stopped its ticks
 * @param skippedVersions exceptions among the unchanged versions
 * @param isUnusedFeed see {@link ObjectFlags#UNUSED_FEED}
 */
public record ObjectHistory(
    long version,
    List<MoveRecord> moves,
    @Added long unchangedVersionCount,
    @Added boolean isDormant,
    @Added List<SkippedVersions> skippedVersions,
    @Added boolean isUnusedFeed) {
  public ObjectHistory(
      long version, List<MoveRecord> moves, long unchangedVersionCount, boolean isDormant) {
    this(version, moves, unchangedVersionCount, isDormant, List.of(), false);
  }

  public static final ObjectHistory NONE = createInitial(0);

  /** {@code flags} are the object's {@link ObjectFlags}. */
  public static ObjectHistory of(ObjectLog log, List<MoveRecord> moves, int flags) {
    return new ObjectHistory(
        log.getVersion(),
        moves,
        log.getVersion() - log.getContentVersion(),
        (flags & ObjectFlags.TICKING) == 0 && !log.getSchedule().isStopped(),
        log.listSkippedVersions(),
        (flags & ObjectFlags.UNUSED_FEED) != 0);
  }

  /** Returns the history of a new object. See {@link ObjectLog#skipVersionsThrough}. */
  public static ObjectHistory createInitial(long lastSkippedVersion) {
    return new ObjectHistory(lastSkippedVersion + 1, List.of(), 0, false);
  }

  /**
   * Returns the history after a change of the content that was made outside of a turn. Its version
   * exceeds {@code lastSkippedVersion}.
   */
  public ObjectHistory addChange(long lastSkippedVersion) {
    return new ObjectHistory(Math.max(version, lastSkippedVersion) + 1, moves, 0, isDormant);
  }
}
