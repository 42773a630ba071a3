package dev.leasehold.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.log.LogRecord;
import dev.leasehold.store.log.SegmentLog;
import dev.leasehold.store.storage.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** A Raft log of three segments. Its tail may be lost, but no record may change. */
final class SegmentTarget extends DamagedFilesTarget {
  private static final int LAST_INDEX = 18;

  SegmentTarget(Path directory) {
    super(directory);
  }

  @Override
  protected void writeFiles(Path directory) throws IOException {
    for (int index = 1; index <= LAST_INDEX; ) {
      try (SegmentLog log = SegmentLog.open(directory, Runnable::run)) {
        for (int batchCount = 0; batchCount < 3; batchCount++, index += 2) {
          log.appendRecords(List.of(createRecord(index), createRecord(index + 1)));
        }
      }
    }
    // Fixed names make findings reproducible, and short files put most edits near the records.
    for (Path file : DurableFiles.listDirectory(directory)) {
      byte[] content = Arrays.copyOf(Files.readAllBytes(file), 4500);
      Files.write(directory.resolve(ByteBuffer.wrap(content).getLong(8) + ".segment"), content);
      Files.delete(file);
    }
  }

  @Override
  protected void verifyFiles(Path directory) throws IOException {
    try (SegmentLog log = SegmentLog.open(directory, Runnable::run)) {
      assertThat(log.getLastIndex()).isLessThanOrEqualTo(LAST_INDEX);
      for (long index = log.getFirstIndex(); index <= log.getLastIndex(); index++) {
        assertThat(log.readRecord(index)).isEqualTo(createRecord(index));
      }
    }
  }

  private static LogRecord createRecord(long index) {
    return new LogRecord(
        index, index / 4, index % 5 == 0, ByteBuffer.wrap(("entry " + index).getBytes(UTF_8)));
  }
}
