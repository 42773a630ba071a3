package dev.leasehold.benchmark.feature;

import dev.leasehold.benchmark.breakdown.HardwareLimit;

/**
 * What one operation needs at least, from which its limit follows.
 *
 * @param isWrite whether it waits for a commit
 * @param hopCount messages between objects that follow each other
 * @param isPartitioned whether those objects share a partition key
 * @param workMicros the computing and copying, as if one core did all of it
 */
record Demand(boolean isWrite, int hopCount, boolean isPartitioned, double workMicros) {
  static final Demand READ = new Demand(false, 0, false, 0);
  static final Demand WRITE = new Demand(true, 0, false, 0);

  /** Client, gateway, leader, worker, leader, gateway, client. */
  private static final int READ_TRAVERSAL_COUNT = 6;

  /** A script's step in a warm loop. */
  private static final double TURN_MICROS = 3;

  /** One write to a loopback socket, and its read. */
  private static final double SOCKET_MESSAGE_MICROS = 10;

  /** Three traversals and three conversions of JSON, each at 1 GB/s. */
  private static final double BYTE_MICROS = 0.006;

  Demand withHops(int count) {
    return new Demand(isWrite, count, isPartitioned, workMicros + count * TURN_MICROS);
  }

  Demand withPartitionKey() {
    return new Demand(isWrite, hopCount, true, workMicros);
  }

  Demand addTurns(int count) {
    return addMicros(count * TURN_MICROS);
  }

  Demand addSocketMessages(int count) {
    return addMicros(count * SOCKET_MESSAGE_MICROS);
  }

  Demand addBytes(long count) {
    return addMicros(count * BYTE_MICROS);
  }

  Demand addMicros(double micros) {
    return new Demand(isWrite, hopCount, isPartitioned, workMicros + micros);
  }

  double computeLimitMillis(HardwareLimit hardware, int shardCount) {
    double waitMillis =
        isWrite
            ? hardware.computeCommandMillis(hopCount, isPartitioned ? 1 : shardCount)
            : (READ_TRAVERSAL_COUNT / 2.0 + hopCount) * hardware.roundTripMillis();
    return waitMillis + workMicros / 1000;
  }
}
