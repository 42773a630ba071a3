package dev.leasehold.protocol.object;

import dev.leasehold.protocol.codec.Codec;

/**
 * The value of a {@link WatchRequest#OWNER} watch.
 *
 * @param address where the owning executor accepts direct links
 */
public record OwnerAddress(String address, long epoch) {
  public static final Codec<OwnerAddress> CODEC = Codec.of(OwnerAddress.class);
}
