package dev.leasehold.system;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.admin.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Unpacks the archives that released versions wrote. */
final class StoredFixtures {
  private StoredFixtures() {}

  /**
   * Gives the new cluster in {@code directory} the archive's store files and cluster ID. It keeps
   * its free ports.
   */
  static void extractDataDirectory(Path archive, Path directory) throws IOException {
    LocalCluster cluster = LocalCluster.open(directory);
    for (LocalNode store : cluster.getStores()) {
      extractPath(archive, store.name(), directory);
    }
    try (FileSystem zip = FileSystems.newFileSystem(archive)) {
      String clusterId =
          new ObjectMapper()
              .readTree(Files.readString(zip.getPath("cluster.json")))
              .path("clusterId")
              .asText();
      Path layout = directory.resolve("cluster.json");
      Files.writeString(
          layout, Files.readString(layout).replace(cluster.getClusterId(), clusterId));
    }
  }

  static Path extractPath(Path archive, String name, Path directory) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(archive);
        Stream<Path> paths = Files.walk(zip.getPath(name))) {
      for (Path source : paths.toList()) {
        Files.copy(source, directory.resolve(source.toString()));
      }
    }
    return directory.resolve(name);
  }
}
