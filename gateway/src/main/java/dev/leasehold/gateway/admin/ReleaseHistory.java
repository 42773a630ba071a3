package dev.leasehold.gateway.admin;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.control.ControlRequest;
import dev.leasehold.protocol.control.ControlResponse;
import dev.leasehold.protocol.control.ReleaseSummary;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The releases of a world, and which of them were rolled back.
 *
 * <p>The origin of a release is the release that introduced its scripts: itself, or for a rollback
 * the origin of its target. A rollback withdraws all origins after that of its target, and
 * reinstates that one.
 */
final class ReleaseHistory {
  private final ControlResponse.Releases listing;
  private final Map<Integer, Integer> originsOfRollbacks = new HashMap<>();
  private final BitSet withdrawnOrigins = new BitSet();

  ReleaseHistory(ControlResponse.Releases listing) {
    this.listing = listing;
    for (ReleaseSummary release : listing.releases()) {
      int targetNumber = release.getRestoredRelease();
      if (release.wasActivated() && targetNumber > 0 && targetNumber < release.number()) {
        int origin = getOrigin(targetNumber);
        originsOfRollbacks.put(release.number(), origin);
        withdrawnOrigins.clear(origin);
        withdrawnOrigins.set(origin + 1, release.number());
      }
    }
  }

  static ReleaseHistory fetchFromCluster(ClusterAccess cluster) {
    return new ReleaseHistory(
        cluster.queryControl(new ControlRequest.ListReleases(), ControlResponse.Releases.class));
  }

  int getActiveNumber() {
    return listing.activeRelease();
  }

  List<ReleaseSummary> listReleases() {
    return listing.releases();
  }

  boolean hasRolledBackRelease() {
    return !withdrawnOrigins.isEmpty();
  }

  boolean isRolledBack(int number) {
    return withdrawnOrigins.get(getOrigin(number));
  }

  /** Returns the latest release with earlier scripts that was neither a canary nor rolled back. */
  int selectRollbackTarget() {
    return listing.releases().stream()
        .filter(release -> release.wasActivated() && release.canaryPercent() == 0)
        .mapToInt(ReleaseSummary::number)
        .filter(number -> getOrigin(number) < getOrigin(getActiveNumber()) && !isRolledBack(number))
        .max()
        .orElseThrow(
            () ->
                new ApiException(
                    ErrorCode.REFUSED,
                    "there is no earlier release to roll back to"
                        + (hasRolledBackRelease()
                            ? "; to restore one that was rolled back, give its number"
                            : "")));
  }

  private int getOrigin(int number) {
    return originsOfRollbacks.getOrDefault(number, number);
  }
}
