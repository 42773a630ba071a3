package dev.leasehold.transport.clocked;

import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.transport.Connection;
import org.jspecify.annotations.Nullable;

/** Splits the clocked frames of one connection into their items. */
abstract class FrameReader implements Connection.Listener {
  private @Nullable FrameHeader header;
  private int operationIndex;

  abstract void acceptMessage(long streamId, byte[] message);

  /** {@code kind} is {@link FrameHeader#OPEN} or {@link FrameHeader#CLOSE}. */
  abstract void acceptOperation(long streamId, int kind);

  abstract void completeFrame(FrameHeader completed);

  /** Closes the connection. */
  abstract void rejectFrame(DecodingException error);

  @Override
  public final void onFrame(byte[] frame) {
    if (header == null) {
      try {
        header = FrameHeader.CODEC.decode(frame);
      } catch (DecodingException error) {
        rejectFrame(error);
        return;
      }
      operationIndex = 0;
    } else {
      acceptMessage(FrameHeader.getStreamId(header.operations().get(operationIndex++)), frame);
    }
    FrameHeader current = header;
    for (; operationIndex < current.operations().size(); operationIndex++) {
      long operation = current.operations().get(operationIndex);
      if (FrameHeader.getKind(operation) == FrameHeader.MESSAGE) {
        return;
      }
      acceptOperation(FrameHeader.getStreamId(operation), FrameHeader.getKind(operation));
    }
    header = null;
    completeFrame(current);
  }
}
