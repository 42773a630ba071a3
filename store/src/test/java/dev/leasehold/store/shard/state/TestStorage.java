package dev.leasehold.store.shard.state;

import dev.leasehold.store.group.Checkpoint;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.group.StorageWriter;
import dev.leasehold.store.storage.DatabaseOptions;
import dev.leasehold.store.storage.GroupDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/** A database that tests write checkpoints to. */
final class TestStorage implements AutoCloseable {
  private final DatabaseOptions options = new DatabaseOptions();
  private final GroupDatabase database;

  TestStorage(Path directory) throws IOException {
    database = GroupDatabase.open(Files.createDirectories(directory), null, options);
  }

  /** The caller closes the view. */
  StorageView createView() {
    return database.createView(_ -> {});
  }

  void writeCheckpoint(Checkpoint checkpoint) throws IOException {
    checkpoint.finishCapture();
    database.writeChanges(checkpoint::writeTo);
  }

  void writeChanges(Consumer<StorageWriter> changes) {
    database.writeChanges(changes);
  }

  @Override
  public void close() throws IOException {
    database.close();
    options.close();
  }
}
