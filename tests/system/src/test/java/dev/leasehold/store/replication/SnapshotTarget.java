package dev.leasehold.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.fuzz.DamagedFilesTarget;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.peer.ReplicaId;
import dev.leasehold.store.storage.DatabaseOptions;
import dev.leasehold.store.storage.GroupDatabase;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A replica's snapshot: JRaft's metadata and RocksDB's files. */
public final class SnapshotTarget extends DamagedFilesTarget {
  private static final List<ReplicaId> VOTERS =
      List.of(new ReplicaId("a", 0), new ReplicaId("b", 0));
  private static final int KEY_COUNT = 20;

  private final DatabaseOptions options = new DatabaseOptions();

  public SnapshotTarget(Path directory) {
    super(directory);
  }

  @Override
  protected void writeFiles(Path directory) throws IOException {
    ReplicaFiles.seedReplica(
        directory,
        VOTERS,
        options,
        writer -> {
          for (byte key = 1; key <= KEY_COUNT; key++) {
            writer.put(new byte[] {key}, new byte[] {key, key});
          }
        });
  }

  @Override
  protected void verifyFiles(Path directory) throws IOException {
    try (ReplicaFiles files = new ReplicaFiles(directory, options, Runnable::run, _ -> {});
        var reader = Snapshots.openStorage(files.getSnapshotDirectory()).open();
        GroupDatabase database = files.openDatabase(reader);
        StorageView view = database.createView(_ -> {})) {
      database.verifyChecksums();
      assertThat(files.createReport())
          .isEqualTo(new RecoveryReport(1, new LogPosition(1, 1), VOTERS, List.of()));
      for (byte key = 1; key <= KEY_COUNT; key++) {
        assertThat(view.get(new byte[] {key})).containsExactly(key, key);
      }
    }
  }
}
