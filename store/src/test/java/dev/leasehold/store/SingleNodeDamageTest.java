package dev.leasehold.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.store.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store node without peers must not start without a write that it has acknowledged. */
class SingleNodeDamageTest {
  private StoreFixture cluster;
  private Path replica;

  @BeforeEach
  void writeAndStopNode(@TempDir Path directory) throws Exception {
    cluster = new StoreFixture(directory, 1, "a");
    cluster.startNodes("a");
    cluster.appendElements(3);
    cluster.stopNodes("a");
    replica = directory.resolve("a/groups/shard-0");
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void refusesDamagedLastRecordUntilItsMarkerIsDeleted() throws Exception {
    for (Path segment : DurableFiles.listDirectory(replica.resolve("log"))) {
      flipLastNonzeroByte(segment);
    }
    assertStartIsRefusedTwice("damaged or missing");

    Files.delete(replica.resolve("log.synced"));
    cluster.startNodes("a");
    assertThat(cluster.readShard(StoreFixture.TIMEOUT).getInt()).isEqualTo(2);
  }

  @Test
  void refusesFlippedBitInBatchThatItsMarkerPredates() throws Exception {
    byte[] olderMarker = Files.readAllBytes(replica.resolve("log.synced"));
    List<Path> olderSegments = DurableFiles.listDirectory(replica.resolve("log"));
    cluster.startNodes("a");
    cluster.appendElements(1);
    cluster.stopNodes("a");
    Files.write(replica.resolve("log.synced"), olderMarker);
    for (Path segment : DurableFiles.listDirectory(replica.resolve("log"))) {
      if (!olderSegments.contains(segment)) {
        flipLastNonzeroByte(segment);
      }
    }

    assertStartIsRefusedTwice("flipped bit");
  }

  @Test
  void refusesEachDeletedPart() throws Exception {
    for (Path segment : DurableFiles.listDirectory(replica.resolve("log"))) {
      Files.delete(segment);
    }
    assertStartIsRefusedTwice("damaged or missing");

    Files.delete(replica.resolve("log"));
    Files.delete(replica.resolve("log.synced"));
    assertStartIsRefusedTwice("log is missing");

    DurableFiles.deleteRecursively(replica);
    assertThatThrownBy(() -> cluster.startNodes("a")).hasMessageContaining("shard-0 is missing");
  }

  private void assertStartIsRefusedTwice(String expectedCause) throws Exception {
    for (int attempt = 0; attempt < 2; attempt++) {
      cluster.startNodes("a");
      assertThat(cluster.fatalErrors.poll(30, TimeUnit.SECONDS))
          .hasMessageContainingAll(expectedCause, "restore a backup");
      cluster.stopNodes("a");
    }
  }

  private static void flipLastNonzeroByte(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    for (int index = content.length - 1; index >= 0; index--) {
      if (content[index] != 0) {
        content[index] ^= 1;
        Files.write(file, content);
        return;
      }
    }
  }
}
