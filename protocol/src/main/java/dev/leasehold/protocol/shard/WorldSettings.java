package dev.leasehold.protocol.shard;

import dev.leasehold.protocol.FormatVersions;
import dev.leasehold.protocol.codec.Added;
import java.util.List;

/**
 * The settings that every turn depends on. The control group copies them into each shard's log.
 *
 * @param version rises with every change
 * @param activeRelease 0 until the first deployment
 * @param disabledMethods entries of the form {@code type.method}
 * @param eventNumberOffset what gateways add to the shards' event numbers. A restore raises it, so
 *     that it reuses no number
 * @param activatedFormatVersion 0 until the cluster first changes its format; see {@link
 *     #getFormatVersion}
 */
public record WorldSettings(
    long version,
    int activeRelease,
    boolean ticksPaused,
    List<String> disabledMethods,
    @Added long eventNumberOffset,
    @Added int activatedFormatVersion) {
  public static final WorldSettings INITIAL = new WorldSettings(0, 0, false, List.of());

  /** Creates the settings of a world that was never restored and has the base format. */
  public WorldSettings(
      long version, int activeRelease, boolean ticksPaused, List<String> disabledMethods) {
    this(version, activeRelease, ticksPaused, disabledMethods, 0, 0);
  }

  /** Returns a number that rises with every restore; 0 if the world was never restored. */
  public long getRestoreId() {
    return eventNumberOffset;
  }

  /**
   * Moves all event numbers above any that were issued after a backup that is restored at {@code
   * nowMillis}. No object emits an event per microsecond, and the Unix time in microseconds is a
   * safe integer until the year 2255.
   */
  public WorldSettings withRestoreTime(long nowMillis) {
    return new WorldSettings(
        version,
        activeRelease,
        ticksPaused,
        disabledMethods,
        Math.max(eventNumberOffset + 1, nowMillis * 1000),
        activatedFormatVersion);
  }

  /** Returns the format version that every node supports. Nothing later may be sent or stored. */
  public int getFormatVersion() {
    return Math.max(FormatVersions.BASE_VERSION, activatedFormatVersion);
  }
}
