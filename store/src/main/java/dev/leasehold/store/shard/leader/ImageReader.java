package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.shard.ObjectImage;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.shard.state.ObjectLogs;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads pages of objects with their logs. A large log spans several pages, and is kept as it was at
 * the first until the last is read.
 */
final class ImageReader {
  /** A page selects no further object once it has this much. */
  static final int PAGE_BYTES = 1 << 20;

  private static final int LOG_PART_BYTES = 4 << 20;
  private static final long IDLE_TIMEOUT_NANOS = 60_000_000_000L;
  private static final long SWEEP_INTERVAL_MILLIS = 10_000;
  private static final int HEAP_DIVISOR = 8;

  private final LeaderTerm term;
  private final long maxCopiedBytes;
  private final Map<Long, OpenRead> reads = new HashMap<>();
  private long lastReadId;

  private static final class OpenRead {
    final StorageView view;
    volatile ObjectLogs.@Nullable PartialImage lastImage;
    long lastUseNanos;

    OpenRead(StorageView view, long nowNanos) {
      this.view = view;
      lastUseNanos = nowNanos;
    }

    long countCopiedBytes() {
      ObjectLogs.PartialImage image = lastImage;
      return image == null ? 0 : image.countTailBytes();
    }
  }

  ImageReader(LeaderTerm term, long heapBytes) {
    this.term = term;
    maxCopiedBytes = heapBytes / HEAP_DIVISOR;
    // A request that is resent after an election must not name a read of this term.
    lastReadId = HashCommon.mix(term.loop.getNanoTime()) >>> 2;
    term.scheduleRepeating(SWEEP_INTERVAL_MILLIS, this::closeIdleReads);
  }

  /** Returns whether the unsaved part of a log with {@code logBytes} may be copied now. */
  boolean canCopyLog(long logBytes) {
    return logBytes <= LOG_PART_BYTES
        || reads.values().stream().mapToLong(OpenRead::countCopiedBytes).sum() <= maxCopiedBytes;
  }

  /** {@code selector} runs on a reader thread, and must stop at {@link #PAGE_BYTES}. */
  void readPage(
      StorageView view,
      Function<StorageView, List<ObjectLogs.PartialImage>> selector,
      Consumer<ShardResponse> callback) {
    long readId = ++lastReadId;
    OpenRead read = new OpenRead(view.retain(), term.loop.getNanoTime());
    reads.put(readId, read);
    term.readInBackground(
        view,
        retained -> {
          List<ObjectLogs.PartialImage> images = selector.apply(retained);
          read.lastImage = images.isEmpty() ? null : images.getLast();
          return images.stream()
              .map(image -> image.readSegments(retained, 0, 0, LOG_PART_BYTES))
              .toList();
        },
        parts -> callback.accept(completePage(readId, read, 0, parts)));
  }

  void continueLog(ShardRequest.ContinueLog request, Consumer<ShardResponse> callback) {
    OpenRead read = reads.get(request.readId());
    ObjectLogs.PartialImage image = read == null ? null : read.lastImage;
    if (read == null || image == null) {
      callback.accept(
          new ShardResponse.Failure(
              ErrorCode.UNAVAILABLE,
              "Shard "
                  + term.shardId
                  + " has no read "
                  + request.readId()
                  + ": it timed out, or the leader changed"));
      return;
    }
    read.lastUseNanos = term.loop.getNanoTime();
    term.readInBackground(
        read.view,
        view ->
            image.readSegments(view, request.segmentCount(), request.byteCount(), LOG_PART_BYTES),
        part ->
            callback.accept(
                completePage(request.readId(), read, request.byteCount(), List.of(part))));
  }

  void close() {
    List.copyOf(reads.keySet()).forEach(this::closeRead);
  }

  private ShardResponse completePage(
      long readId, OpenRead read, long skippedBytes, List<ObjectImage> parts) {
    ObjectLogs.PartialImage image = read.lastImage;
    if (image != null && skippedBytes + parts.getLast().countLogBytes() < image.countLogBytes()) {
      return new ShardResponse.ImagePage(parts, readId);
    }
    closeRead(readId);
    return new ShardResponse.ImagePage(parts, 0);
  }

  private void closeIdleReads() {
    new HashMap<>(reads)
        .forEach(
            (readId, read) -> {
              if (term.loop.getNanoTime() - read.lastUseNanos > IDLE_TIMEOUT_NANOS) {
                closeRead(readId);
              }
            });
  }

  private void closeRead(long readId) {
    OpenRead read = reads.remove(readId);
    if (read != null) {
      read.view.close();
    }
  }
}
