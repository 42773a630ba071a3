package dev.leasehold.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.storage.DurableFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator creates a cluster again while its disks are unmounted, and then mounts them. */
class RecreatedStoreTest {
  private static final List<String> NAMES = List.of("a", "b", "c");

  @TempDir Path directory;

  @Test
  void diskOfTheEarlierClusterIsRefusedAndStaysUsable() throws Exception {
    try (StoreFixture cluster = new StoreFixture(directory, 1, "a", "b", "c")) {
      cluster.startNodes("a", "b", "c");
      cluster.appendElements(5);
      cluster.waitUntilReady();
      cluster.stopNodes("a", "b", "c");
      for (String name : NAMES) {
        Files.move(directory.resolve(name), directory.resolve("earlier-" + name));
      }
      cluster.startNodes("a", "b", "c");
      cluster.waitUntilReady();

      cluster.stopNodes("a");
      mountEarlierDisk("a");
      cluster.startNodes("a");
      assertThat(cluster.fatalErrors.poll(30, TimeUnit.SECONDS))
          .hasMessageContaining("created separately")
          .hasMessageNotContaining("empty directory");

      cluster.stopNodes("a", "b", "c");
      cluster.fatalErrors.clear();
      mountEarlierDisk("b");
      mountEarlierDisk("c");
      cluster.startNodes("a", "b", "c");
      cluster.waitUntilReady();
      cluster.appendElements(1);
    }
  }

  private void mountEarlierDisk(String name) throws Exception {
    DurableFiles.deleteRecursively(directory.resolve(name));
    Files.move(directory.resolve("earlier-" + name), directory.resolve(name));
  }
}
