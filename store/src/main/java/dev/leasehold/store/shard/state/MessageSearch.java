package dev.leasehold.store.shard.state;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.protocol.release.RuntimeTypes;
import dev.leasehold.protocol.shard.ChainRoot;
import dev.leasehold.protocol.shard.ChannelMessage;
import dev.leasehold.protocol.shard.ShardResponse.MessageSearchPage;
import dev.leasehold.protocol.shard.ShardResponse.QueuedRequest;
import dev.leasehold.protocol.shard.ShardResponse.SegmentWrite;
import dev.leasehold.protocol.shard.ShardResponse.SegmentWritePage;
import dev.leasehold.store.group.StorageView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Searches one page of a checkpoint's unconsumed messages for a request of given methods. */
public final class MessageSearch {
  private static final int PAGE_BYTES = 8 << 20;

  /** In ascending order. */
  private static final byte[] PREFIXES = {
    StorageKeys.MESSAGE, StorageKeys.RECENT_MESSAGES, StorageKeys.METADATA, StorageKeys.OUTBOX
  };

  private final StorageView view;
  private final Set<String> methods;

  /** Unless null, it takes every match, and the search continues. */
  private @Nullable List<SegmentWrite> segmentWrites;

  private @Nullable QueuedRequest match;
  private byte[] lastKey = StorageKeys.EMPTY;
  private long scannedBytes;

  // The messages of one send are consecutive, and share their content.
  private byte[] contentKey = StorageKeys.EMPTY;
  private byte[] content = StorageKeys.EMPTY;

  /** {@code methods} have the form {@code type.method}. */
  public MessageSearch(StorageView view, List<String> methods) {
    this.view = view;
    this.methods = Set.copyOf(methods);
  }

  public static SegmentWritePage readSegmentWrites(StorageView view, byte[] afterKey) {
    MessageSearch search = new MessageSearch(view, List.of(RuntimeTypes.SEGMENT.name() + ".store"));
    List<SegmentWrite> writes = new ArrayList<>();
    search.segmentWrites = writes;
    return new SegmentWritePage(writes, search.searchPage(afterKey).lastKey());
  }

  public MessageSearchPage searchPage(byte[] afterKey) {
    for (byte prefix : PREFIXES) {
      if (afterKey.length > 0 && afterKey[0] > prefix) {
        continue;
      }
      view.scan(
          afterKey.length > 0 && afterKey[0] == prefix
              ? StorageKeys.getSuccessor(afterKey)
              : StorageKeys.getFirstKey(prefix),
          StorageKeys.getEndKey(prefix),
          this::searchEntry);
      if (match != null) {
        break;
      }
      if (scannedBytes >= PAGE_BYTES) {
        return new MessageSearchPage(null, lastKey);
      }
    }
    return new MessageSearchPage(match, StorageKeys.EMPTY);
  }

  /** Returns whether the page continues. */
  private boolean searchEntry(byte[] key, byte[] value) {
    lastKey = key;
    scannedBytes += key.length + value.length;
    switch (key[0]) {
      case StorageKeys.MESSAGE -> checkRow(key, MessageRow.CODEC.decode(value));
      case StorageKeys.RECENT_MESSAGES ->
          RecentMessagePages.readEntry(key, value, (batch, index, _) -> checkMessage(batch, index));
      case StorageKeys.METADATA ->
          ShardMetadata.decode(value)
              .outboxes()
              .forEach(outbox -> outbox.recentChunks().forEach(this::checkChunk));
      default -> checkChunk(Outbox.decodeValue(value).chunk());
    }
    return match == null && scannedBytes < PAGE_BYTES;
  }

  private void checkRow(byte[] key, MessageRow row) {
    byte[] sharedKey =
        MessageRow.encodeKey(StorageKeys.CONTENT, MessageRow.decodeKey(key), row.contentIndex());
    if (row.content().length > 0) {
      content = row.content();
    } else if (!Arrays.equals(sharedKey, contentKey)) {
      content = requireNonNull(view.get(sharedKey));
      scannedBytes += content.length;
    }
    contentKey = sharedKey;
    checkContent(row.target());
  }

  private void checkChunk(ChannelMessage.Chunk chunk) {
    MessageBatch batch = ChunkParser.parseChunk(/* sourceShardId= */ 0, chunk);
    for (int index = 0; index < batch.size; index++) {
      checkMessage(batch, index);
    }
  }

  private void checkMessage(MessageBatch batch, int index) {
    if (index == 0 || batch.getContentIndex(index) != batch.getContentIndex(index - 1)) {
      content = batch.copyContent(index);
    }
    checkContent(batch.getObjectId(index));
  }

  private void checkContent(String target) {
    try {
      ByteReader input = new ByteReader(content);
      String sender = input.readString();
      ChainRoot.readPrefix(input, sender);
      String method = ChainRoot.readRequestMethod(input);
      if (method != null && methods.contains(ObjectIds.getType(target) + "." + method)) {
        if (segmentWrites == null) {
          match = new QueuedRequest(sender, target, method);
        } else {
          // The arguments of a request follow its method.
          segmentWrites.add(new SegmentWrite(target, input.readBytes()));
        }
      }
    } catch (DecodingException _) {
      // No release can run this message, so it must not prevent a deployment.
    }
  }
}
