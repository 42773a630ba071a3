package dev.leasehold.protocol.shard;

import dev.leasehold.protocol.codec.Added;
import dev.leasehold.protocol.codec.Codec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one object did in one turn group. It takes effect as a whole when the shard
 * accepts it. Executors write and shards read the encoding in place, so a new component also needs
 * a change in both.
 *
 * @param version the object's previous version plus 1. Any other value revokes the lease
 * @param release the object's release after this turn; never lower than before
 * @param flags see {@link ObjectFlags}
 * @param wakeTimeMillis wall-clock time of the earliest timer, or 0; restated by every record
 * @param data bytes to append to the object log; may be empty
 * @param events opaque; the shard numbers them from 1 for each object
 * @param deadLetter opaque; stored under {@code (objectId, version)} until an operator deletes it
 * @param indexKeys unless null, replaces the object's {@link
 *     dev.leasehold.protocol.index.IndexKeys}
 */
public record TurnRecord(
    String objectId,
    long epoch,
    long version,
    int release,
    TurnInput input,
    int flags,
    long wakeTimeMillis,
    byte[] data,
    List<OutgoingMessage> messages,
    List<CallReply> replies,
    List<byte[]> events,
    byte @Nullable [] deadLetter,
    @Added byte @Nullable [] indexKeys) {
  /** The time of a connected session's timer: the highest time of a JavaScript date. */
  public static final long NEVER_MILLIS = 8_640_000_000_000_000L;

  public static final Codec<TurnRecord> CODEC = Codec.of(TurnRecord.class);

  /** Creates a record that leaves the index keys unchanged. */
  public TurnRecord(
      String objectId,
      long epoch,
      long version,
      int release,
      TurnInput input,
      int flags,
      long wakeTimeMillis,
      byte[] data,
      List<OutgoingMessage> messages,
      List<CallReply> replies,
      List<byte[]> events,
      byte @Nullable [] deadLetter) {
    this(
        objectId,
        epoch,
        version,
        release,
        input,
        flags,
        wakeTimeMillis,
        data,
        messages,
        replies,
        events,
        deadLetter,
        null);
  }

  /**
   * One payload (see {@link ChainRoot}) for each of {@code targets}, which must be valid IDs.
   * Delivery is exactly once, and FIFO per sender and target.
   */
  public record OutgoingMessage(List<String> targets, byte[] payload) {}

  /**
   * The final reply to a client's call. A null {@code key} means the call that this record
   * consumes.
   */
  public record CallReply(@Nullable CallKey key, byte[] reply) {}
}
