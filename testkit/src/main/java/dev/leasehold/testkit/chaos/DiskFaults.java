package dev.leasehold.testkit.chaos;

import dev.leasehold.testkit.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;

/** Replaces the data directory of a store node by an older or empty one. */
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
