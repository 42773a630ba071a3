package dev.leasehold.store.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.group.StorageView;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DatabaseOptionsTest {
  private static final long MAX_MEMTABLE_BYTES = 16 << 20;
  private static final byte[] VALUE = new byte[64 << 10];

  @Test
  void boundsMemtablesOfAllDatabasesTogether(@TempDir Path directory) throws IOException {
    List<GroupDatabase> databases = new ArrayList<>();
    List<Long> memtableSizes = new ArrayList<>();
    try (DatabaseOptions options = new DatabaseOptions(/* heapBytes= */ 8 * MAX_MEMTABLE_BYTES)) {
      for (int index = 0; index < 8; index++) {
        databases.add(GroupDatabase.open(Files.createTempDirectory(directory, ""), null, options));
        databases
            .getLast()
            .writeChanges(
                writer -> {
                  for (byte key = 0; key < 100; key++) {
                    writer.put(new byte[] {key}, VALUE);
                    memtableSizes.add(options.getMemtableBytes());
                  }
                });
      }
      for (GroupDatabase database : databases) {
        try (database;
            StorageView view = database.createView(_ -> {})) {
          assertThat(view.get(new byte[] {99})).isEqualTo(VALUE);
        }
      }
    }
    assertThat(memtableSizes)
        .anyMatch(size -> size > 1 << 20)
        .allMatch(size -> size <= MAX_MEMTABLE_BYTES);
  }
}
