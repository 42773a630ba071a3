package dev.leasehold.admin.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.protocol.release.ModulePaths;
import dev.leasehold.transport.machine.TextFiles;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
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
 * @param modifiedTimes the other files on which esbuild's output can depend
 * @param bundledSpecifiers the imports that only esbuild can resolve
 */
public record WorldFiles(
    Path directory,
    SortedMap<String, String> texts,
    Map<String, FileTime> installTimes,
    Map<Path, FileTime> modifiedTimes,
    Set<String> bundledSpecifiers) {
  private static final String BUNDLER = "esbuild";

  /**
   * Skips lines that begin as comments. Another false match only adds a file that nothing loads.
   */
  private static final Pattern IMPORT =
      Pattern.compile(
          "(?m)^[ \\t]*+(?://.*|/?\\*+ @.*)|\\b(?:from|import)\\s*+[\"']([^\"'\\p{Cntrl}]++)[\"']");

  /** Tells the last line of an import statement from a string that contains {@code from}. */
  private static final Pattern IMPORT_LINE =
      Pattern.compile("[\\s\\uFEFF]*(?:import\\b|export\\b|from\\b|.*\\}\\s*from\\b)");

  /** A relative path in a configuration file, such as the value of {@code extends}. */
  private static final Pattern RELATIVE_PATH = Pattern.compile("\"(\\.\\.?/[^\"\\p{Cntrl}]++)\"");

  private static final List<String> CONFIGURATION_FILES =
      List.of("package.json", "tsconfig.json", "jsconfig.json");

  private static final Pattern PACKAGE_NAME = Pattern.compile("(?:@[\\w.-]+/)?\\w[\\w.-]*");

  /**
   * Returns the files of the world's release, in which TypeScript and packages have become
   * JavaScript.
   */
  public static SortedMap<String, String> readScripts(Path worldDirectory) throws IOException {
    return read(worldDirectory, Set.of()).buildRelease(new HashSet<>());
  }

  /**
   * Reads the settings, the modules that define types, all {@code .js} files under {@code
   * scripts/}, and the files that these import. Hidden files, which editors create while saving,
   * are skipped.
   *
   * @param knownInputs the paths that {@link #buildRelease} has collected
   */
  public static WorldFiles read(Path worldDirectory, Set<Path> knownInputs) throws IOException {
    Path scriptsDirectory = worldDirectory.resolve(ModulePaths.SCRIPT_DIRECTORY);
    if (!Files.isDirectory(scriptsDirectory)) {
      throw new IOException(
          worldDirectory + " is not a world: it has no scripts directory (see 'leasehold init')");
    }
    ArrayDeque<String> paths = new ArrayDeque<>();
    Set<Path> inputs = new HashSet<>(knownInputs);
    try (Stream<Path> files = Files.walk(scriptsDirectory, FileVisitOption.FOLLOW_LINKS)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        String path = ModulePaths.SCRIPT_DIRECTORY + scriptsDirectory.relativize(file);
        if (isEntryPoint(path)) {
          paths.add(path);
        } else if (path.indexOf('/') == path.lastIndexOf('/')
            && isEntryPoint(path.toLowerCase(Locale.ROOT))) {
          throw new IOException(file + " would define no type; write its extension in lower case");
        }
        if (!path.contains("/.")) {
          inputs.add(file);
        }
      }
    }
    if (paths.isEmpty()) {
      throw new IOException(scriptsDirectory + " contains no .js or .ts file");
    }
    if (Files.exists(worldDirectory.resolve(ModulePaths.SETTINGS_FILE))) {
      paths.add(ModulePaths.SETTINGS_FILE);
    } else {
      refuseMisnamedSettings(worldDirectory);
    }
    WorldFiles world =
        new WorldFiles(
            worldDirectory, new TreeMap<>(), new HashMap<>(), new HashMap<>(), new HashSet<>());
    world.addPackage(BUNDLER);
    for (String path = paths.poll(); path != null; path = paths.poll()) {
      if (!world.texts.containsKey(path)) {
        paths.addAll(world.addFile(path));
      }
    }
    if (world.usesBundler()) {
      world.addInputs(inputs);
    }
    return world;
  }

  /**
   * Runs esbuild if the world needs it. Without esbuild, the import of a package is left for
   * validation to report.
   *
   * @param knownInputs receives the files that esbuild has read, also if it fails
   */
  public SortedMap<String, String> buildRelease(Set<Path> knownInputs) throws IOException {
    if (!usesBundler()) {
      Optional<String> typeScriptPath = findTypeScriptPath();
      if (typeScriptPath.isPresent()) {
        throw new IOException(
            typeScriptPath.get()
                + " needs esbuild; run 'npm install --save-dev esbuild' in "
                + directory.toAbsolutePath());
      }
      return texts;
    }
    WorldBundler.Output output =
        WorldBundler.bundleFiles(
            directory, texts.keySet().stream().filter(WorldFiles::isEntryPoint).toList());
    output.inputs().forEach(path -> knownInputs.add(directory.resolve(path)));
    if (!output.error().isEmpty()) {
      throw new IOException(output.error());
    }
    String settings = texts.get(ModulePaths.SETTINGS_FILE);
    if (settings != null) {
      output.files().put(ModulePaths.SETTINGS_FILE, settings);
    }
    return output.files();
  }

  private static void refuseMisnamedSettings(Path worldDirectory) throws IOException {
    try (Stream<Path> files = Files.list(worldDirectory)) {
      for (Path file : files.toList()) {
        if (String.valueOf(file.getFileName()).equalsIgnoreCase(ModulePaths.SETTINGS_FILE)) {
          throw new IOException(file + " would be ignored; write its name in lower case");
        }
      }
    }
  }

  private static boolean isEntryPoint(String path) {
    boolean definesType = ModulePaths.isModule(path) && path.indexOf('/') == path.lastIndexOf('/');
    return path.startsWith(ModulePaths.SCRIPT_DIRECTORY)
        && (definesType || path.endsWith(".js"))
        && !path.contains("/.");
  }

  private Optional<String> findTypeScriptPath() {
    return texts.keySet().stream().filter(path -> path.endsWith("ts")).findFirst();
  }

  private boolean usesBundler() {
    return installTimes.containsKey(BUNDLER)
        && (installTimes.size() > 1
            || !bundledSpecifiers.isEmpty()
            || findTypeScriptPath().isPresent());
  }

  /**
   * Adds the times of {@code inputs}, and of the configuration files in and above their
   * directories.
   */
  private void addInputs(Set<Path> inputs) throws IOException {
    texts.keySet().forEach(path -> inputs.add(directory.resolve(path)));
    Set<Path> directories = new HashSet<>();
    for (Path input : inputs) {
      for (Path parent = input.toAbsolutePath().getParent();
          parent != null && directories.add(parent);
          parent = parent.getParent()) {
        for (String name : CONFIGURATION_FILES) {
          addConfiguration(parent.resolve(name));
        }
      }
    }
    for (Path input : inputs) {
      addModifiedTime(input);
    }
  }

  private void addConfiguration(Path file) throws IOException {
    if (addModifiedTime(file) && !file.endsWith("package.json")) {
      for (Matcher path = RELATIVE_PATH.matcher(new String(Files.readAllBytes(file), UTF_8));
          path.find(); ) {
        addConfiguration(file.resolveSibling(path.group(1).replaceFirst("(\\.json)?$", ".json")));
      }
    }
  }

  /** Returns whether {@code file} exists and was not added before. */
  private boolean addModifiedTime(Path file) throws IOException {
    return Files.isRegularFile(file)
        && modifiedTimes.put(file.toRealPath(), Files.getLastModifiedTime(file)) == null;
  }

  /** Returns the paths of the files that the file imports. */
  private List<String> addFile(String path) throws IOException {
    String text = TextFiles.readUtf8(directory.resolve(path));
    texts.put(path, text);
    List<String> importedPaths = new ArrayList<>();
    for (Matcher statement = IMPORT.matcher(text);
        ModulePaths.isModule(path) && statement.find(); ) {
      String specifier = Objects.requireNonNullElse(statement.group(1), "");
      Matcher packageName = PACKAGE_NAME.matcher(specifier);
      if (specifier.isEmpty() || specifier.equals("leasehold")) {
        continue;
      }
      Optional<String> importedPath =
          ModulePaths.listCandidates(path, specifier).stream()
              .filter(candidate -> ModulePaths.isModule(candidate) || candidate.endsWith(".json"))
              .filter(candidate -> Files.isRegularFile(directory.resolve(candidate)))
              .findFirst();
      int lineStart = text.lastIndexOf('\n', statement.start()) + 1;
      if (specifier.startsWith(".") && importedPath.isPresent()) {
        importedPaths.add(importedPath.get());
      } else if (IMPORT_LINE.matcher(text).region(lineStart, statement.end()).lookingAt()) {
        bundledSpecifiers.add(specifier);
      }
      if (packageName.lookingAt()) {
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
