package dev.leasehold.gateway.admin;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.release.Canary;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.protocol.release.TypeManifest;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The releases that objects run, and the rules for their successor.
 *
 * @param base the release of the objects outside a canary; otherwise {@code active}
 */
record RunningReleases(Release active, Release base) {
  private static final Release NONE = new Release(0, Map.of(), new ReleaseManifest(List.of()));

  static RunningReleases fetchFromCluster(ClusterAccess cluster) {
    int number = cluster.fetchSettings().activeRelease();
    if (number == 0) {
      return new RunningReleases(NONE, NONE);
    }
    Release active = cluster.fetchRelease(number);
    return new RunningReleases(active, cluster.fetchRelease(active.getBaseNumber()));
  }

  /** Lists the definitions in use, those of {@code active} first. */
  List<TypeManifest> listTypes() {
    return Stream.of(active, base)
        .flatMap(release -> release.manifest().types().stream())
        .distinct()
        .toList();
  }

  /**
   * Returns the unnumbered release that replaces these with {@code scripts}, on all objects if
   * {@code canaryPercent} is null. A canary keeps the current world settings.
   */
  Release createSuccessor(Release scripts, @Nullable Integer canaryPercent) {
    Map<String, Release.Reversal> reversals = new TreeMap<>(active.reversals());
    for (TypeManifest type : scripts.manifest().types()) {
      Release.ReplacedVersion current = findLatestVersion(type.name());
      if (current == null || type.stateVersion() >= current.stateVersion()) {
        reversals.computeIfPresent(
            type.name(),
            (_, reversal) -> reversal.stateVersion() == type.stateVersion() ? reversal : null);
      } else if (canaryPercent == null) {
        reversals.put(type.name(), new Release.Reversal(current.release(), type.stateVersion()));
      } else {
        throw new ApiException(
            ErrorCode.REFUSED,
            "a canary cannot lower the stateVersion of type %s from %d to %d; roll back first"
                .formatted(type.name(), current.stateVersion(), type.stateVersion()));
      }
    }
    return new Release(
            0,
            (canaryPercent == null ? scripts : keepWorldSettings(scripts)).sources(),
            scripts.manifest(),
            canaryPercent == null ? null : createCanary(scripts, canaryPercent),
            reversals)
        .withPredecessor(active, base);
  }

  /** Returns the version of {@code typeName} in the last release that had it, or null. */
  private Release.@Nullable ReplacedVersion findLatestVersion(String typeName) {
    for (Release release : List.of(active, base)) {
      TypeManifest type = release.manifest().findType(typeName);
      if (type != null) {
        return new Release.ReplacedVersion(typeName, type.stateVersion(), release.number());
      }
    }
    return active.replacedVersions().stream()
        .filter(version -> version.type().equals(typeName))
        .max(Comparator.comparingInt(Release.ReplacedVersion::release))
        .orElse(null);
  }

  /** Returns {@code scripts} with the current world settings instead of its own. */
  Release keepWorldSettings(Release scripts) {
    return replaceSettings(
        scripts,
        SettingsFile.readFrom(scripts.sources())
            .withWorldSettingsOf(SettingsFile.readFrom(base.sources())));
  }

  /** Returns the scripts of the active canary with the settings that were deployed with them. */
  Release getCanaryScripts() {
    Canary canary = active.canary();
    if (canary == null) {
      throw new ApiException(ErrorCode.REFUSED, "there is no canary to promote");
    }
    return canary.deferredSettings() == null
        ? active
        : replaceSettings(active, new SettingsFile(canary.deferredSettings()));
  }

  /** Lists the world settings in which {@code scripts} differ from the current ones. */
  List<String> listChangedSettings(Release scripts) {
    return SettingsFile.readFrom(scripts.sources())
        .listDifferentWorldSettings(SettingsFile.readFrom(base.sources()));
  }

  private static Release replaceSettings(Release scripts, SettingsFile settings) {
    return new Release(0, settings.applyTo(scripts.sources()), scripts.manifest());
  }

  private Canary createCanary(Release scripts, int percent) {
    if (percent < 1 || percent > 99) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "the canary's percentage (%d) must be from 1 to 99".formatted(percent));
    }
    if (active.number() == 0) {
      throw new ApiException(ErrorCode.REFUSED, "the first release cannot be a canary");
    }
    Canary current = active.canary();
    if (current != null && percent < current.percent()) {
      throw new ApiException(
          ErrorCode.REFUSED,
          "the canary's percentage (%d) is below that of the active canary (%d); roll back first"
              .formatted(percent, current.percent()));
    }
    return new Canary(
        base.number(),
        percent,
        scripts.manifest().types().stream()
            .map(TypeManifest::name)
            .filter(name -> base.manifest().findType(name) == null)
            .toList(),
        listChangedSettings(scripts).isEmpty()
            ? null
            : SettingsFile.readFrom(scripts.sources()).text());
  }
}
