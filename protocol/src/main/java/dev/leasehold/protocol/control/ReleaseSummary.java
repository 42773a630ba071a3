package dev.leasehold.protocol.control;

import dev.leasehold.protocol.codec.Added;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A release without its sources.
 *
 * @param wasActivated false if its deployment is in progress, was interrupted or was overtaken
 * @param canaryPercent 0 unless it is a canary
 * @param restoredRelease null before format version 3; see {@link #getRestoredRelease}
 */
public record ReleaseSummary(
    int number,
    long createdAtMillis,
    String description,
    boolean wasActivated,
    @Added int canaryPercent,
    @Added @Nullable Integer restoredRelease) {
  private static final Pattern ROLLBACK_DESCRIPTION =
      Pattern.compile("rollback to release (\\d{1,9})");

  /**
   * Returns the target of a rollback, or 0. Before format version 3, only the description has it.
   */
  public int getRestoredRelease() {
    if (restoredRelease != null) {
      return restoredRelease;
    }
    Matcher matcher = ROLLBACK_DESCRIPTION.matcher(description);
    return matcher.matches() ? Integer.parseInt(matcher.group(1)) : 0;
  }
}
