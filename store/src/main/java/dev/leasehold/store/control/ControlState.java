package dev.leasehold.store.control;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.auth.TokenKey;
import dev.leasehold.protocol.codec.Added;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.control.ClusterConfiguration;
import dev.leasehold.protocol.control.ControlChange;
import dev.leasehold.protocol.control.ControlResponse;
import dev.leasehold.protocol.control.ReleaseSummary;
import dev.leasehold.protocol.release.Canary;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.shard.WorldSettings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The control group's small state and the rules for changing it. Deterministic. */
final class ControlState {
  private static final int FORMAT_VERSION = 1;
  private static final Codec<Image> CODEC = Codec.of(Image.class);
  private static final ControlResponse DONE = new ControlResponse.Done();
  private static final int MAX_TOKEN_KEY_COUNT = 64;

  /** A client repeats a change for 20 s at most, and operators make far fewer in that time. */
  private static final int RETAINED_RESULT_COUNT = 4096;

  private record Image(
      ClusterConfiguration configuration,
      List<ReleaseSummary> releases,
      Map<String, Integer> stateVersions,
      Map<Long, ControlResponse> results,
      @Added List<String> exportDigests) {}

  private ClusterConfiguration configuration = ClusterConfiguration.INITIAL;

  /** Release {@code n} has index {@code n - 1}. */
  private final List<ReleaseSummary> releases = new ArrayList<>();

  /** The state version last activated per type. Removing the type does not reset it. */
  private final Map<String, Integer> stateVersions = new TreeMap<>();

  /** The results of recent changes by change ID, oldest first. */
  private final LinkedHashMap<Long, ControlResponse> results = new LinkedHashMap<>();

  /** One for each export that was imported. */
  private final List<String> exportDigests = new ArrayList<>();

  static ControlState decode(byte[] bytes) {
    if (bytes[0] != FORMAT_VERSION) {
      throw new IllegalStateException(
          "The control group's state has format version %d, but this program reads only version %d"
              .formatted(bytes[0], FORMAT_VERSION));
    }
    Image image = CODEC.decode(Arrays.copyOfRange(bytes, 1, bytes.length));
    ControlState state = new ControlState();
    state.configuration = image.configuration();
    state.releases.addAll(image.releases());
    state.stateVersions.putAll(image.stateVersions());
    state.results.putAll(image.results());
    state.exportDigests.addAll(image.exportDigests());
    return state;
  }

  byte[] encode() {
    ByteWriter output = new ByteWriter();
    output.writeByte(FORMAT_VERSION);
    CODEC.write(output, new Image(configuration, releases, stateVersions, results, exportDigests));
    return output.toByteArray();
  }

  ClusterConfiguration getConfiguration() {
    return configuration;
  }

  ControlResponse.Releases listReleases() {
    return new ControlResponse.Releases(
        configuration.settings().activeRelease(), List.copyOf(releases));
  }

  int getReleaseCount() {
    return releases.size();
  }

  @Nullable ControlResponse findResult(long changeId) {
    return results.get(changeId);
  }

  void saveResult(long changeId, ControlResponse result) {
    results.put(changeId, result);
    if (results.size() > RETAINED_RESULT_COUNT) {
      results.pollFirstEntry();
    }
  }

  ControlResponse addRelease(ControlChange.AddRelease change) {
    ControlResponse verdict = checkStateVersions(change.release());
    if (verdict instanceof ControlResponse.Failure) {
      return verdict;
    }
    int number = releases.size() + 1;
    Canary canary = change.release().canary();
    releases.add(
        new ReleaseSummary(
            number,
            change.timeMillis(),
            change.description(),
            false,
            canary == null ? 0 : canary.percent(),
            change.restoredRelease()));
    return new ControlResponse.ReleaseAdded(number);
  }

  ControlResponse activateRelease(Release release, int previousNumber, @Nullable Release active) {
    WorldSettings settings = configuration.settings();
    ReleaseSummary summary = releases.get(release.number() - 1);
    // A rollback carries its predecessor's world settings, unless an earlier format logged it.
    boolean isRollback = summary.restoredRelease() != null && summary.restoredRelease() > 0;
    boolean isOutdated =
        active != null
            && active.number() != previousNumber
            && (isRollback || dependsOnPredecessor(release) || dependsOnPredecessor(active));
    if (isOutdated || release.number() < settings.activeRelease()) {
      return refuse(
          "release %d was not activated, because release %d was deployed meanwhile"
              .formatted(release.number(), settings.activeRelease()));
    }
    ControlResponse verdict = checkStateVersions(release);
    if (verdict instanceof ControlResponse.Failure) {
      return verdict;
    }
    release.manifest().types().forEach(type -> stateVersions.put(type.name(), type.stateVersion()));
    releases.set(
        release.number() - 1,
        new ReleaseSummary(
            summary.number(),
            summary.createdAtMillis(),
            summary.description(),
            true,
            summary.canaryPercent(),
            summary.restoredRelease()));
    return replaceSettings(release.number(), settings.ticksPaused(), settings.disabledMethods());
  }

  private static boolean dependsOnPredecessor(Release release) {
    return release.canary() != null || !release.reversals().isEmpty();
  }

  ControlResponse checkStateVersions(Release release) {
    for (var type : release.manifest().types()) {
      int activeVersion = stateVersions.getOrDefault(type.name(), 0);
      if (type.stateVersion() < activeVersion && !release.reversals().containsKey(type.name())) {
        return refuse(
            "stateVersion of type %s would fall from %d to %d, but objects may already be migrated; deploy scripts with stateVersion %d or higher"
                .formatted(type.name(), activeVersion, type.stateVersion(), activeVersion));
      }
    }
    return DONE;
  }

  ControlResponse setTicksPaused(boolean isPaused, long timeMillis) {
    WorldSettings settings = configuration.settings();
    return timeMillis == 0
        ? replaceSettings(settings.activeRelease(), isPaused, settings.disabledMethods())
        : replaceConfiguration(
            settings.withTicksPaused(isPaused, timeMillis), configuration.tokenKeys());
  }

  ControlResponse setMethodDisabled(String method, boolean isDisabled) {
    WorldSettings settings = configuration.settings();
    Set<String> methods = new TreeSet<>(settings.disabledMethods());
    if (isDisabled) {
      methods.add(method);
    } else {
      methods.remove(method);
    }
    return replaceSettings(settings.activeRelease(), settings.ticksPaused(), List.copyOf(methods));
  }

  ControlResponse addTokenKey(TokenKey key) {
    List<TokenKey> keys = new ArrayList<>(configuration.tokenKeys());
    if (keys.stream().anyMatch(existing -> existing.id().equals(key.id()))) {
      return refuse("token key " + key.id() + " already exists");
    }
    if (keys.size() >= MAX_TOKEN_KEY_COUNT) {
      return refuse(
          "the cluster already has " + MAX_TOKEN_KEY_COUNT + " token keys; remove one first");
    }
    keys.add(key);
    return replaceConfiguration(configuration.settings(), keys);
  }

  ControlResponse removeTokenKey(String keyId) {
    List<TokenKey> keys = new ArrayList<>(configuration.tokenKeys());
    if (!keys.removeIf(key -> key.id().equals(keyId))) {
      return new ControlResponse.Failure(
          ErrorCode.NOT_FOUND, "token key " + keyId + " does not exist");
    }
    if (keys.stream().noneMatch(key -> key.maxRole() == Role.ADMIN)) {
      return refuse(
          "token key " + keyId + " is the last one that can sign admin tokens; add another first");
    }
    return replaceConfiguration(configuration.settings(), keys);
  }

  /** Adds a new signing key, so that no other cluster accepts the tokens that this one issues. */
  void renewTokenKeys(List<String> keptKeyIds) {
    List<TokenKey> keys = new ArrayList<>(configuration.tokenKeys());
    keys.removeIf(key -> !keptKeyIds.contains(key.id()));
    keys.add(TokenKey.generate(Role.ADMIN));
    replaceConfiguration(configuration.settings(), keys);
  }

  void skipEventNumbers(long nowMillis) {
    WorldSettings restored = configuration.settings().withRestoreTime(nowMillis);
    replaceConfiguration(
        restored.createNextVersion(
            restored.activeRelease(), restored.ticksPaused(), restored.disabledMethods()),
        configuration.tokenKeys());
  }

  /** Keeps the settings version, because a shard may have used the next one. */
  ControlResponse recordDataLoss(long timeMillis) {
    WorldSettings settings = configuration.settings();
    return replaceConfiguration(
        settings.withEventNumberOffset(settings.createRestoreId(timeMillis)),
        configuration.tokenKeys());
  }

  ControlResponse recordImport(ControlChange.RecordImport change) {
    if (change.exportDigest() != null) {
      if (exportDigests.contains(change.exportDigest())) {
        return DONE;
      }
      exportDigests.add(change.exportDigest());
    }
    change.disabledMethods().forEach(method -> setMethodDisabled(method, true));
    long eventNumberOffset = change.eventNumberOffset();
    WorldSettings settings = configuration.settings();
    return replaceRuntimeSettings(
        Math.max(settings.eventNumberOffset(), eventNumberOffset),
        settings.activatedFormatVersion(),
        Math.max(settings.createRestoreId(change.timeMillis()), eventNumberOffset + 1));
  }

  /**
   * Keeps the active release, which the caller must have activated. Takes the version of {@code
   * adopted}, because another shard may have used the next one.
   */
  ControlResponse adoptSettings(WorldSettings adopted) {
    WorldSettings own = configuration.settings();
    return replaceConfiguration(
        new WorldSettings(
            adopted.version(),
            own.activeRelease(),
            adopted.ticksPaused(),
            adopted.disabledMethods(),
            own.eventNumberOffset(),
            adopted.activatedFormatVersion(),
            adopted.importId(),
            adopted.changedTickClock()),
        configuration.tokenKeys());
  }

  ControlResponse republishSettings() {
    WorldSettings settings = configuration.settings();
    return replaceSettings(
        settings.activeRelease(), settings.ticksPaused(), settings.disabledMethods());
  }

  ControlResponse activateFormat(int version) {
    WorldSettings settings = configuration.settings();
    return replaceRuntimeSettings(
        settings.eventNumberOffset(),
        Math.max(settings.activatedFormatVersion(), version),
        settings.importId());
  }

  private ControlResponse replaceRuntimeSettings(
      long eventNumberOffset, int formatVersion, long importId) {
    WorldSettings settings = configuration.settings();
    return replaceConfiguration(
        new WorldSettings(
            settings.version() + 1,
            settings.activeRelease(),
            settings.ticksPaused(),
            settings.disabledMethods(),
            eventNumberOffset,
            formatVersion,
            importId,
            settings.changedTickClock()),
        configuration.tokenKeys());
  }

  private ControlResponse replaceSettings(
      int activeRelease, boolean ticksPaused, List<String> disabledMethods) {
    return replaceConfiguration(
        configuration.settings().createNextVersion(activeRelease, ticksPaused, disabledMethods),
        configuration.tokenKeys());
  }

  private ControlResponse replaceConfiguration(WorldSettings settings, List<TokenKey> keys) {
    configuration =
        new ClusterConfiguration(configuration.version() + 1, settings, List.copyOf(keys));
    return DONE;
  }

  private static ControlResponse refuse(String message) {
    return new ControlResponse.Failure(ErrorCode.REFUSED, message);
  }
}
