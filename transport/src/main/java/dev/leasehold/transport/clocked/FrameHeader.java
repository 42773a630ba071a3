package dev.leasehold.transport.clocked;

import dev.leasehold.protocol.codec.Codec;

/**
 * Begins one clocked frame. Each message follows it in a transport frame of its own, and the
 * transport writes all of them with one system call.
 *
 * @param timeMicros from a store node, its clock. From a client, the latest such time plus the time
 *     for which the client has had it, so that the store node gets the round trip
 * @param inputDelayMicros from a client, how long the frame with that time waited to be read
 * @param periodMicros from a store node, its current period
 * @param hasPermit from a store node, whether the client may send one more frame
 * @param congestedShards from a store node, a bit mask; see {@link
 *     dev.leasehold.transport.Connection#isPeerCongested}
 * @param stalledShards from a store node, a bit mask of the shards whose sources must wait
 */
record FrameHeader(
    int timeMicros,
    int inputDelayMicros,
    int periodMicros,
    boolean hasPermit,
    long congestedShards,
    long stalledShards,
    int messageCount) {
  static final Codec<FrameHeader> CODEC = Codec.of(FrameHeader.class);

  /**
   * A client starts with this many permits and keeps no more, so that it rarely waits at a low
   * load.
   */
  static final int MAX_PERMIT_COUNT = 4;

  /** Times wrap after four minutes, and take at most four bytes. */
  private static final int TIME_MASK = (1 << 28) - 1;

  static boolean containsShard(long shards, int shardId) {
    return shardId >= 0 && shardId < Long.SIZE && (shards & (1L << shardId)) != 0;
  }

  /** Returns {@code nanos} minus {@code timeMicros}, in nanoseconds, between -2 and 2 minutes. */
  static long subtractTime(long nanos, int timeMicros) {
    int unusedBitCount = Integer.numberOfLeadingZeros(TIME_MASK);
    return 1000L * ((addTime(-timeMicros, nanos) << unusedBitCount) >> unusedBitCount);
  }

  /** Returns {@code timeMicros} plus {@code nanos}, wrapped. */
  static int addTime(int timeMicros, long nanos) {
    return (int) (timeMicros + Math.floorDiv(nanos, 1000)) & TIME_MASK;
  }
}
