package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.LogPosition;
import dev.leasehold.protocol.shard.MoveStep;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.ObjectImage;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.shard.state.ObjectLogs;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.store.shard.state.StoredObject;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Objects and rows as the sequencer has read them at one instant. A reader thread then adds their
 * stored segments, and splits them into pages.
 */
final class CopiedBatch {
  private static final int PAGE_BYTES = 1 << 20;

  /** Bounds what the sequencer copies in one step. */
  private static final int MAX_COPIED_BYTES = 2 << 20;

  /** The size that a header counts as. */
  private static final int HEADER_BYTES = 64;

  /** The destination has the log up to {@code logOffset}. */
  private record Image(
      ObjectLogs.PartialImage log,
      int groupKey,
      long logOffset,
      long logStartVersion,
      List<byte[]> events,
      byte[] indexKeys) {}

  record Page(List<MoveStep.ObjectPart> objects, List<ShardResponse.StorageEntry> rows) {}

  private final ArrayDeque<Image> images = new ArrayDeque<>();
  private List<ShardResponse.StorageEntry> rows = new ArrayList<>();
  private long copiedBytes;
  private int itemCount;

  // The log of the first image from its offset on, and the part of that in earlier pages.
  private ObjectLogs.@Nullable PartialImage remainingLog;
  private int sentSegmentCount;
  private long sentBytes;

  boolean isFull() {
    return copiedBytes >= MAX_COPIED_BYTES;
  }

  /** Returns whether no further page follows. */
  boolean isEmpty() {
    return images.isEmpty() && rows.isEmpty();
  }

  int getItemCount() {
    return itemCount;
  }

  void addRow(ShardResponse.StorageEntry row) {
    rows.add(row);
    copiedBytes += row.key().length + row.value().length;
    itemCount++;
  }

  /** Adds what the destination lacks of {@code object}, and records that in {@code changed}. */
  void addObject(ShardState state, StoredObject object, ChangedRows.ChangedObject changed) {
    LogPosition current = object.getLogPosition();
    LogPosition copied = changed.copiedLog;
    long logOffset =
        copied != null && current.extendsVersion(copied.version()) ? copied.logLength() : 0;
    ObjectLogs.PartialImage log = state.objects.readPartialImage(object, logOffset);
    List<byte[]> events =
        state.readEvents(object, changed.copiedEventCount).stream()
            .map(GatewayMessage.Event::payload)
            .toList();
    images.addLast(
        new Image(
            log,
            object.getGroupKey(),
            logOffset,
            current.startVersion(),
            events,
            state.objects.indexKeys.getKeys(object.getHandle())));
    changed.copiedLog = current;
    changed.copiedEventCount = object.getEventCount();
    copiedBytes += log.countTailBytes() + events.stream().mapToLong(event -> event.length).sum();
    itemCount++;
  }

  /** {@code view} must be the checkpoint of the instant at which the objects were added. */
  Page readPage(StorageView view) {
    List<MoveStep.ObjectPart> parts = new ArrayList<>();
    for (long freeBytes = PAGE_BYTES; freeBytes > 0 && !images.isEmpty(); ) {
      parts.add(readPart(view, freeBytes));
      freeBytes -=
          HEADER_BYTES
              + parts.getLast().indexKeys().length
              + parts.getLast().segments().stream().mapToLong(segment -> segment.length).sum();
    }
    Page page = new Page(parts, rows);
    rows = List.of();
    return page;
  }

  private MoveStep.ObjectPart readPart(StorageView view, long maxBytes) {
    Image image = images.getFirst();
    if (remainingLog == null) {
      remainingLog =
          image.logOffset() == 0 ? image.log() : image.log().readSuffix(view, image.logOffset());
    }
    ObjectImage part = remainingLog.readSegments(view, sentSegmentCount, sentBytes, maxBytes);
    ObjectHeader header = part.header();
    long logOffset = image.logOffset() + sentBytes;
    sentSegmentCount += part.log().size();
    sentBytes += part.countLogBytes();
    if (sentBytes < remainingLog.countLogBytes()) {
      // No executor may take an incomplete log for that of a version.
      return new MoveStep.ObjectPart(
          ObjectHeader.createEmpty(header.objectId(), header.epoch()),
          0,
          0,
          logOffset,
          part.log(),
          List.of());
    }
    images.removeFirst();
    remainingLog = null;
    sentSegmentCount = 0;
    sentBytes = 0;
    return new MoveStep.ObjectPart(
        header,
        image.groupKey(),
        image.logStartVersion(),
        logOffset,
        part.log(),
        image.events(),
        image.indexKeys());
  }
}
