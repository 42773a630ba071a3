package dev.leasehold.protocol.release;

import dev.leasehold.protocol.codec.Added;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, numbered bundle of all scripts of a world. The highest activated number alone
 * determines what each object runs.
 *
 * @param sources JavaScript source text by path, such as {@code scripts/orc.js}
 * @param canary null if every object runs these scripts
 * @param reversals by name, the types whose {@code stateVersion} has fallen and not risen since
 */
public record Release(
    int number,
    Map<String, String> sources,
    ReleaseManifest manifest,
    @Added @Nullable Canary canary,
    @Added Map<String, Reversal> reversals) {
  /**
   * Objects above {@code stateVersion} return to it by the reverse migrations of {@code release}.
   */
  public record Reversal(int release, int stateVersion) {}

  public Release(int number, Map<String, String> sources, ReleaseManifest manifest) {
    this(number, sources, manifest, null, Map.of());
  }

  public Release withNumber(int newNumber) {
    return new Release(newNumber, sources, manifest, canary, reversals);
  }

  /** Returns the release that {@code objectId} runs while this one is active. */
  public int selectRelease(String objectId) {
    return canary == null || canary.includesObject(objectId) ? number : canary.baseRelease();
  }

  /**
   * Returns the release of the objects outside the canary, or this one's number if it is no canary.
   */
  public int getBaseNumber() {
    return canary == null ? number : canary.baseRelease();
  }
}
