package dev.leasehold.store.shard.state;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The batches that have a committed message in memory, by source and number: a hash table with
 * chaining. Unlike a library's map, it lets a caller prefetch an entry.
 */
final class MessageBatchIndex {
  private static final int BUCKETS_PER_BATCH = 4;

  private @Nullable MessageBatch[] buckets = new MessageBatch[16];
  private int size;

  /** Returns the likely result of {@link #findBatch}, without touching it. */
  @Nullable MessageBatch guessBatch(long sourceId, long batchNumber) {
    return buckets[getBucket(sourceId, batchNumber)];
  }

  @Nullable MessageBatch findBatch(long sourceId, long batchNumber) {
    MessageBatch batch = guessBatch(sourceId, batchNumber);
    while (batch != null && (batch.sourceId != sourceId || batch.batchNumber != batchNumber)) {
      batch = batch.nextInBucket;
    }
    return batch;
  }

  void addBatch(MessageBatch batch) {
    if (findBatch(batch.sourceId, batch.batchNumber) != null) {
      throw new IllegalStateException("The batch of " + batch.getId(0) + " is already present");
    }
    if (++size * BUCKETS_PER_BATCH > buckets.length) {
      List<MessageBatch> batches = listBatches();
      buckets = new MessageBatch[2 * buckets.length];
      batches.forEach(this::linkBatch);
    }
    linkBatch(batch);
  }

  void removeBatch(MessageBatch batch) {
    size--;
    int bucket = getBucket(batch.sourceId, batch.batchNumber);
    MessageBatch previous = requireNonNull(buckets[bucket]);
    if (previous.equals(batch)) {
      buckets[bucket] = batch.nextInBucket;
    } else {
      while (!batch.equals(previous.nextInBucket)) {
        previous = requireNonNull(previous.nextInBucket);
      }
      previous.nextInBucket = batch.nextInBucket;
    }
    setNext(batch, null);
  }

  /** Lists the batches in any order. */
  List<MessageBatch> listBatches() {
    List<MessageBatch> batches = new ArrayList<>(size);
    for (MessageBatch first : buckets) {
      for (MessageBatch batch = first; batch != null; batch = batch.nextInBucket) {
        batches.add(batch);
      }
    }
    return batches;
  }

  private void linkBatch(MessageBatch batch) {
    int bucket = getBucket(batch.sourceId, batch.batchNumber);
    setNext(batch, buckets[bucket]);
    buckets[bucket] = batch;
  }

  /** Avoids a needless write, because socket threads share the batch's cache line. */
  private static void setNext(MessageBatch batch, @Nullable MessageBatch next) {
    if (batch.nextInBucket != null || next != null) {
      batch.nextInBucket = next;
    }
  }

  /** The recent batches of a source share a cache line of buckets. */
  private int getBucket(long sourceId, long batchNumber) {
    return (int) (HashCommon.mix(sourceId) + batchNumber) & (buckets.length - 1);
  }
}
