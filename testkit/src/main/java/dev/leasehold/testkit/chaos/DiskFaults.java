package dev.leasehold.testkit.chaos;

import dev.leasehold.admin.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Replaces the data directory of a store node by an older, empty or damaged one. */
public final class DiskFaults {
  private DiskFaults() {}

  /** Copies the directory of a running node, which is paused meanwhile to get a crash image. */
  static void saveCopy(LocalCluster nodes, String store) throws IOException, InterruptedException {
    Path directory = nodes.getDataDirectory(store);
    nodes.pauseNode(store);
    // A signal is delivered asynchronously, and system calls in progress still finish.
    Thread.sleep(100);
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList()) {
        Files.copy(path, getCopyDirectory(directory).resolve(directory.relativize(path)));
      }
    } finally {
      nodes.resumeNode(store);
    }
  }

  /** Replaces the directory of a stopped node by the copy that {@link #saveCopy} made. */
  static void restoreCopy(LocalCluster nodes, String store) throws IOException {
    Path directory = nodes.getDataDirectory(store);
    deleteDirectory(directory);
    Files.move(getCopyDirectory(directory), directory);
  }

  /** Inverts one used byte in about a quarter of the files of a stopped node. */
  static void corruptFiles(Path directory, SplittableRandom random) throws IOException {
    for (Path file : listFiles(directory)) {
      byte[] content = Files.readAllBytes(file);
      int usedLength = measureUsedLength(content);
      if (usedLength > 0 && random.nextInt(4) == 0) {
        content[random.nextInt(usedLength)] ^= (byte) 0xFF;
        Files.write(file, content);
      }
    }
  }

  /** Zeroes the last used bytes of each group's newest log segment on a stopped node. */
  static void tearLogTails(Path directory, SplittableRandom random) throws IOException {
    Map<Path, Path> newestSegments = new TreeMap<>();
    listFiles(directory).stream()
        .filter(file -> file.toString().endsWith(".segment"))
        .sorted(Comparator.comparingLong(file -> file.toFile().lastModified()))
        .forEach(file -> newestSegments.put(file.resolveSibling(""), file));
    ScenarioRun.require(!newestSegments.isEmpty(), directory + " has no log segment");
    for (Path file : newestSegments.values()) {
      byte[] content = Files.readAllBytes(file);
      int usedLength = measureUsedLength(content);
      Arrays.fill(content, Math.max(0, usedLength - random.nextInt(1, 3000)), usedLength, (byte) 0);
      Files.write(file, content);
    }
  }

  private static int measureUsedLength(byte[] content) {
    int length = content.length;
    while (length > 0 && content[length - 1] == 0) {
      length--;
    }
    return length;
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }

  /** Deletes {@code directory} with everything in it. */
  public static void deleteDirectory(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  private static Path getCopyDirectory(Path directory) {
    return directory.resolveSibling(directory.getFileName() + ".copy");
  }
}
