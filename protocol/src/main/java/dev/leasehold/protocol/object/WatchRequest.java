package dev.leasehold.protocol.object;

import dev.leasehold.protocol.codec.Codec;

/**
 * The payload of a watch. Gateways encode it and workers decode it. The answers are {@link
 * ViewMessage}s.
 *
 * @param arguments UTF-8 JSON
 * @param subject the value of {@code ctx.caller}
 * @param isFromPlayer whether {@code playerAccess} applies
 */
public record WatchRequest(String view, byte[] arguments, String subject, boolean isFromPlayer) {
  public static final Codec<WatchRequest> CODEC = Codec.of(WatchRequest.class);

  /** Watches the object's {@link OwnerAddress}, which each of its owners sends as a snapshot. */
  public static final WatchRequest OWNER = new WatchRequest("", new byte[0], "", false);

  public boolean isForOwner() {
    return view.isEmpty();
  }

  /** Returns a gateway's own watch of a spatial view, whose messages are {@link SpatialUpdate}s. */
  public static WatchRequest createForEntities(String view) {
    return new WatchRequest(view, new byte[0], "", false);
  }

  /** No client has an empty subject. */
  public boolean isForEntities() {
    return subject.isEmpty() && !isForOwner();
  }
}
