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

  /**
   * A client's read: answer or reject it by {@code deliveryId}. Its handler, and the calls that it
   * makes, are logged only if it suspends and {@code isLogged}.
   */
  @Tag(1)
  record Read(
      String objectId, long epoch, long deliveryId, CallKey key, boolean isLogged, byte[] payload)
      implements Delivery {}

  /**
   * A message between objects: a record must consume it, also if the target does not exist.
   *
   * @param content the sender's ID as a string, followed by the payload
   */
  @Tag(2)
  record ObjectMessage(String objectId, long epoch, TurnInput.MessageId input, byte[] content)
      implements Delivery {}

  /**
   * An unlogged call of a query, to answer by {@code deliveryId}; or such an answer, for the query
   * of {@code deliveryId}.
   *
   * @param content as in {@link ObjectMessage}
   */
  @Tag(3)
  record QueryMessage(String objectId, long epoch, long deliveryId, byte[] content)
      implements Delivery {}

  /**
   * Nobody waits for {@code deliveryId} any more: reject it, unless a record or answer has ended
   * it.
   */
  @Tag(4)
  record Withdrawal(String objectId, long epoch, long deliveryId) implements Delivery {}

  /**
   * Whether the leader has routed messages to the object that it has not delivered yet. A local
   * message could overtake those.
   */
  @Tag(5)
  record BacklogNotice(String objectId, long epoch, boolean hasBacklog) implements Delivery {}

  /**
   * A client watches a view until {@link Unwatch}, the end of the lease or the end of the link.
   *
   * @param watchId unique in the leader's term
   * @param gatewayNumber equal for the watches that one gateway thread serves
   * @param request an encoded {@code WatchRequest}
   */
  @Tag(155)
  record Watch(String objectId, long epoch, long watchId, int gatewayNumber, byte[] request)
      implements Delivery {}

  @Tag(156)
  record Unwatch(String objectId, long epoch, long watchId) implements Delivery {}
}
