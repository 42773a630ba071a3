package dev.leasehold.transport.clocked;

import dev.leasehold.transport.Connection;
import java.util.ArrayList;
import java.util.List;

/** The items that wait for a connection's next clocked frame. Its owner's lock guards it. */
final class FrameBuffer {
  private final List<Long> operations = new ArrayList<>();
  private final List<byte[]> messages = new ArrayList<>();
  private long byteCount;

  boolean isEmpty() {
    return operations.isEmpty();
  }

  long getByteCount() {
    return byteCount;
  }

  void addMessage(long streamId, byte[] message) {
    Connection.checkFrameSize(message);
    addOperation(streamId, FrameHeader.MESSAGE);
    messages.add(message);
    byteCount += message.length;
  }

  void addOperation(long streamId, int kind) {
    operations.add(FrameHeader.encodeOperation(streamId, kind));
  }

  /** Sends and removes all items. The other arguments are those of {@link FrameHeader}. */
  void sendFrame(
      Connection connection,
      int timeMicros,
      int periodMicros,
      boolean hasPermit,
      long congestedShards,
      long stalledShards) {
    messages.addFirst(
        FrameHeader.CODEC.encode(
            new FrameHeader(
                timeMicros, periodMicros, hasPermit, congestedShards, stalledShards, operations)));
    connection.sendAll(messages);
    operations.clear();
    messages.clear();
    byteCount = 0;
  }
}
