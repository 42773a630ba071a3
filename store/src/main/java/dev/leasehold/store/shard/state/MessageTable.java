package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.store.group.Checkpoint;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.group.StorageWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The committed and unconsumed messages to this shard's objects.
 *
 * <p>Nearly all are consumed within milliseconds, and stay in memory. Above a memory limit the
 * oldest move to {@link StoredMessages}. Replicas may have different limits: where a message is
 * kept affects no result.
 */
public final class MessageTable {
  /** The approximate size of a message without its content, in memory or in storage. */
  public static final int MESSAGE_OVERHEAD_BYTES = 256;

  private static final byte[] KEY = StorageKeys.getFirstKey(StorageKeys.RECENT_MESSAGES);

  public final StoredMessages stored;
  private final MessageMap<InboxMessage> recent = new MessageMap<>();
  private final long maxRecentBytes;
  private long recentCount;
  private long recentBytes;
  private long lastPosition;

  @SuppressWarnings("UnusedVariable") // Keeps the JIT from removing prefetching reads.
  private long sink;

  private record Row(long lastPosition, StoredMessages.Totals stored, List<MessageRow> recent) {
    static final Codec<Row> CODEC = Codec.of(Row.class);
  }

  /** An empty {@code content} stands for that of the previous row. */
  private record MessageRow(
      TurnInput.MessageId id, String target, long position, int contentIndex, byte[] content) {}

  MessageTable(StorageView view, OverlayTable overlay, long maxRecentBytes) {
    this.maxRecentBytes = maxRecentBytes;
    byte[] value = view.get(KEY);
    Row row =
        value == null
            ? new Row(0, new StoredMessages.Totals(0, 0), List.of())
            : Row.CODEC.decode(value);
    lastPosition = row.lastPosition();
    stored = new StoredMessages(overlay, row.stored());
    byte[] content = StorageKeys.EMPTY;
    for (MessageRow message : row.recent()) {
      content = message.content().length == 0 ? content : message.content();
      addRecent(
          new InboxMessage(
              message.id(), ObjectKey.of(message.target()), content, message.contentIndex()),
          message.position());
    }
  }

  /** Returns the number of messages that were ever added. */
  public long getAddedCount() {
    return lastPosition;
  }

  public long getCount() {
    return recentCount + stored.getTotals().count();
  }

  /** Returns whether far more messages wait than in normal operation. */
  public boolean hasBacklog() {
    return recentBytes > maxRecentBytes / 4;
  }

  public long getRecentBytes() {
    return recentBytes;
  }

  /** Lists the messages in memory, oldest first. Stored messages are older than these. */
  public List<InboxMessage> listRecentMessages() {
    return recent.listValues();
  }

  void addMessage(InboxMessage message) {
    addRecent(message, ++lastPosition);
  }

  /** Returns false, and changes nothing, unless {@code id} is a message to {@code target}. */
  boolean consumeMessage(TurnInput.MessageId id, StoredObject target, ShardObserver observer) {
    InboxMessage message = recent.get(id);
    if (message == null) {
      boolean wasStored = stored.removeMessage(id, target.id);
      if (wasStored) {
        observer.onStoredMessageConsumed(id);
      }
      return wasStored;
    }
    if (!target.hasKey(message)) {
      return false;
    }
    removeRecent(message);
    observer.onMessageConsumed(message);
    return true;
  }

  /** Brings the messages that {@code records} consume into the processor's cache. */
  void prefetchInputs(List<ParsedRecord> records) {
    long sum = 0;
    for (int index = 0; index < records.size(); index++) {
      InboxMessage message =
          records.get(index).input instanceof TurnInput.MessageId id ? recent.get(id) : null;
      if (message != null) {
        sum += message.low + (message.attachment == null ? 0 : message.attachment.readCacheLines());
      }
    }
    sink = sum;
  }

  /** Moves the oldest messages to storage until the others are within the memory limit. */
  void spillMessages(ShardObserver observer) {
    if (recentBytes > maxRecentBytes) {
      observer.beforeSpill();
    }
    while (recentBytes > maxRecentBytes) {
      InboxMessage message = recent.getFirst();
      stored.addMessage(message);
      removeRecent(message);
      observer.onMessageSpilled(message);
    }
  }

  private void addRecent(InboxMessage message, long position) {
    message.markCommitted(position);
    recent.put(message.id, message);
    recentCount++;
    recentBytes += MESSAGE_OVERHEAD_BYTES + message.contentLength;
  }

  private void removeRecent(InboxMessage message) {
    message.markRemoved();
    recent.remove(message.id);
    recentCount--;
    recentBytes -= MESSAGE_OVERHEAD_BYTES + message.contentLength;
  }

  Checkpoint captureCheckpoint() {
    List<InboxMessage> messages = recent.listValues();
    long[] positions = messages.stream().mapToLong(InboxMessage::getPosition).toArray();
    long capturedPosition = lastPosition;
    StoredMessages.Totals totals = stored.getTotals();
    return new Checkpoint() {
      @Override
      public void writeTo(StorageWriter writer) {
        List<MessageRow> rows = new ArrayList<>();
        byte[] previousContent = StorageKeys.EMPTY;
        for (InboxMessage message : messages) {
          rows.add(
              new MessageRow(
                  message.id,
                  message.toObjectId(),
                  positions[rows.size()],
                  message.contentIndex,
                  Arrays.equals(message.content, previousContent)
                      ? StorageKeys.EMPTY
                      : message.content));
          previousContent = message.content;
        }
        writer.put(KEY, Row.CODEC.encode(new Row(capturedPosition, totals, rows)));
      }

      @Override
      public void complete(StorageView view) {}
    };
  }
}
