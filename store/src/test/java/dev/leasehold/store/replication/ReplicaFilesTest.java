package dev.leasehold.store.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import dev.leasehold.store.peer.ReplicaId;
import dev.leasehold.store.storage.CorruptDataException;
import dev.leasehold.store.storage.DatabaseOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ReplicaFilesTest {
  @Test
  void reportsAnyDamagedByteOfSnapshotMetadataAsCorruption(@TempDir Path directory)
      throws IOException {
    try (DatabaseOptions options = new DatabaseOptions()) {
      ReplicaFiles.seedReplica(directory, List.of(new ReplicaId("a", 0)), options, _ -> {});
      new ReplicaFiles(directory, options, Runnable::run, _ -> {}).close();
      Path file =
          directory
              .resolve("snapshots/snapshot_1")
              .resolve(SnapshotReader.JRAFT_SNAPSHOT_META_FILE);
      byte[] original = Files.readAllBytes(file);
      for (int offset = 0; offset < original.length; offset++) {
        byte[] damaged = original.clone();
        damaged[offset] = (byte) ~damaged[offset];
        Files.write(file, damaged);
        assertThatThrownBy(
                () -> new ReplicaFiles(directory, options, Runnable::run, _ -> {}).close(),
                "offset %d",
                offset)
            .isInstanceOf(CorruptDataException.class);
      }
    }
  }

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void reportsAnyDamagedByteOfManifestAsCorruption(@TempDir Path directory) throws IOException {
    try (DatabaseOptions options = new DatabaseOptions()) {
      // The table's key range makes the manifest longer than two blocks.
      byte[] key = new byte[70_000];
      Arrays.fill(key, (byte) 1);
      ReplicaFiles.seedReplica(
          directory, List.of(new ReplicaId("a", 0)), options, state -> state.put(key, key));
      new ReplicaFiles(directory, options, Runnable::run, _ -> {}).close();
      Path snapshot = directory.resolve("snapshots/snapshot_1");
      Path file = snapshot.resolve(Files.readString(snapshot.resolve("CURRENT")).strip());
      byte[] original = Files.readAllBytes(file);
      for (int offset = original.length - 1; offset >= 0; offset--) {
        if (original[offset] == 1 && offset % 1000 != 0) {
          continue;
        }
        byte[] damaged = original.clone();
        damaged[offset] ^= 4;
        Files.write(file, damaged);
        assertThatThrownBy(
                () -> new ReplicaFiles(directory, options, Runnable::run, _ -> {}).close(),
                "offset %d",
                offset)
            .isInstanceOf(CorruptDataException.class);
      }
    }
  }

  @Test
  void reportsPositionWithoutCreatingFiles(@TempDir Path directory) throws IOException {
    try (DatabaseOptions options = new DatabaseOptions()) {
      ReplicaFiles.seedReplica(directory, List.of(new ReplicaId("a", 0)), options, _ -> {});
      new ReplicaFiles(directory, options, Runnable::run, _ -> {}).close();
      List<Path> paths;
      try (Stream<Path> stream = Files.walk(directory)) {
        paths = stream.toList();
      }
      for (Path path : paths) {
        Files.setLastModifiedTime(path, FileTime.fromMillis(1000));
      }

      try (ReplicaFiles files = new ReplicaFiles(directory, options, Runnable::run, _ -> {})) {
        assertThat(files.createReport().lastPosition()).isEqualTo(new LogPosition(1, 1));
      }
      assertThat(paths).allMatch(path -> path.toFile().lastModified() == 1000);
    }
  }
}
