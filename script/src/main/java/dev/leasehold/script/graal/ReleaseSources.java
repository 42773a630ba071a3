package dev.leasehold.script.graal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.release.BundlerComments;
import dev.leasehold.protocol.release.ModulePaths;
import dev.leasehold.protocol.release.ReleaseError;
import dev.leasehold.protocol.release.RuntimeTypes;
import dev.leasehold.script.state.ArrayNode;
import dev.leasehold.script.state.ObjectNode;
import dev.leasehold.script.state.StateJsonReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The files of a release, with its settings and what the bundler has noted about their origin. */
public final class ReleaseSources {
  private static final String MUTABLE_MODULES = "mutableModules";

  /** Precedes the packages that a bundled file contains, separated by spaces. */
  private static final String PACKAGES_COMMENT = "\n//# leaseholdPackages=";

  /**
   * Precedes {@code generatedLine:originalLine:file} for each run of lines. An empty file repeats.
   */
  private static final String LINES_COMMENT = "\n//# leaseholdLines=";

  private static final int MAX_QUEUE_RETENTION_MIB = 16_384;
  private static final int MAX_QUEUE_COUNT = 100_000;

  private static final List<String> SETTING_NAMES =
      List.of("maxQueueCount", MUTABLE_MODULES, "publishLedger", "queueRetentionMiB");

  final Map<String, String> texts;
  private final List<String> unknownSettings = new ArrayList<>();
  private boolean publishesLedger;
  private int maxQueueCount = RuntimeTypes.DEFAULT_MAX_QUEUE_COUNT;
  private final List<String> mutableModules = new ArrayList<>();
  private final Map<String, List<String>> packagesByPath = new HashMap<>();
  private final Map<String, NavigableMap<Integer, Position>> lineMaps = new HashMap<>();

  /** A line of a file that the author has. */
  public record Position(String file, int line) {
    // The + operator would link a call site, for which the stack may be too full.
    @Override
    public String toString() {
      return file.concat(":").concat(Integer.toString(line));
    }
  }

  /** Throws {@link ModuleLoader.ModuleException} if the settings are invalid. */
  public ReleaseSources(Map<String, String> texts) {
    this.texts = texts;
    try {
      if (texts.containsKey(ModulePaths.SETTINGS_FILE)) {
        readSettings(StateJsonReader.parse(getJsonText(ModulePaths.SETTINGS_FILE).getBytes(UTF_8)));
      }
    } catch (IllegalArgumentException error) {
      throw new ModuleLoader.ModuleException(
          new ReleaseError(ModulePaths.SETTINGS_FILE, 0, "", String.valueOf(error.getMessage())));
    }
  }

  /** For new releases only, because a stored one may have unknown settings. */
  public void requireKnownSettings() {
    if (!unknownSettings.isEmpty()) {
      throw new ModuleLoader.ModuleException(
          new ReleaseError(
              ModulePaths.SETTINGS_FILE,
              0,
              "",
              "Unknown settings %s; expected any of %s".formatted(unknownSettings, SETTING_NAMES)));
    }
  }

  private void readSettings(Object document) {
    if (!(document instanceof ObjectNode settings)) {
      throw new IllegalArgumentException("Expected a JSON object");
    }
    settings.visitEntries(
        (name, _, value) -> {
          if (name != null && !SETTING_NAMES.contains(name)) {
            unknownSettings.add(name);
          }
          return value;
        });
    readQueueSettings(settings);
    Object setting = settings.get(MUTABLE_MODULES);
    String expectation = MUTABLE_MODULES + " must be an array of package names and module paths";
    if (setting instanceof ArrayNode names) {
      for (int index = 0; index < names.size(); index++) {
        if (!(names.get(index) instanceof String name)) {
          throw new IllegalArgumentException(expectation);
        }
        mutableModules.add(name.replaceFirst("^\\./", ""));
      }
    } else if (setting != null) {
      throw new IllegalArgumentException(expectation);
    }
  }

  private void readQueueSettings(ObjectNode settings) {
    Object ledger = settings.get("publishLedger");
    if (ledger != null && !(ledger instanceof Boolean)) {
      throw new IllegalArgumentException("publishLedger must be true or false");
    }
    publishesLedger = ledger instanceof Boolean isEnabled && isEnabled;
    readLimit(settings, "queueRetentionMiB", MAX_QUEUE_RETENTION_MIB);
    maxQueueCount = readLimit(settings, "maxQueueCount", MAX_QUEUE_COUNT).orElse(maxQueueCount);
  }

  private static OptionalInt readLimit(ObjectNode settings, String name, int maxValue) {
    Object value = settings.get(name);
    if (value == null) {
      return OptionalInt.empty();
    }
    if (value instanceof Number limit
        && limit.doubleValue() >= 1
        && limit.doubleValue() <= maxValue) {
      return OptionalInt.of(limit.intValue());
    }
    throw new IllegalArgumentException(name + " must be a number from 1 to " + maxValue);
  }

  public int getMaxQueueCount() {
    return maxQueueCount;
  }

  public boolean publishesLedger() {
    return publishesLedger;
  }

  /** Returns whether {@code name} is that of a release's file, and not of a built-in module. */
  static boolean isReleaseFile(String name) {
    return name.indexOf('.') >= 0;
  }

  String getJsonText(String path) {
    return requireNonNull(texts.get(path)).replaceFirst("^\uFEFF", "");
  }

  boolean isMutable(String path) {
    return !mutableModules.isEmpty()
        && (mutableModules.contains(path)
            || mutableModules.stream()
                .anyMatch(name -> path.equals(ModulePaths.PACKAGE_DIRECTORY + name + ".js"))
            || listPackages(path).stream().anyMatch(mutableModules::contains));
  }

  /** Returns advice for a refused write to shared data by the code in {@code path}. */
  public String describeRemedy(String path) {
    List<String> packages = listPackages(path);
    return "keep data that changes in ctx.state or, if it is only a cache, list \""
        + (packages.isEmpty() ? path : packages.getFirst())
        + "\" under "
        + MUTABLE_MODULES
        + " in "
        + ModulePaths.SETTINGS_FILE;
  }

  private List<String> listPackages(String path) {
    return packagesByPath.computeIfAbsent(path, _ -> readComment(path, PACKAGES_COMMENT));
  }

  /** Lists the paths that {@code specifier} can mean in the module {@code referrer}. */
  public List<String> listImportCandidates(String referrer, String specifier) {
    return BundlerComments.listImportCandidates(
        texts.getOrDefault(referrer, ""), referrer, specifier);
  }

  /** Translates a line of a transpiled or bundled file. */
  public Position findOrigin(String path, int line) {
    NavigableMap<Integer, Position> lineMap = lineMaps.get(path);
    Map.Entry<Integer, Position> run = lineMap == null ? null : lineMap.floorEntry(line);
    return run == null
        ? new Position(path, line)
        : new Position(run.getValue().file, run.getValue().line + line - run.getKey());
  }

  public void loadLineMap(String path) {
    NavigableMap<Integer, Position> lineMap = new TreeMap<>();
    Pattern runPattern = Pattern.compile("(\\d{1,9}):(\\d{1,9}):" + BundlerComments.ENCODED_TEXT);
    String file = path;
    for (String run : readComment(path, LINES_COMMENT)) {
      Matcher fields = runPattern.matcher(run);
      if (fields.matches()) {
        file = fields.group(3).isEmpty() ? file : BundlerComments.decodeText(fields.group(3));
        lineMap.put(
            Integer.parseInt(fields.group(1)),
            new Position(file, Integer.parseInt(fields.group(2))));
      }
    }
    lineMaps.put(path, lineMap);
  }

  private List<String> readComment(String path, String prefix) {
    return BundlerComments.readComment(texts.getOrDefault(path, ""), prefix);
  }
}
