package dev.leasehold.admin.data;

import dev.leasehold.object.bulk.CheckedBatch;
import dev.leasehold.object.bulk.ImportBatch;
import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.protocol.shard.ShardResponse;
import java.io.IOException;

/**
 * Checks and imports batches of lines. Workers convert them, except a batch with a long line: JSON
 * can be many times the size of its object, and exceed a request's limit.
 */
final class LineConverter {
  private static final int MAX_SENT_LINE_BYTES = 4 * LineReader.BATCH_BYTES;

  private LineConverter() {}

  static CheckedBatch checkLines(DataClient client, ImportBatch batch)
      throws IOException, InterruptedException {
    return hasLongLine(batch)
        ? CheckedBatch.checkLines(batch, fetchManifest(client))
        : client.sendRequest(DataRoute.CHECK_LINES, batch);
  }

  static ShardResponse.Imported importLines(DataClient client, ImportBatch batch)
      throws IOException, InterruptedException {
    return hasLongLine(batch)
        ? client.sendRequest(DataRoute.IMPORT_OBJECTS, batch.buildObjects(fetchManifest(client)))
        : client.sendRequest(DataRoute.IMPORT_LINES, batch);
  }

  private static boolean hasLongLine(ImportBatch batch) {
    return batch.lines().stream().anyMatch(line -> line.json().length > MAX_SENT_LINE_BYTES);
  }

  private static ReleaseManifest fetchManifest(DataClient client)
      throws IOException, InterruptedException {
    return client.sendRequest(DataRoute.READ_MANIFEST, new ShardResponse.Done());
  }
}
