package dev.leasehold.admin.data;

import dev.leasehold.object.bulk.CheckedBatch;
import dev.leasehold.object.bulk.ImportBatch;
import dev.leasehold.object.bulk.ImportRelease;
import dev.leasehold.protocol.shard.ShardResponse;
import java.io.IOException;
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
    return hasLongLine(batch)
        ? CheckedBatch.checkLines(batch, getOrFetchRelease())
        : client.sendRequest(
            DataRoute.CHECK_LINES, new ImportBatch(batch.lines(), getOrFetchRelease()));
  }

  ShardResponse.Imported importLines(ImportBatch batch) throws IOException, InterruptedException {
    return hasLongLine(batch)
        ? client.sendRequest(DataRoute.IMPORT_OBJECTS, batch.buildObjects(getOrFetchRelease()))
        : client.sendRequest(
            DataRoute.IMPORT_LINES, new ImportBatch(batch.lines(), getOrFetchRelease()));
  }

  private static boolean hasLongLine(ImportBatch batch) {
    return batch.lines().stream().anyMatch(line -> line.json().length > MAX_SENT_LINE_BYTES);
  }

  /** A later deployment must not change the default {@code stateVersion} of the remaining lines. */
  private synchronized ImportRelease getOrFetchRelease() throws IOException, InterruptedException {
    if (release == null) {
      release = client.sendRequest(DataRoute.READ_RELEASE, new ShardResponse.Done());
    }
    return release;
  }
}
