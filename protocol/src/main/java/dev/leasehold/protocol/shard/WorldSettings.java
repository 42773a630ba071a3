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
 * @param importId the {@linkplain #getRestoreId restore ID} of the latest import of an export, or 0
 */
public record WorldSettings(
    long version,
    int activeRelease,
    boolean ticksPaused,
    List<String> disabledMethods,
    @Added long eventNumberOffset,
    @Added int activatedFormatVersion,
    @Added long importId) {
  public static final WorldSettings INITIAL = new WorldSettings(0, 0, false, List.of());

  /** Creates the settings of a world that was never restored and has the base format. */
  public WorldSettings(
      long version, int activeRelease, boolean ticksPaused, List<String> disabledMethods) {
    this(version, activeRelease, ticksPaused, disabledMethods, 0, 0, 0);
  }

  /**
   * Returns a number that starts at 0, and rises with every restore and every import of an export.
   */
  public long getRestoreId() {
    return Math.max(eventNumberOffset, importId);
  }

  /** Returns an ID above those of all earlier restores, also of other copies of this world. */
  public long createRestoreId(long nowMillis) {
    return Math.max(getRestoreId() + 1, nowMillis * 1000);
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
        createRestoreId(nowMillis),
        activatedFormatVersion,
        importId);
  }

  /** Returns the format version that every node supports. Nothing later may be sent or stored. */
  public int getFormatVersion() {
    return Math.max(FormatVersions.BASE_VERSION, activatedFormatVersion);
  }
}
