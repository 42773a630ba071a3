package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.protocol.shard.TurnRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link TurnRecord} as the sequencer needs it, with the key of its object: call keys are
 * computed, messages are built, and the data stays in the batch's buffer.
 */
public final class ParsedRecord extends ObjectKey {
  private static final Codec<TurnInput> INPUT_CODEC = Codec.of(TurnInput.class);
  private static final Codec<TurnRecord.CallReply> REPLY_CODEC =
      Codec.of(TurnRecord.CallReply.class);

  public final long epoch;

  /** The end of this record's part of {@link PreparedCommand#messages}. */
  public final int messageEndIndex;

  final long version;
  final int release;
  public final TurnInput input;
  final int flags;
  final long wakeTimeMillis;
  final int dataOffset;
  final int dataLength;

  /** Null in the usual record, which has none of these. */
  @Nullable Extras extras;

  static final class Extras {
    final List<RemoteMessage> remoteMessages = new ArrayList<>(0);
    final List<Reply> replies = new ArrayList<>(0);
    final List<byte[]> events = new ArrayList<>(0);
    @Nullable StoredCallKey consumedCall;
    byte @Nullable [] deadLetter;

    /** Reads the call keys. The result has no meaning. */
    int readCacheLines() {
      return (consumedCall == null ? 0 : consumedCall.bytes.length)
          + (replies.isEmpty()
              ? 0
              : replies.getFirst().call().bytes.length + replies.getFirst().reply().length);
    }
  }

  record RemoteMessage(int shardId, String sender, List<String> targets, byte[] payload) {}

  record Reply(StoredCallKey call, byte[] reply) {}

  /** Reads the next record of {@code parser}. */
  ParsedRecord(BatchParser parser) {
    ByteReader reader = parser.input;
    int idOffset = reader.getPosition();
    super(parser.readKey());
    int idEnd = reader.getPosition();
    epoch = reader.readLong();
    version = reader.readLong();
    release = reader.readInt();
    input = INPUT_CODEC.read(reader);
    flags = reader.readInt();
    wakeTimeMillis = reader.readLong();
    dataLength = reader.readLength();
    dataOffset = reader.getPosition();
    reader.skipBytes(dataLength);
    for (int count = reader.readLength(); count > 0; count--) {
      parser.readMessage(this, idOffset, idEnd);
    }
    messageEndIndex = parser.messages.size();
    if (input instanceof TurnInput.Call call) {
      getExtras().consumedCall = new StoredCallKey(toObjectId(), call.key());
    }
    for (int count = reader.readLength(); count > 0; count--) {
      addReply(REPLY_CODEC.read(reader));
    }
    for (int count = reader.readLength(); count > 0; count--) {
      getExtras().events.add(reader.readBytes());
    }
    if (reader.readBoolean()) {
      getExtras().deadLetter = reader.readBytes();
    }
  }

  Extras getExtras() {
    if (extras == null) {
      extras = new Extras();
    }
    return extras;
  }

  private void addReply(TurnRecord.CallReply reply) {
    StoredCallKey call =
        reply.key() == null
            ? getExtras().consumedCall
            : new StoredCallKey(toObjectId(), reply.key());
    if (call != null) {
      getExtras().replies.add(new Reply(call, reply.reply()));
    }
  }
}
