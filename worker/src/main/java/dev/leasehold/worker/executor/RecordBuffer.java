package dev.leasehold.worker.executor;

import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.protocol.shard.TurnRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A reusable {@link TurnRecord}, with the same components and encoding. Its lists are kept encoded,
 * so that a turn allocates no array or object for them.
 */
final class RecordBuffer {
  private static final Codec<TurnInput> INPUT_CODEC = Codec.of(TurnInput.class);
  private static final Codec<CallKey> KEY_CODEC = Codec.of(CallKey.class);

  long epoch;
  long version;
  int release;
  TurnInput input = TurnInput.NONE;
  int flags;
  long wakeTimeMillis;
  final ByteWriter data = new ByteWriter();
  byte @Nullable [] deadLetter;
  byte @Nullable [] indexKeys;

  private final EncodedList messages = new EncodedList();
  private final EncodedList replies = new EncodedList();
  private final EncodedList events = new EncodedList();

  private static final class EncodedList {
    final ByteWriter elements = new ByteWriter();
    int count;

    ByteWriter beginElement() {
      count++;
      return elements;
    }

    void writeTo(ByteWriter output) {
      output.writeInt(count);
      if (count > 0) {
        output.writeRaw(elements.getBuffer(), 0, elements.size());
      }
    }

    void clear() {
      count = 0;
      elements.truncate(0);
    }
  }

  void addMessage(List<String> targets, ByteWriter payload) {
    ByteWriter output = messages.beginElement();
    int targetCount = targets.size();
    output.writeInt(targetCount);
    for (int index = 0; index < targetCount; index++) {
      output.writeString(targets.get(index));
    }
    writeBytes(output, payload);
  }

  void addReply(@Nullable CallKey key, ByteWriter reply) {
    ByteWriter output = replies.beginElement();
    output.writeBoolean(key != null);
    if (key != null) {
      KEY_CODEC.write(output, key);
    }
    writeBytes(output, reply);
  }

  void addEvent(ByteWriter event) {
    writeBytes(events.beginElement(), event);
  }

  boolean hasMessage() {
    return messages.count > 0;
  }

  boolean hasOutput() {
    return messages.count + replies.count + events.count > 0;
  }

  /** Returns the size of the data and the lists. */
  long getByteCount() {
    return (long) data.size()
        + messages.elements.size()
        + replies.elements.size()
        + events.elements.size();
  }

  long getCapacityBytes() {
    return (long) data.getBuffer().length
        + messages.elements.getBuffer().length
        + replies.elements.getBuffer().length
        + events.elements.getBuffer().length;
  }

  void writeTo(ByteWriter output, String objectId) {
    output.writeAddedCount(/* height= */ 1, indexKeys == null ? 0 : 1);
    output.writeString(objectId);
    output.writeLong(epoch);
    output.writeLong(version);
    output.writeInt(release);
    INPUT_CODEC.write(output, input);
    output.writeInt(flags);
    output.writeLong(wakeTimeMillis);
    writeBytes(output, data);
    messages.writeTo(output);
    replies.writeTo(output);
    events.writeTo(output);
    output.writeBoolean(deadLetter != null);
    if (deadLetter != null) {
      output.writeBytes(deadLetter);
    }
    if (indexKeys != null) {
      output.writeBoolean(true);
      output.writeBytes(indexKeys);
    }
  }

  void clear() {
    input = TurnInput.NONE;
    data.truncate(0);
    messages.clear();
    replies.clear();
    events.clear();
    deadLetter = null;
    indexKeys = null;
  }

  private static void writeBytes(ByteWriter output, ByteWriter source) {
    output.writeInt(source.size());
    output.writeRaw(source.getBuffer(), 0, source.size());
  }
}
