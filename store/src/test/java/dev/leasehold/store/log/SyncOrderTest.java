package dev.leasehold.store.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.storage.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Killing a process does not reveal a missing sync, so this test reads the JDK's file events. */
class SyncOrderTest {
  @Test
  void syncsLogBatchesAndMetadataBeforeReturning(@TempDir Path directory) throws IOException {
    Path eventFile = directory.resolve("events.jfr");
    try (SegmentLog log = SegmentLog.open(directory.resolve("log"), Runnable::run);
        Recording recording = new Recording()) {
      appendRecord(log);
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      appendRecord(log);
      appendRecord(log);
      log.setOnlyCopy(true);
      appendRecord(log);
      log.setOnlyCopy(false);
      appendRecord(log);
      DurableFiles.writeChecked(directory.resolve("log/vote"), new byte[1]);
      recording.stop();
      recording.dump(eventFile);
    }

    assertThat(
            RecordingFile.readAllEvents(eventFile).stream()
                .filter(
                    event ->
                        String.valueOf(event.getString("path")).startsWith(directory.toString()))
                .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                .map(event -> event.getString("path").replaceAll(".*/\\d*", "")))
        .containsExactly(
            ".segment",
            ".segment",
            directory.getFileName().toString(),
            ".segment",
            "log.synced",
            ".segment",
            "vote.tmp",
            "log");
  }

  private static void appendRecord(SegmentLog log) throws IOException {
    log.appendRecords(
        List.of(new LogRecord(log.getLastIndex() + 1, 1, false, ByteBuffer.allocate(10))));
  }
}
