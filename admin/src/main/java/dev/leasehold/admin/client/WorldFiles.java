package dev.leasehold.admin.client;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Reads a world directory. */
public final class WorldFiles {
  private WorldFiles() {}

  /**
   * Returns the source of each JavaScript file under {@code scripts/} by its path, such as {@code
   * scripts/lib/dice.js}. Hidden files, which editors create while saving, are skipped.
   */
  public static SortedMap<String, String> readScripts(Path worldDirectory) throws IOException {
    Path scriptsDirectory = worldDirectory.resolve("scripts");
    if (!Files.isDirectory(scriptsDirectory)) {
      throw new IOException(
          worldDirectory + " is not a world: it has no scripts directory (see 'leasehold init')");
    }
    SortedMap<String, String> sources = new TreeMap<>();
    try (Stream<Path> files = Files.walk(scriptsDirectory, FileVisitOption.FOLLOW_LINKS)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        String path = "scripts/" + scriptsDirectory.relativize(file);
        if (path.endsWith(".js") && !path.contains("/.")) {
          try {
            sources.put(path, Files.readString(file));
          } catch (CharacterCodingException e) {
            throw new IOException(file + " is not valid UTF-8", e);
          }
        }
      }
    }
    if (sources.isEmpty()) {
      throw new IOException(scriptsDirectory + " contains no .js file");
    }
    return sources;
  }
}
