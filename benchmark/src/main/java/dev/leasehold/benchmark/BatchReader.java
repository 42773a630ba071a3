package dev.leasehold.benchmark;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.benchmark.access.ClusterApi;
import dev.leasehold.benchmark.load.Parallel;
import dev.leasehold.benchmark.workload.ObjectReader;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** Reads hundreds of objects per request through a query, which leaves out their padding. */
final class BatchReader implements ObjectReader {
  private static final int BATCH_SIZE = 200;
  private static final int MAX_READER_COUNT = 64;

  private final ClusterApi api;
  private final List<String> largeObjects;

  /** {@code largeObjects} are inspected instead, because they could exceed the limits of a turn. */
  BatchReader(ClusterApi api, List<String> largeObjects) {
    this.api = api;
    this.largeObjects = largeObjects;
  }

  @Override
  public void readObjects(List<String> ids, BiConsumer<String, JsonNode> consumer) {
    List<String> smallIds = ids.stream().filter(id -> !largeObjects.contains(id)).toList();
    int batchCount = Math.ceilDiv(smallIds.size(), BATCH_SIZE);
    // The popular objects have adjacent IDs, and together too many items for one result.
    List<List<String>> batches =
        IntStream.range(0, batchCount)
            .mapToObj(
                first ->
                    IntStream.iterate(
                            first, index -> index < smallIds.size(), index -> index + batchCount)
                        .mapToObj(smallIds::get)
                        .toList())
            .toList();
    int readerCount = Math.min(MAX_READER_COUNT, batches.size());
    Parallel.forEachIndex(
        readerCount + 1,
        readerCount + 1,
        readerIndex -> {
          if (readerIndex < readerCount) {
            String reader = "benchmark/reader-" + readerIndex;
            api.call(reader, "update", Map.of()); // A query would not create the reader.
            for (int index = readerIndex; index < batches.size(); index += readerCount) {
              readBatch(reader, batches.get(index), consumer);
            }
          } else {
            ids.stream()
                .filter(largeObjects::contains)
                .forEach(id -> consumer.accept(id, api.inspect(id)));
          }
        });
  }

  private void readBatch(String reader, List<String> ids, BiConsumer<String, JsonNode> consumer) {
    JsonNode snapshots = api.call(reader, "readSnapshots", Map.of("ids", ids));
    for (int index = 0; index < ids.size(); index++) {
      consumer.accept(ids.get(index), snapshots.required(index));
    }
  }
}
