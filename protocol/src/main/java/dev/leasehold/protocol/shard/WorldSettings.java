package dev.leasehold.protocol.shard;

import java.util.List;

/**
 * The settings that every turn depends on. The control group copies them into each shard's log.
 *
 * @param version rises with every change
 * @param activeRelease 0 until the first deployment
 * @param disabledMethods entries of the form {@code type.method}
 */
public record WorldSettings(
    long version, int activeRelease, boolean ticksPaused, List<String> disabledMethods) {
  public static final WorldSettings INITIAL = new WorldSettings(0, 0, false, List.of());
}
