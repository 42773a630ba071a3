package dev.leasehold.benchmark.workload;

import dev.leasehold.benchmark.load.ReferenceClock;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** Passes each message, with its receiver's index, to {@code transport} in the sender's thread. */
public record DirectPeers(
    Partition partition, ReferenceClock clock, BiConsumer<Integer, byte[]> transport)
    implements Peers {
  @Override
  public Partition getPartition() {
    return partition;
  }

  @Override
  public ReferenceClock getClock() {
    return clock;
  }

  @Override
  public void sendMessage(int partitionIndex, byte[] message) {
    transport.accept(partitionIndex, message);
  }

  @Override
  public void broadcastMessage(byte[] message) {
    IntStream.range(0, partition.count()).forEach(index -> sendMessage(index, message));
  }
}
