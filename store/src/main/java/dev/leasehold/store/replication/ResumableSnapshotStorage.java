package dev.leasehold.store.replication;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotWriter;
import dev.leasehold.store.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the complete table files of an interrupted snapshot copy. JRaft 1.4.1 can skip the files
 * that a replica already has, but deletes them when a copy fails.
 */
final class ResumableSnapshotStorage extends LocalSnapshotStorage {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResumableSnapshotStorage.class);

  private final Path copyDirectory;
  private final RaftOptions options;

  ResumableSnapshotStorage(ReplicaFiles files, RaftOptions options) {
    super(files.getSnapshotDirectory().toString(), files.getCopyDirectory().toString(), options);
    this.copyDirectory = files.getCopyDirectory();
    this.options = options;
  }

  @Override
  public @Nullable SnapshotWriter create(boolean fromEmpty) {
    if (fromEmpty) {
      return super.create(true);
    }
    LocalSnapshotWriter writer =
        new LocalSnapshotWriter(copyDirectory.toString(), this, options) {
          @Override
          public void close() throws IOException {
            // After a write error, the disk may need the space.
            close(/* keepDataOnError= */ getCode() != RaftError.EIO.getNumber());
          }
        };
    try {
      if (writer.init(null)) {
        deleteIncompleteFiles(writer);
        return writer;
      }
    } catch (IOException error) {
      LOGGER.warn("Cannot resume the copy in {}: {}", copyDirectory, error.toString());
    }
    return super.create(true);
  }

  /** After one file has failed, JRaft lists each further one as copied. */
  private void deleteIncompleteFiles(LocalSnapshotWriter writer) throws IOException {
    for (String name : List.copyOf(writer.listFiles())) {
      Path file = copyDirectory.resolve(name);
      if (!(writer.getFileMeta(name) instanceof LocalFileMeta expected
          && expected.hasChecksum()
          && Files.exists(file)
          && expected.getChecksum().equals(Snapshots.describeFile(file).getChecksum()))) {
        writer.removeFile(name);
      }
    }
    for (Path file : DurableFiles.listDirectory(copyDirectory)) {
      if (writer.getFileMeta(file.getFileName().toString()) == null) {
        DurableFiles.deleteRecursively(file);
      }
    }
  }
}
