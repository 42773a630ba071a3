package dev.leasehold.store.peer;

import java.util.Comparator;
import java.util.List;

/** The space on a store node's data disk. */
public record DiskStatus(long freeBytes, boolean isLow) {
  /**
   * Returns what limits a group that this node leads: its own disk, or that of the last replica
   * that a majority needs.
   *
   * @param peers the disks of the other running replicas
   */
  public DiskStatus limitToMajority(List<DiskStatus> peers, int voterCount) {
    int neededCount = Math.min(peers.size(), voterCount / 2);
    return new DiskStatus(
        peers.stream()
            .map(DiskStatus::freeBytes)
            .sorted(Comparator.reverseOrder())
            .limit(neededCount)
            .reduce(freeBytes, Math::min),
        isLow || peers.stream().filter(peer -> !peer.isLow).count() < neededCount);
  }
}
