package dev.leasehold.protocol.shard;

import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.codec.DecodingException;
import org.jspecify.annotations.Nullable;

/**
 * What began a chain of messages: one method of an object that a client called, or the object's
 * ticks and timers. Backpressure acts here, because blocking a relay could deadlock on a cycle.
 *
 * <p>The root is the only part of a message's payload that a shard reads, apart from a request's
 * method during a deployment. The payload's first byte tells a request from a continuation (a
 * response or exchange message), and whether a root follows. Without one, the root is the schedule
 * of the sender, or of a response's target.
 *
 * @param objectId in encoded form, empty for the object that encoded it
 * @param methodHash {@link #SCHEDULE}, or {@link #hashMethod} of the client's method
 */
public record ChainRoot(String objectId, int methodHash) {
  public static final int SCHEDULE = 0;

  /** Stands for every client's query, because the calls of an unlogged one name no root. */
  public static final ChainRoot QUERIES = new ChainRoot("/", 1);

  // The tags of the payloads.
  public static final int REQUEST = 0;
  public static final int RESULT = 1;
  public static final int REJECTION = 2;
  private static final int REQUEST_WITH_ROOT = 0x7E;
  private static final int CONTINUATION_WITH_ROOT = 0x7F;

  /** Returns a positive hash that is encoded in three bytes. */
  public static int hashMethod(String method) {
    return 1 + Math.floorMod(method.hashCode(), (1 << 21) - 1);
  }

  /** Returns the root that stands for this method, or schedule, of every object of the type. */
  public ChainRoot toTypeRoot() {
    return new ChainRoot(objectId.substring(0, objectId.indexOf('/') + 1), methodHash);
  }

  /** Returns whether a client's command began the chain of {@code root}; null is a schedule. */
  public static boolean isCommand(@Nullable ChainRoot root) {
    return root != null && root.methodHash != SCHEDULE;
  }

  public boolean isTypeRoot() {
    return objectId.endsWith("/");
  }

  public static boolean isRequest(int firstPayloadByte) {
    return firstPayloadByte == REQUEST || firstPayloadByte == REQUEST_WITH_ROOT;
  }

  /** Reads the root at the start of a payload of {@code sender}, if there is one. */
  public static @Nullable ChainRoot readPrefix(ByteReader payload, String sender) {
    if (payload.peekByte() < REQUEST_WITH_ROOT) {
      return null;
    }
    payload.readByte();
    String objectId = payload.readString();
    return new ChainRoot(objectId.isEmpty() ? sender : objectId, payload.readInt());
  }

  /**
   * Returns the root of a message to {@code target}, from the content of a {@link
   * Delivery.ObjectMessage}.
   */
  public static ChainRoot findRoot(ByteReader input, String target) {
    String sender = input.readString();
    try {
      ChainRoot root = readPrefix(input, sender);
      return root != null
          ? root
          : new ChainRoot(isResponse(input.peekByte()) ? target : sender, SCHEDULE);
    } catch (DecodingException _) {
      return new ChainRoot(sender, SCHEDULE);
    }
  }

  /**
   * Returns the method that follows {@link #readPrefix} in a request, and null for other payloads.
   */
  public static @Nullable String readRequestMethod(ByteReader payload) {
    return payload.readByte() == REQUEST ? payload.readString() : null;
  }

  private static boolean isResponse(int firstPayloadByte) {
    return firstPayloadByte == RESULT || firstPayloadByte == REJECTION;
  }

  public void writePrefix(ByteWriter payload, boolean isRequest) {
    payload.writeByte(isRequest ? REQUEST_WITH_ROOT : CONTINUATION_WITH_ROOT);
    payload.writeString(objectId);
    payload.writeInt(methodHash);
  }
}
