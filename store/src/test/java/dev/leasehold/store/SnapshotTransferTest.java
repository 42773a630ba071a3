package dev.leasehold.store;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import com.alipay.sofa.jraft.storage.FileService;
import com.alipay.sofa.jraft.storage.io.LocalDirReader;
import com.alipay.sofa.jraft.util.ByteBufferCollector;
import com.sun.management.ThreadMXBean;
import dev.leasehold.store.storage.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

class SnapshotTransferTest {
  private static final int CHUNK_BYTES = 1 << 20;

  @TempDir Path directory;

  @Test
  void copiesSnapshotWithDebugLogging() throws Exception {
    Logger logger = (Logger) LoggerFactory.getLogger(FileService.class);
    logger.setLevel(Level.DEBUG);
    try (StoreFixture cluster = new StoreFixture(directory, 1, "a", "b", "c")) {
      cluster.startNodes("a", "b", "c");
      cluster.waitUntilReady();
      cluster.appendElements(1);
    } finally {
      logger.setLevel(null);
    }
  }

  @Test
  void resumesCopyAfterTheSenderHasRestarted() throws Exception {
    try (StoreFixture cluster = new StoreFixture(directory, 1, "a")) {
      cluster.checkpointLogBytes = 500;
      cluster.startNodes("a");
      cluster.waitUntilReady();
      cluster.stateMachines.get("a/0").paddingBytes = 12 * CHUNK_BYTES;
      for (int index = 0; index < 8; index++) {
        // Each element ends up in a table file of its own.
        List<Path> previous = listSnapshots("a");
        cluster.appendElements(1);
        cluster.waitUntil(() -> !previous.containsAll(listSnapshots("a")));
      }
      cluster.assignAddress("b");
      cluster.startNodes("b");
      File copyDirectory = directory.resolve("b/groups/shard-0/snapshots/temp").toFile();
      cluster.waitUntil(() -> listLargeFiles(copyDirectory).size() >= 2);
      cluster.stopNodes("a");
      // The link keeps the file system from reusing the inode.
      File copiedFile =
          Collections.max(listLargeFiles(copyDirectory), Comparator.comparingLong(File::length));
      Path link = Files.createLink(directory.resolve("link"), copiedFile.toPath());

      cluster.startNodes("a");
      cluster.waitUntil(() -> cluster.getConfiguration(0).voters().size() == 2);
      assertThat(Files.isSameFile(link, listSnapshots("b").getLast().resolve(copiedFile.getName())))
          .isTrue();
      cluster.stopNodes("b");
      cluster.startNodes("b");
      cluster.appendElements(1);
      assertThat(directory.resolve("b/corrupt")).doesNotExist();
    }
  }

  private List<Path> listSnapshots(String name) throws IOException {
    return DurableFiles.listDirectory(directory.resolve(name + "/groups/shard-0/snapshots"))
        .stream()
        .filter(path -> !path.endsWith("temp"))
        .toList();
  }

  private static List<File> listLargeFiles(File parent) {
    return Arrays.stream(Objects.requireNonNullElse(parent.listFiles(), new File[0]))
        .filter(file -> file.length() > CHUNK_BYTES)
        .toList();
  }

  @Test
  void readsChunkWithAllocationNearItsSize() throws Exception {
    Files.write(directory.resolve("table"), new byte[2 * CHUNK_BYTES]);
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "@" + Path.of(System.getProperty("leasehold.home"), "bin/node.options"),
                "-cp",
                System.getProperty("java.class.path"),
                ChunkReader.class.getName(),
                directory.toString())
            .start();
    assertThat(process.waitFor()).isZero();
    assertThat(Long.parseLong(Files.readString(directory.resolve("allocated-bytes"))))
        .isBetween((long) CHUNK_BYTES, 3L * CHUNK_BYTES);
  }

  /** Reads a chunk as JRaft's {@link FileService} does. The first read also loads classes. */
  static final class ChunkReader {
    public static void main(String[] arguments) throws Exception {
      ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
      LocalDirReader reader = new LocalDirReader(arguments[0]);
      reader.readFile(ByteBufferCollector.allocate(), "table", 0, 1);
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      reader.readFile(ByteBufferCollector.allocate(), "table", 0, CHUNK_BYTES);
      long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
      Files.writeString(Path.of(arguments[0], "allocated-bytes"), Long.toString(allocatedBytes));
    }
  }
}
