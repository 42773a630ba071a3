package dev.leasehold.admin.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.protocol.release.RuntimeTypes;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.ObjectImage;
import dev.leasehold.protocol.shard.ShardResponse;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The segments whose entries are in unconsumed messages of a cut. Their queue has removed those
 * entries from its own state, so an export must apply the messages.
 */
final class PendingSegments {
  private record PendingState(long firstOffset, Spool.Slice json) {}

  private final Spool spool;
  private final NavigableMap<byte[], PendingState> statesByKey =
      new TreeMap<>(Arrays::compareUnsigned);

  PendingSegments(Spool spool) {
    this.spool = spool;
  }

  void readWrites(WorldCut cut) throws IOException, InterruptedException {
    for (int shardId : cut.getShardMap().getShardIds()) {
      byte[] lastKey = {};
      do {
        ShardResponse.SegmentWritePage page = cut.readSegmentWrites(shardId, lastKey);
        for (ShardResponse.SegmentWrite write : page.writes()) {
          byte[] key = write.objectId().getBytes(UTF_8);
          long firstOffset = findFirstOffset(write.state());
          PendingState other = statesByKey.get(key);
          // A queue reuses a segment only for later entries.
          if (firstOffset > (other == null ? -1 : other.firstOffset())) {
            statesByKey.put(key, new PendingState(firstOffset, spool.appendValue(write.state())));
          }
        }
        lastKey = page.lastKey();
      } while (lastKey.length > 0);
    }
  }

  /**
   * Removes the first segment if its UTF-8 ID precedes {@code endKey}, which may be null for any.
   */
  @Nullable ObjectImage takeSegmentBefore(byte @Nullable [] endKey) throws IOException {
    var first =
        (endKey == null ? statesByKey : statesByKey.headMap(endKey, false)).pollFirstEntry();
    return first == null
        ? null
        : createImage(new String(first.getKey(), UTF_8), first.getValue(), 1);
  }

  /** Returns {@code image} after its pending write, if it has one. {@code key} is its UTF-8 ID. */
  ObjectImage applyWrite(byte[] key, ObjectImage image) throws IOException {
    PendingState pending = statesByKey.remove(key);
    if (pending == null) {
      return image;
    }
    String objectId = image.header().objectId();
    if ((image.header().flags() & ObjectFlags.EXISTS) == 0) {
      return createImage(objectId, pending, 1);
    }
    ObjectLog log = ObjectLog.load(objectId, image.log());
    return pending.firstOffset() > findFirstOffset(log.getScript().getStateJson())
        ? createImage(objectId, pending, log.getVersion() + 1)
        : image;
  }

  private ObjectImage createImage(String objectId, PendingState pending, long version)
      throws IOException {
    ObjectLog log = ObjectLog.createEmpty(objectId);
    log.getScript()
        .setStateJson(spool.readValue(pending.json()), RuntimeTypes.SEGMENT.stateVersion());
    return new ObjectImage(
        new ObjectHeader(objectId, 0, 0, 0, 0, ObjectFlags.EXISTS, 0, 0, 0, null),
        List.of(log.encodeChanges(version, version, List.of())));
  }

  /** Returns -1 if the segment has no entries. */
  private static long findFirstOffset(byte[] stateJson) throws IOException {
    JsonNode state = AdminClient.JSON.readTree(stateJson);
    return state.path("entries").isEmpty() ? -1 : state.path("from").asLong();
  }
}
