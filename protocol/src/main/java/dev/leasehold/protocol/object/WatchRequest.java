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
}
