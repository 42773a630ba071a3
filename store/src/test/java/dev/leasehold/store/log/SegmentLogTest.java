package dev.leasehold.store.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.store.storage.CorruptDataException;
import dev.leasehold.store.storage.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentLogTest {
  private Path directory;

  @BeforeEach
  void createDirectory(@TempDir Path parent) throws IOException {
    directory = Files.createDirectory(parent.resolve("log"));
  }

  private SegmentLog openLog() throws IOException {
    return SegmentLog.open(directory, Runnable::run);
  }

  private static LogRecord createRecord(long index, long term, int length) {
    byte[] payload = new byte[length];
    new Random(index * 31 + term).nextBytes(payload);
    return new LogRecord(index, term, index % 7 == 0, ByteBuffer.wrap(payload));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void matchesModelAcrossTruncationsAndRestarts(long seed) throws IOException {
    Random random = new Random(seed);
    NavigableMap<Long, LogRecord> model = new TreeMap<>();
    SegmentLog log = openLog();
    long firstIndex = 1;
    long nextIndex = 1;
    for (int term = 1; term <= 250; term++) {
      int choice = random.nextInt(20);
      if (choice < 12) {
        List<LogRecord> batch = new ArrayList<>();
        for (int count = 1 + random.nextInt(3); count > 0; count--) {
          batch.add(createRecord(nextIndex++, term, random.nextInt(1 << random.nextInt(20))));
          model.put(batch.getLast().index(), batch.getLast());
        }
        log.appendRecords(batch);
      } else if (choice < 14) {
        nextIndex = random.nextLong(firstIndex, nextIndex + 1);
        model.tailMap(nextIndex).clear();
        log.truncateSuffix(nextIndex - 1);
      } else if (choice < 16) {
        firstIndex = random.nextLong(firstIndex, nextIndex + 2);
        nextIndex = Math.max(nextIndex, firstIndex);
        log.truncatePrefix(firstIndex);
      } else if (choice < 17) {
        firstIndex = random.nextLong(firstIndex, nextIndex + 2);
        nextIndex = firstIndex;
        model.clear();
        log.resetLog(firstIndex);
      } else {
        log.close();
        log = openLog();
        assertThat(log.getRecoveredConfigurationIndexes())
            .isEqualTo(
                model.tailMap(log.getFirstIndex()).keySet().stream()
                    .filter(index -> index % 7 == 0)
                    .toList());
      }
      assertThat(log.getFirstIndex()).isLessThanOrEqualTo(firstIndex);
      assertThat(log.getLastIndex()).isEqualTo(nextIndex - 1);
      for (long index = log.getFirstIndex(); index <= nextIndex; index++) {
        assertThat(log.readRecord(index)).isEqualTo(model.get(index));
      }
    }
    log.close();
  }

  /**
   * Writes batches {1}, {2, 3, 4} of equal records and flips a bit in the record at {@code
   * damagedIndex}.
   */
  private void writeDamagedLog(int damagedIndex, int offsetInRecord) throws IOException {
    try (SegmentLog log = openLog()) {
      log.appendRecords(List.of(createRecord(1, 1, 75)));
      log.appendRecords(
          List.of(createRecord(2, 1, 75), createRecord(3, 1, 75), createRecord(4, 1, 75)));
    }
    for (Path file : DurableFiles.listDirectory(directory)) {
      byte[] content = Files.readAllBytes(file);
      content[Segment.FIRST_RECORD_OFFSET + (damagedIndex - 1) * 100 + offsetInRecord] ^= 1;
      Files.write(file, content);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4, 15, 24, 99})
  void discardsTornBatchWithoutRevivingItsRemainder(int offsetInRecord) throws IOException {
    writeDamagedLog(2, offsetInRecord);
    try (SegmentLog log = openLog()) {
      assertThat(log.getLastIndex()).isEqualTo(1);
      log.appendRecords(List.of(createRecord(2, 2, 75)));
    }
    try (SegmentLog log = openLog()) {
      assertThat(log.readLastRecord()).isEqualTo(createRecord(2, 2, 75));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 4, 7, 8, 15, 16, 24, 25, 99})
  void reportsFlippedBitInLastBatchDespiteOlderMarker(int offsetInRecord) throws IOException {
    writeDamagedLog(4, offsetInRecord);
    assertThat(describeLossWithOlderMarker()).contains("flipped bit", "after index 3");
  }

  @Test
  void reportsNoLossForIncompleteUnsyncedBatch() throws IOException {
    writeDamagedLog(4, 99);
    for (Path file : DurableFiles.listDirectory(directory)) {
      byte[] content = Files.readAllBytes(file);
      Arrays.fill(content, Segment.FIRST_RECORD_OFFSET + 350, content.length, (byte) 0);
      Files.write(file, content);
    }
    assertThat(describeLossWithOlderMarker()).isNull();
  }

  private String describeLossWithOlderMarker() throws IOException {
    try (SyncMarker marker = new SyncMarker(directory.resolveSibling("log.synced"))) {
      marker.writePosition(1, 1);
    }
    try (SegmentLog log = openLog()) {
      return log.describeLoss();
    }
  }

  @Test
  void reportsZeroedHeaderOfUsedSegment() throws IOException {
    try (SegmentLog log = openLog()) {
      log.appendRecords(List.of(createRecord(1, 1, 75)));
    }
    for (Path file : DurableFiles.listDirectory(directory)) {
      Files.write(file, new byte[512], StandardOpenOption.WRITE);
    }
    assertThatThrownBy(this::openLog).isInstanceOf(CorruptDataException.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4, 15, 24, 99, -Segment.FIRST_RECORD_OFFSET})
  void reportsDamageBeforeLastBatch(int offsetInRecord) throws IOException {
    writeDamagedLog(1, offsetInRecord);
    assertThatThrownBy(this::openLog).isInstanceOf(CorruptDataException.class);
  }

  @Test
  void checksSegmentsBeforeSnapshotOnlyWhenTheyAreRead() throws IOException {
    for (int index = 1; index <= 3; index++) {
      // Each opening starts a segment.
      try (SegmentLog log = openLog()) {
        log.appendRecords(List.of(createRecord(index, 1, 75)));
      }
    }
    for (Path file : DurableFiles.listDirectory(directory)) {
      try (Segment segment = Segment.open(file)) {
        if (segment != null && segment.firstIndex == 2) {
          byte[] content = Files.readAllBytes(file);
          content[Segment.FIRST_RECORD_OFFSET + 50] ^= 1;
          Files.write(file, content);
        }
      }
    }

    try (SegmentLog log = SegmentLog.open(directory, Runnable::run, 3)) {
      assertThat(log.readRecord(1)).isEqualTo(createRecord(1, 1, 75));
      assertThatThrownBy(() -> log.readRecord(2)).isInstanceOf(CorruptDataException.class);
      assertThat(log.readLastRecord()).isEqualTo(createRecord(3, 1, 75));

      log.truncatePrefix(3);
      log.deleteUnusedFiles();
      assertThat(log.getStoredBytes()).isEqualTo(100);
      assertThat(DurableFiles.listDirectory(directory)).hasSize(1);
    }
  }
}
