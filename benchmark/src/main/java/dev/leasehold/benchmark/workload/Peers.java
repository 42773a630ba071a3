package dev.leasehold.benchmark.workload;

import dev.leasehold.benchmark.load.ReferenceClock;

/** A partition's connection to all partitions, itself included. No method blocks. */
public interface Peers {
  Partition getPartition();

  ReferenceClock getClock();

  /** The messages of one sender arrive in order. */
  void sendMessage(int partitionIndex, byte[] message);

  /** All partitions receive all broadcasts in the same order. */
  void broadcastMessage(byte[] message);
}
