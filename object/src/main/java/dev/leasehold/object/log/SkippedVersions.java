package dev.leasehold.object.log;

import dev.leasehold.protocol.codec.Codec;

/** Versions that a restore may have undone, so their content is unknown. Includes both ends. */
public record SkippedVersions(long first, long last) {
  static final Codec<SkippedVersions> CODEC = Codec.of(SkippedVersions.class);

  boolean containsVersion(long version) {
    return version >= first && version <= last;
  }
}
