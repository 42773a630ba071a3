package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.store.group.OutputBudget;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.InputBudget;
import dev.leasehold.transport.QueueLevel;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * What a shard replica needs from its process.
 *
 * @param shardMap the map of a shard whose storage has none; afterwards the shard's own copy counts
 * @param backgroundExecutor runs bulk reads of storage
 * @param heapShare returns this replica's share of the heap, which follows the node's replica count
 * @param routerFactory creates an unstarted router on {@code loop}; each leader term uses one for
 *     its channels
 * @param freeDiskBytes returns the free space that this node and a majority of replicas have
 * @param isDataLossAccepted returns whether an operator lets the node continue from logs that may
 *     lack committed entries
 * @param outputBudget shared by all shards of the node
 * @param inputBudget likewise
 * @param queueLevel meaningful while this replica leads
 */
public record ShardContext(
    int shardId,
    ShardMap shardMap,
    EventLoop loop,
    Executor backgroundExecutor,
    Supplier<ClusterRouter> routerFactory,
    MeterRegistry meterRegistry,
    LongSupplier heapShare,
    BooleanSupplier isDiskSpaceLow,
    LongSupplier freeDiskBytes,
    BooleanSupplier isDataLossAccepted,
    OutputBudget outputBudget,
    InputBudget inputBudget,
    Supplier<QueueLevel> queueLevel) {

  public long heapBytes() {
    return heapShare.getAsLong();
  }
}
