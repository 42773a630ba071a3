package dev.leasehold.admin.client;

import dev.leasehold.protocol.release.ModulePaths;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One reading of a world directory. Equal readings give the same release.
 *
 * @param texts the files by their path, such as {@code scripts/lib/dice.ts}
 * @param installTimes the installed packages that the files import, and esbuild
 */
public record WorldFiles(
    Path directory, SortedMap<String, String> texts, Map<String, FileTime> installTimes) {
  private static final String BUNDLER = "esbuild";

  /**
   * Skips lines that begin as comments. Another false match only adds a file that nothing loads.
   */
  private static final Pattern IMPORT =
      Pattern.compile(
          "(?m)^[ \\t]*+(?://.*|/?\\*+ @.*)|\\b(?:from|import)\\s*+[\"']([^\"'\\p{Cntrl}]++)[\"']");

  private static final Pattern PACKAGE_NAME = Pattern.compile("(?:@[\\w.-]+/)?\\w[\\w.-]*");

  /**
   * Returns the files of the world's release, in which TypeScript and packages have become
   * JavaScript.
   */
  public static SortedMap<String, String> readScripts(Path worldDirectory) throws IOException {
    return read(worldDirectory).buildRelease();
  }

  /**
   * Reads the settings, the modules that define types, all {@code .js} files under {@code
   * scripts/}, and the files that these import. Hidden files, which editors create while saving,
   * are skipped.
   */
  public static WorldFiles read(Path worldDirectory) throws IOException {
    Path scriptsDirectory = worldDirectory.resolve(ModulePaths.SCRIPT_DIRECTORY);
    if (!Files.isDirectory(scriptsDirectory)) {
      throw new IOException(
          worldDirectory + " is not a world: it has no scripts directory (see 'leasehold init')");
    }
    ArrayDeque<String> paths = new ArrayDeque<>();
    try (Stream<Path> files = Files.walk(scriptsDirectory, FileVisitOption.FOLLOW_LINKS)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        String path = ModulePaths.SCRIPT_DIRECTORY + scriptsDirectory.relativize(file);
        boolean definesType =
            ModulePaths.isModule(path) && scriptsDirectory.equals(file.getParent());
        if ((definesType || path.endsWith(".js")) && !path.contains("/.")) {
          paths.add(path);
        }
      }
    }
    if (paths.isEmpty()) {
      throw new IOException(scriptsDirectory + " contains no .js or .ts file");
    }
    if (Files.exists(worldDirectory.resolve(ModulePaths.SETTINGS_FILE))) {
      paths.add(ModulePaths.SETTINGS_FILE);
    }
    WorldFiles world = new WorldFiles(worldDirectory, new TreeMap<>(), new HashMap<>());
    world.addPackage(BUNDLER);
    for (String path = paths.poll(); path != null; path = paths.poll()) {
      if (!world.texts.containsKey(path)) {
        paths.addAll(world.addFile(path));
      }
    }
    return world;
  }

  /**
   * Runs esbuild if the world needs it. A package that cannot be bundled is left for validation to
   * report.
   */
  public SortedMap<String, String> buildRelease() throws IOException {
    String typeScriptPath =
        texts.keySet().stream().filter(path -> path.endsWith("ts")).findFirst().orElse(null);
    if (installTimes.containsKey(BUNDLER) && (typeScriptPath != null || installTimes.size() > 1)) {
      return WorldBundler.bundleFiles(directory, texts);
    } else if (typeScriptPath != null) {
      throw new IOException(
          typeScriptPath
              + " needs esbuild; run 'npm install --save-dev esbuild' in "
              + directory.toAbsolutePath());
    }
    return texts;
  }

  /** Returns the paths of the files that the file imports. */
  private List<String> addFile(String path) throws IOException {
    String text;
    try {
      text = Files.readString(directory.resolve(path));
    } catch (CharacterCodingException e) {
      throw new IOException(directory.resolve(path) + " is not valid UTF-8", e);
    }
    texts.put(path, text);
    List<String> importedPaths = new ArrayList<>();
    for (Matcher statement = IMPORT.matcher(text);
        ModulePaths.isModule(path) && statement.find(); ) {
      String specifier = Objects.requireNonNullElse(statement.group(1), "");
      Matcher packageName = PACKAGE_NAME.matcher(specifier);
      if (specifier.startsWith(".")) {
        ModulePaths.listCandidates(path, specifier).stream()
            .filter(candidate -> ModulePaths.isModule(candidate) || candidate.endsWith(".json"))
            .filter(candidate -> Files.isRegularFile(directory.resolve(candidate)))
            .findFirst()
            .ifPresent(importedPaths::add);
      } else if (packageName.lookingAt() && !specifier.equals("leasehold")) {
        addPackage(packageName.group());
      }
    }
    return importedPaths;
  }

  /** Searches as Node.js does, and ignores a package that is not installed. */
  private void addPackage(String name) throws IOException {
    for (Path parent = directory.toRealPath();
        parent != null && !installTimes.containsKey(name);
        parent = parent.getParent()) {
      Path packageDirectory = parent.resolve("node_modules").resolve(name);
      if (Files.isDirectory(packageDirectory)) {
        installTimes.put(name, Files.getLastModifiedTime(packageDirectory));
      }
    }
  }
}
