package dev.leasehold.store;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import com.alipay.sofa.jraft.storage.FileService;
import com.alipay.sofa.jraft.storage.io.LocalDirReader;
import com.alipay.sofa.jraft.util.ByteBufferCollector;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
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
