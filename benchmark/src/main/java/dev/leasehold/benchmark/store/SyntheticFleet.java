package dev.leasehold.benchmark.store;

import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.Network;
import dev.leasehold.transport.clocked.ClockedNetwork;
import dev.leasehold.transport.netty.NettyEventLoop;
import dev.leasehold.transport.netty.NettyNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The synthetic workers and their threads. Each worker has its own connections. */
final class SyntheticFleet implements AutoCloseable {
  private final StoreNodes stores;
  private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();
  private final NettyEventLoop leaseLoop;
  private final List<NettyEventLoop> dataLoops;
  private final List<SyntheticWorker> workers = new ArrayList<>();

  SyntheticFleet(StoreNodes stores, int threadCount) {
    this.stores = stores;
    leaseLoop = createLoop("lease");
    dataLoops =
        IntStream.range(0, threadCount)
            .mapToObj(index -> createLoop("synthetic-" + index))
            .toList();
  }

  void startWorker(SyntheticWorld world, FleetStatistics statistics, SplittableRandom random) {
    NettyEventLoop dataLoop = dataLoops.get(workers.size() % dataLoops.size());
    var worker =
        new SyntheticWorker(
            "synthetic-" + (workers.size() + 1),
            new ClusterRouter(dataLoop, createDataNetwork(), stores.addresses()),
            new SyntheticRenewer(
                new ClusterRouter(
                    leaseLoop,
                    stores.network().selectService(NettyNetwork.LEASE_SERVICE_ID),
                    stores.addresses())),
            link ->
                new SyntheticRegistration(
                    link::send, new TurnGenerator(world, statistics, random), statistics));
    workers.add(worker);
    worker.start();
  }

  /** Returns once every registration follows {@code load}. */
  void setLoad(Load load) {
    workers.stream().map(worker -> worker.setLoad(load)).toList().forEach(CompletableFuture::join);
  }

  /** Throws if a worker has thrown. */
  void requireNoFailure() {
    Throwable failure = firstFailure.get();
    if (failure != null) {
      throw new IllegalStateException("a synthetic worker failed: " + failure, failure);
    }
  }

  @Override
  public void close() {
    dataLoops.forEach(NettyEventLoop::close);
    leaseLoop.close();
  }

  /** Returns the network for one worker's batches and deliveries. */
  private Network createDataNetwork() {
    return new ClockedNetwork(stores.network().selectService(ClockedNetwork.SERVICE_ID));
  }

  private NettyEventLoop createLoop(String threadName) {
    return new NettyEventLoop(threadName, error -> firstFailure.compareAndSet(null, error));
  }
}
