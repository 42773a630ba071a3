package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.shard.ChainRoot;
import dev.leasehold.protocol.shard.TurnInput;
import org.jspecify.annotations.Nullable;

/** A message to the object of this shard with this key. Any thread may read its final fields. */
public final class InboxMessage extends ObjectKey {
  private static final long UNCOMMITTED = 0;
  private static final long REMOVED = -1;

  public final TurnInput.MessageId id;

  /**
   * See {@link dev.leasehold.protocol.shard.Delivery.ObjectMessage}. Targets of one send share it.
   */
  public final byte[] content;

  /** Saves the sequencer a cache miss at {@link #content}. */
  public final int contentLength;

  /** See {@link ChainRoot#isRequest}. */
  public final boolean isRequest;

  /** The {@code index} of the first message that shares {@link #content}. */
  final int contentIndex;

  /** Not replicated: the leader's entry for the message, which saves it a second lookup. */
  public @Nullable Attachment attachment;

  /** The rank among the shard's messages while this instance is in the {@link MessageTable}. */
  private long position = UNCOMMITTED;

  public interface Attachment {
    /** Reads what the message's consumption will need. The result has no meaning. */
    int readCacheLines();
  }

  InboxMessage(TurnInput.MessageId id, ObjectKey target, byte[] content, int contentIndex) {
    super(target);
    this.id = id;
    this.content = content;
    this.contentIndex = contentIndex;
    contentLength = content.length;
    ByteReader input = new ByteReader(content);
    input.skipBytes(input.readLength());
    isRequest = input.hasRemaining() && ChainRoot.isRequest(input.readByte());
  }

  public boolean isCommitted() {
    return position > UNCOMMITTED;
  }

  /** Returns whether the message was consumed, moved to storage, or rejected with its record. */
  public boolean isRemoved() {
    return position == REMOVED;
  }

  long getPosition() {
    return position;
  }

  void markCommitted(long newPosition) {
    if (position != UNCOMMITTED) {
      throw new IllegalStateException("%s already has position %d".formatted(id, position));
    }
    position = newPosition;
  }

  void markRemoved() {
    position = REMOVED;
  }
}
