package dev.leasehold.store.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.store.group.StorageView;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads that coincide with the closing of a replica, or that find damage. */
class DatabaseViewTest {
  private static final byte[] KEY = {1};

  @TempDir Path directory;
  private final DatabaseOptions options = new DatabaseOptions();
  private final byte[] value = new byte[10_000];
  private final List<IOException> reportedErrors = new ArrayList<>();

  @BeforeEach
  void writeSnapshot() throws IOException {
    new Random(1).nextBytes(value);
    try (GroupDatabase database =
        GroupDatabase.open(Files.createTempDirectory(directory, ""), null, options)) {
      database.writeChanges(writer -> writer.put(KEY, value));
      database.exportSnapshot(directory.resolve("snapshot"));
    }
  }

  @AfterEach
  void closeOptions() {
    options.close();
  }

  private StorageView openView() throws IOException {
    try (GroupDatabase database =
        GroupDatabase.open(
            Files.createTempDirectory(directory, ""), directory.resolve("snapshot"), options)) {
      return database.createView(reportedErrors::add);
    }
  }

  @Test
  void retainedViewOutlastsItsReplica() throws IOException {
    StorageView view = openView();
    try (StorageView retained = view.retain()) {
      view.close();
      assertThat(retained.get(KEY)).isEqualTo(value);
    }
    assertThatThrownBy(() -> view.get(KEY)).isInstanceOf(IllegalStateException.class);
    assertThat(reportedErrors).isEmpty();
  }

  @Test
  void reportsChecksumMismatchToReplicaBeforeThrowing() throws IOException {
    for (Path file : DurableFiles.listDirectory(directory.resolve("snapshot"))) {
      if (file.toString().endsWith(".sst")) {
        byte[] bytes = Files.readAllBytes(file);
        bytes[value.length / 2] ^= 1;
        Files.write(file, bytes);
      }
    }
    try (StorageView view = openView()) {
      assertThatThrownBy(() -> view.get(KEY)).isInstanceOf(UncheckedIOException.class);
    }
    assertThat(reportedErrors).singleElement().isInstanceOf(CorruptDataException.class);
  }
}
