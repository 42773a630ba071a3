package dev.leasehold.protocol.shard;

import dev.leasehold.protocol.FormatVersions;
import dev.leasehold.protocol.codec.Added;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
 * @param changedTickClock null until the first pause or restore; see {@link #getTickClock}
 */
public record WorldSettings(
    long version,
    int activeRelease,
    boolean ticksPaused,
    List<String> disabledMethods,
    @Added long eventNumberOffset,
    @Added int activatedFormatVersion,
    @Added long importId,
    @Added @Nullable TickClock changedTickClock) {
  public static final WorldSettings INITIAL = new WorldSettings(0, 0, false, List.of());

  /** Creates the settings of a world that was never restored and has the base format. */
  public WorldSettings(
      long version, int activeRelease, boolean ticksPaused, List<String> disabledMethods) {
    this(version, activeRelease, ticksPaused, disabledMethods, 0, 0, 0, null);
  }

  public TickClock getTickClock() {
    return changedTickClock == null ? TickClock.INITIAL : changedTickClock;
  }

  /** Returns the next version, with the given fields. The tick clock stays as it is. */
  public WorldSettings createNextVersion(int release, boolean isPaused, List<String> methods) {
    return createNextVersion(release, isPaused, methods, changedTickClock);
  }

  private WorldSettings createNextVersion(
      int release, boolean isPaused, List<String> methods, @Nullable TickClock tickClock) {
    return new WorldSettings(
        version + 1,
        release,
        isPaused,
        methods,
        eventNumberOffset,
        activatedFormatVersion,
        importId,
        tickClock);
  }

  /** Returns the next version, which pauses or resumes ticks at {@code nowMillis}. */
  public WorldSettings withTicksPaused(boolean isPaused, long nowMillis) {
    TickClock tickClock = changedTickClock;
    if (isPaused != ticksPaused) {
      tickClock =
          isPaused ? getTickClock().beginPause(nowMillis) : getTickClock().endPause(nowMillis);
    }
    return createNextVersion(activeRelease, isPaused, disabledMethods, tickClock);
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
   * safe integer until the year 2255. The ticks between the backup and the restore do not run.
   */
  public WorldSettings withRestoreTime(long nowMillis) {
    return new WorldSettings(
        version,
        activeRelease,
        ticksPaused,
        disabledMethods,
        createRestoreId(nowMillis),
        activatedFormatVersion,
        importId,
        getTickClock().restartSchedules());
  }

  /** Returns these settings, in the same version, with another {@code eventNumberOffset}. */
  public WorldSettings withEventNumberOffset(long offset) {
    return new WorldSettings(
        version,
        activeRelease,
        ticksPaused,
        disabledMethods,
        offset,
        activatedFormatVersion,
        importId,
        changedTickClock);
  }

  /** Returns the format version that every node supports. Nothing later may be sent or stored. */
  public int getFormatVersion() {
    return Math.max(FormatVersions.BASE_VERSION, activatedFormatVersion);
  }
}
