package dev.leasehold.benchmark.store;

import dev.leasehold.benchmark.load.ZipfDistribution;
import dev.leasehold.protocol.shard.ObjectFlags;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The object IDs, their popularity and the opaque bytes of the store benchmark. Immutable. */
final class SyntheticWorld {
  static final int STATUS_FLAGS = ObjectFlags.EXISTS | ObjectFlags.TICKING;
  static final int STATE_BYTES = 1536;
  static final String ID_PREFIX = "syn/";

  /** A field is 16 constant bytes and 8 random ones, so data compresses to about half. */
  private static final int FIELD_BYTES = 24;

  private static final int DISTINCT_FIELD_COUNT = 4;

  private final List<String> objectIds;
  private final List<String> objectIdsByRank;
  private final ZipfDistribution ranks;
  private final byte[] template = new byte[STATE_BYTES];

  SyntheticWorld(int objectCount, double zipfExponent, SplittableRandom random) {
    objectIds = IntStream.range(0, objectCount).mapToObj(index -> ID_PREFIX + index).toList();
    // A shard grants consecutively imported objects to one executor.
    objectIdsByRank = new ArrayList<>(objectIds);
    Collections.shuffle(objectIdsByRank, random);
    ranks = new ZipfDistribution(objectCount, zipfExponent);
    random.nextBytes(template);
    for (int index = 0; index < template.length; index++) {
      template[index] = template[index % (DISTINCT_FIELD_COUNT * FIELD_BYTES)];
    }
  }

  List<String> getObjectIds() {
    return objectIds;
  }

  String drawTarget(RandomGenerator random) {
    return objectIdsByRank.get(ranks.drawRank(random));
  }

  byte[] generateBytes(int length, RandomGenerator random) {
    byte[] bytes = Arrays.copyOf(template, length);
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    for (int fieldEnd = FIELD_BYTES; fieldEnd <= length; fieldEnd += FIELD_BYTES) {
      buffer.putLong(fieldEnd - Long.BYTES, random.nextLong());
    }
    return bytes;
  }
}
