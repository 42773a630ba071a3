package dev.leasehold.store.warmup;

import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ShardRequest;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** The objects of a warm-up, and its random choices. */
final class SyntheticWorld {
  static final byte[] DATA = new byte[16];

  /** Each executor gets enough of them for a failover in several steps. */
  private static final int OBJECT_COUNT = 9_000;

  /** One object in this many has no ticks, and so is released and acquired again. */
  private static final int IDLE_DIVISOR = 8;

  final SplittableRandom random = new SplittableRandom(1);
  private final List<String> objectIds =
      IntStream.range(0, OBJECT_COUNT).mapToObj(index -> "synthetic/" + index).toList();

  List<ShardRequest.ImportedObject> listObjects() {
    return IntStream.range(0, OBJECT_COUNT)
        .mapToObj(
            index ->
                new ShardRequest.ImportedObject(
                    objectIds.get(index),
                    ObjectFlags.EXISTS | (index % IDLE_DIVISOR == 0 ? 0 : ObjectFlags.TICKING),
                    0,
                    0,
                    DATA))
        .toList();
  }

  /** A few objects are drawn far more often than the others, so that inputs queue. */
  String drawObjectId() {
    return objectIds.get(random.nextInt(drawChance(8) ? 2 * IDLE_DIVISOR : OBJECT_COUNT));
  }

  /** Returns true once in {@code divisor} times. */
  boolean drawChance(int divisor) {
    return random.nextInt(divisor) == 0;
  }
}
