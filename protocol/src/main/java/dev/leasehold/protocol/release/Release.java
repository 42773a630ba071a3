package dev.leasehold.protocol.release;

import dev.leasehold.protocol.codec.Added;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, numbered bundle of all scripts of a world. The highest activated number alone
 * determines what each object runs.
 *
 * @param sources JavaScript source text by path, such as {@code scripts/orc.js}
 * @param canary null if every object runs these scripts
 * @param reversals by name, the types whose {@code stateVersion} has fallen and not risen since
 * @param replacedVersions the other state versions that earlier releases had
 * @param copiedRelease if not 0, this release replaces a lost one, and is a copy of that number
 */
public record Release(
    int number,
    Map<String, String> sources,
    ReleaseManifest manifest,
    @Added @Nullable Canary canary,
    @Added Map<String, Reversal> reversals,
    @Added List<ReplacedVersion> replacedVersions,
    @Added int copiedRelease) {

  /** {@code release} was the last active one under which {@code type} had {@code stateVersion}. */
  public record ReplacedVersion(String type, int stateVersion, int release) {}

  /**
   * Objects above {@code stateVersion} return to it by the reverse migrations of {@code release}.
   *
   * @param maxObjectRelease if not 0, the releases after this one were lost. They may have given a
   *     higher {@code stateVersion} another meaning, so their objects do not return. Nor do unused
   *     imports, whose release is 0
   */
  public record Reversal(int release, int stateVersion, @Added int maxObjectRelease) {
    public Reversal(int release, int stateVersion) {
      this(release, stateVersion, 0);
    }

    public boolean appliesTo(int objectStateVersion, int objectRelease) {
      return objectStateVersion > stateVersion
          && (maxObjectRelease == 0 || (objectRelease != 0 && objectRelease <= maxObjectRelease));
    }
  }

  public Release(int number, Map<String, String> sources, ReleaseManifest manifest) {
    this(number, sources, manifest, null, Map.of());
  }

  public Release(
      int number,
      Map<String, String> sources,
      ReleaseManifest manifest,
      @Nullable Canary canary,
      Map<String, Reversal> reversals) {
    this(number, sources, manifest, canary, reversals, List.of(), 0);
  }

  public Release withNumber(int newNumber) {
    return new Release(
        newNumber, sources, manifest, canary, reversals, replacedVersions, copiedRelease);
  }

  /** Returns the copy of this release that replaces a later, lost one. */
  public Release createSubstitute() {
    Map<String, Reversal> limited = new TreeMap<>(reversals);
    limited.replaceAll(
        (_, reversal) ->
            reversal.maxObjectRelease == 0
                ? new Reversal(reversal.release, reversal.stateVersion, number)
                : reversal);
    return new Release(
        number, sources, manifest, canary, limited, replacedVersions, getOriginalNumber());
  }

  /** Returns the release that was deployed with these scripts, of which this one may be a copy. */
  public int getOriginalNumber() {
    return copiedRelease == 0 ? number : copiedRelease;
  }

  /**
   * Returns whether a lost release may have given {@code stateVersion} another meaning for an
   * object of {@code objectRelease}. That takes one release that lowers the version, and a second
   * one.
   *
   * @param objectRelease 0 for an unused import, which any release may have accepted
   */
  public boolean mayHaveLostDefinition(int stateVersion, int objectRelease) {
    return copiedRelease != 0
        && stateVersion > 1
        && (objectRelease == 0 ? number : objectRelease) >= copiedRelease + 2;
  }

  /** Returns this release as the successor of {@code active}, whose base is {@code base}. */
  public Release withPredecessor(Release active, Release base) {
    List<ReplacedVersion> replaced = new ArrayList<>(active.replacedVersions);
    for (Release running : List.of(base, active)) {
      for (TypeManifest type : running.manifest.types()) {
        TypeManifest current = active.manifest.findType(type.name());
        TypeManifest next = manifest.findType(type.name());
        boolean isReplaced = next == null || next.stateVersion() != type.stateVersion();
        if (isReplaced
            && (current == null || current.stateVersion() != type.stateVersion())
            && active.findLastRelease(type.name(), type.stateVersion()) != 0) {
          // A canary has replaced the base's version already, and may have followed another one.
          continue;
        }
        replaced.removeIf(
            entry -> entry.type.equals(type.name()) && entry.stateVersion == type.stateVersion());
        if (isReplaced) {
          replaced.add(new ReplacedVersion(type.name(), type.stateVersion(), active.number));
        }
      }
    }
    return new Release(
        number, sources, manifest, canary, reversals, List.copyOf(replaced), copiedRelease);
  }

  /** Returns the {@link ReplacedVersion#release} for these values, or 0. */
  public int findLastRelease(String typeName, int stateVersion) {
    return replacedVersions.stream()
        .filter(entry -> entry.type.equals(typeName) && entry.stateVersion == stateVersion)
        .mapToInt(ReplacedVersion::release)
        .findFirst()
        .orElse(0);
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
