package dev.leasehold.gateway.admin;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.protocol.release.ModulePaths;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The validated {@code leasehold.json} of a release. Its {@link #SCRIPT_SETTINGS} describe that
 * release's code. All others are world settings, which a rollback or canary must not change.
 */
record SettingsFile(String text) {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Set<String> SCRIPT_SETTINGS = Set.of("mutableModules");

  /** {@code text} is empty if {@code sources} lack the file. */
  static SettingsFile readFrom(Map<String, String> sources) {
    return new SettingsFile(sources.getOrDefault(ModulePaths.SETTINGS_FILE, ""));
  }

  /** Returns a copy of {@code sources} with this file. */
  Map<String, String> applyTo(Map<String, String> sources) {
    Map<String, String> copy = new TreeMap<>(sources);
    copy.compute(ModulePaths.SETTINGS_FILE, (_, _) -> text.isEmpty() ? null : text);
    return copy;
  }

  SettingsFile withWorldSettingsOf(SettingsFile other) {
    if (listDifferentWorldSettings(other).isEmpty()) {
      return this;
    }
    ObjectNode settings = other.parseSettings().remove(SCRIPT_SETTINGS);
    settings.setAll(parseSettings().retain(SCRIPT_SETTINGS));
    return settings.equals(other.parseSettings()) ? other : new SettingsFile(settings.toString());
  }

  List<String> listDifferentWorldSettings(SettingsFile other) {
    ObjectNode settings = parseSettings();
    ObjectNode otherSettings = other.parseSettings();
    return Stream.concat(settings.propertyStream(), otherSettings.propertyStream())
        .map(Map.Entry::getKey)
        .filter(name -> !SCRIPT_SETTINGS.contains(name))
        .filter(name -> !settings.path(name).equals(otherSettings.path(name)))
        .distinct()
        .sorted()
        .toList();
  }

  private ObjectNode parseSettings() {
    try {
      return text.isEmpty()
          ? JSON.createObjectNode()
          : JSON.readValue(text.replaceFirst("^\uFEFF", ""), ObjectNode.class);
    } catch (JsonProcessingException error) {
      throw new UncheckedIOException(error);
    }
  }
}
