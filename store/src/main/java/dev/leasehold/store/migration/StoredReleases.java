package dev.leasehold.store.migration;

import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.control.ControlStateMachine;
import java.util.List;
import java.util.Objects;

/**
 * The releases in unconverted data.
 *
 * @param activeNumber 0 if none was deployed
 * @param releases in ascending order of number
 */
public record StoredReleases(int activeNumber, List<Release> releases) {
  /** Decodes the control group's entries of a backup. */
  public static StoredReleases decodeEntries(List<ShardResponse.StorageEntry> entries) {
    return new StoredReleases(
        entries.stream().mapToInt(ControlStateMachine::readActiveRelease).max().orElse(0),
        entries.stream().map(ControlStateMachine::readRelease).filter(Objects::nonNull).toList());
  }
}
