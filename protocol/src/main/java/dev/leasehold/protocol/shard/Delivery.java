package dev.leasehold.protocol.shard;

import dev.leasehold.protocol.codec.Tag;

/**
 * An input for the activation of {@link #objectId} under {@link #epoch}. A worker without that
 * activation drops it.
 */
public sealed interface Delivery {
  String objectId();

  long epoch();

  /** A client's call: consume it in a record, or reject it by {@code deliveryId}. */
  @Tag(0)
  record Call(String objectId, long epoch, long deliveryId, TurnInput.Call input, byte[] payload)
      implements Delivery {}

  /** A client's read: answer or reject it by {@code deliveryId}. It is never logged. */
  @Tag(1)
  record Read(String objectId, long epoch, long deliveryId, CallKey key, byte[] payload)
      implements Delivery {}

  /**
   * A message between objects: a record must consume it, also if the target does not exist.
   *
   * @param content the sender's ID as a string, followed by the payload
   */
  @Tag(2)
  record ObjectMessage(String objectId, long epoch, TurnInput.MessageId input, byte[] content)
      implements Delivery {}
}
