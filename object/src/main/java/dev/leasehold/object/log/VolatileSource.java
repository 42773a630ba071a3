package dev.leasehold.object.log;

import dev.leasehold.protocol.codec.Codec;

/**
 * Where the owner that released an object keeps its volatile state, for a few seconds.
 *
 * @param recordVersion that of the releasing record. Any later record outdates the source
 * @param expiryMillis the Unix time at which the state is dropped
 */
public record VolatileSource(String address, long recordVersion, long expiryMillis) {
  static final Codec<VolatileSource> CODEC = Codec.of(VolatileSource.class);
}
