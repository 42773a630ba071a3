package dev.leasehold.peers.pekko;

import java.nio.ByteBuffer;
import org.apache.pekko.serialization.ByteBufferSerializer;
import org.apache.pekko.serialization.SerializerWithStringManifest;

/** A fixed binary layout. */
public final class MessageSerializer extends SerializerWithStringManifest
    implements ByteBufferSerializer {
  @Override
  public int identifier() {
    return 9001;
  }

  @Override
  public String manifest(Object message) {
    return "";
  }

  @Override
  public void toBinary(Object object, ByteBuffer buffer) {
    Message message = (Message) object;
    buffer
        .put(message.operation())
        .putInt(message.key())
        .putLong(message.requestId())
        .putLong(message.callId())
        .putLong(message.value())
        .putInt(message.data().length)
        .put(message.data());
  }

  @Override
  public Object fromBinary(ByteBuffer buffer, String manifest) {
    byte operation = buffer.get();
    int key = buffer.getInt();
    long requestId = buffer.getLong(), callId = buffer.getLong(), value = buffer.getLong();
    byte[] data = new byte[buffer.getInt()];
    buffer.get(data);
    return new Message(operation, key, requestId, callId, value, data);
  }

  @Override
  public byte[] toBinary(Object message) {
    ByteBuffer buffer = ByteBuffer.allocate(33 + ((Message) message).data().length);
    toBinary(message, buffer);
    return buffer.array();
  }

  @Override
  public Object fromBinary(byte[] bytes, String manifest) {
    return fromBinary(ByteBuffer.wrap(bytes), manifest);
  }
}
