package dev.leasehold.server;

import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.release.ReleaseError;
import dev.leasehold.script.check.KeptChangeCheck;
import dev.leasehold.store.migration.StoredReleases;
import dev.leasehold.store.migration.UpgradeCheck;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;

/**
 * Stops an upgrade or restore if a stored release may rely on the undoing of a later turn. Each
 * constant names the releases that the operator accepts nevertheless.
 */
public enum StoredScriptCheck implements UpgradeCheck {
  NONE,
  /** Those that begin no handler. Only the shards know whether one is still suspended. */
  SUPERSEDED,
  ALL;

  public static final String OPTION_NAME = "--accept-kept-changes";
  public static final String VARIABLE_NAME = "LEASEHOLD_ACCEPT_KEPT_CHANGES";

  private static final int MAX_LISTED_ERROR_COUNT = 50;

  @Override
  public void checkReleases(StoredReleases stored) throws IOException {
    if (this == ALL) {
      return;
    }
    Set<Integer> runningNumbers = new HashSet<>(Set.of(stored.activeNumber()));
    for (Release release : stored.releases()) {
      if (release.number() == stored.activeNumber() && release.canary() != null) {
        runningNumbers.add(release.canary().baseRelease());
      }
    }
    // Most releases repeat the errors of their predecessor.
    Map<ReleaseError, List<Integer>> numbersByError = new LinkedHashMap<>();
    boolean isRunningAffected = false;
    for (Release release : stored.releases().reversed()) {
      boolean isRunning = runningNumbers.contains(release.number());
      if (isRunning || this == NONE) {
        for (ReleaseError error : KeptChangeCheck.listErrors(release.sources())) {
          numbersByError.computeIfAbsent(error, _ -> new ArrayList<>()).addFirst(release.number());
          isRunningAffected |= isRunning;
        }
      }
    }
    if (!numbersByError.isEmpty()) {
      throw new IOException(describeErrors(numbersByError, isRunningAffected));
    }
  }

  private static String describeErrors(
      Map<ReleaseError, List<Integer>> numbersByError, boolean isRunningAffected) {
    StringJoiner lines = new StringJoiner("\n");
    lines.add(
        "Nothing was converted, because a failure no longer undoes a turn that follows a wait, and stored scripts may rely on that:");
    numbersByError.entrySet().stream()
        .limit(MAX_LISTED_ERROR_COUNT)
        .forEach(
            entry -> lines.add("Releases " + entry.getValue() + ", " + entry.getKey().format()));
    if (numbersByError.size() > MAX_LISTED_ERROR_COUNT) {
      lines.add("and " + (numbersByError.size() - MAX_LISTED_ERROR_COUNT) + " more");
    }
    String advice =
        isRunningAffected
            ? "Deploy corrected scripts with the earlier version, or accept these with %s all (%s=all)."
            : "These releases are superseded. If 'handlers list' of the earlier version shows none of them, continue with %s superseded (%s=superseded).";
    return lines.add(advice.formatted(OPTION_NAME, VARIABLE_NAME)).toString();
  }
}
