package dev.leasehold.transport.clocked;

import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.transport.Connection;
import java.util.List;

/**
 * Begins one clocked frame. Each message of a stream follows it in a transport frame of its own,
 * and the transport writes all of them with one system call.
 *
 * @param timeMicros from a store node, its clock. From a worker, the latest such time plus the time
 *     for which the worker has had it, so that the store node gets the round trip
 * @param periodMicros from a store node, its current period
 * @param hasPermit from a store node, whether the worker may send one more frame
 * @param congestedShards from a store node, a bit mask; see {@link Connection#isPeerCongested}
 * @param stalledShards from a store node, a bit mask of the shards whose sources must wait
 * @param operations for each item in order, the result of {@link #encodeOperation}
 */
record FrameHeader(
    int timeMicros,
    int periodMicros,
    boolean hasPermit,
    long congestedShards,
    long stalledShards,
    List<Long> operations) {
  static final Codec<FrameHeader> CODEC = Codec.of(FrameHeader.class);

  /**
   * A worker starts with this many permits and keeps no more, so that it rarely waits at a low
   * load.
   */
  static final int MAX_PERMIT_COUNT = 4;

  /** Times wrap after four minutes, and take at most four bytes. */
  private static final int TIME_MASK = (1 << 28) - 1;

  // The kinds of operation.
  static final int MESSAGE = 0;
  static final int OPEN = 1;
  static final int CLOSE = 2;
  private static final int KIND_COUNT = 3;

  static long encodeOperation(long streamId, int kind) {
    return streamId * KIND_COUNT + kind;
  }

  static long getStreamId(long operation) {
    return operation / KIND_COUNT;
  }

  static int getKind(long operation) {
    return Math.floorMod(operation, KIND_COUNT);
  }

  static boolean containsShard(long shards, int shardId) {
    return shardId >= 0 && shardId < Long.SIZE && (shards & (1L << shardId)) != 0;
  }

  /** Returns {@code timeMicros} plus {@code nanos}, wrapped. */
  static int addTime(int timeMicros, long nanos) {
    return (int) (timeMicros + Math.floorDiv(nanos, 1000)) & TIME_MASK;
  }
}
