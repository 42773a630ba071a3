package dev.leasehold.admin.data;

import dev.leasehold.object.bulk.CheckedBatch;
import dev.leasehold.object.bulk.ImportBatch;
import dev.leasehold.object.bulk.ImportRelease;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks and imports batches of lines. Workers convert them, except a batch with a long line: JSON
 * can be many times the size of its object, and exceed a request's limit.
 */
final class LineConverter {
  private static final int MAX_SENT_LINE_BYTES = 4 * LineReader.BATCH_BYTES;

  private final DataClient client;
  private @Nullable ImportRelease release;

  LineConverter(DataClient client) {
    this.client = client;
  }

  CheckedBatch checkLines(ImportBatch batch) throws IOException, InterruptedException {
    return batch.lines().stream().anyMatch(LineConverter::isLongLine)
        ? CheckedBatch.checkLines(batch, getOrFetchRelease())
        : client.sendRequest(
            DataRoute.CHECK_LINES, new ImportBatch(batch.lines(), getOrFetchRelease()));
  }

  ShardResponse.Imported importLines(ImportBatch batch) throws IOException, InterruptedException {
    List<String> existingIds = new ArrayList<>();
    List<ImportBatch.Line> shortLines = new ArrayList<>();
    for (ImportBatch.Line line : batch.lines()) {
      if (isLongLine(line)) {
        existingIds.addAll(importInParts(line));
      } else {
        shortLines.add(line);
      }
    }
    existingIds.addAll(
        client
            .sendRequest(DataRoute.IMPORT_LINES, new ImportBatch(shortLines, getOrFetchRelease()))
            .existingObjectIds());
    return new ShardResponse.Imported(existingIds);
  }

  /**
   * Lists the objects that are not stored exactly as {@code lines}, none of them long, import them.
   */
  List<String> findDifferingObjects(List<ImportBatch.Line> lines)
      throws IOException, InterruptedException {
    return lines.isEmpty()
        ? List.of()
        : client
            .sendRequest(
                DataRoute.FIND_DIFFERING_OBJECTS, new ImportBatch(lines, getOrFetchRelease()))
            .existingObjectIds();
  }

  /** Returns the ID if it exists already. */
  private List<String> importInParts(ImportBatch.Line line)
      throws IOException, InterruptedException {
    for (ShardRequest.ImportedObject part :
        line.buildParts(getOrFetchRelease(), LineReader.BATCH_BYTES)) {
      List<String> existingIds =
          client
              .sendRequest(DataRoute.IMPORT_OBJECTS, new ShardRequest.ImportObjects(List.of(part)))
              .existingObjectIds();
      if (!existingIds.isEmpty()) {
        return existingIds;
      }
    }
    return List.of();
  }

  static boolean isLongLine(ImportBatch.Line line) {
    return isSentInParts(
        line.json().length, line.inventory().stream().map(ImportBatch.HeldItem::id));
  }

  static boolean isSentInParts(int lineBytes, Stream<String> itemIds) {
    return lineBytes + itemIds.mapToLong(String::length).sum() > MAX_SENT_LINE_BYTES;
  }

  /** A later deployment must not change the default {@code stateVersion} of the remaining lines. */
  private synchronized ImportRelease getOrFetchRelease() throws IOException, InterruptedException {
    if (release == null) {
      release = client.sendRequest(DataRoute.READ_RELEASE, new ShardResponse.Done());
    }
    return release;
  }
}
