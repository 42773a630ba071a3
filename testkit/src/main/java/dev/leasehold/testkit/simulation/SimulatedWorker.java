package dev.leasehold.testkit.simulation;

import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.protocol.control.ScriptLogEntry;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.worker.executor.DirectEndpoint;
import dev.leasehold.worker.executor.ExecutorContext;
import dev.leasehold.worker.executor.ExecutorLimits;
import dev.leasehold.worker.executor.ObjectExecutor;
import dev.leasehold.worker.executor.WorkerMemory;
import dev.leasehold.worker.executor.WorkerMetrics;
import dev.leasehold.worker.lease.CellMembership;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** One incarnation of a worker: the production lease renewer, executor and call forwarder. */
final class SimulatedWorker extends SimulatedApiNode {
  /** Follows a worker's name in the address of its executor. */
  static final String DIRECT_SUFFIX = "/direct";

  final SimulatedThread executorThread;

  final ObjectExecutor executor;
  final CellMembership membership;
  boolean isDraining;

  WorkerMemory.HeapProbe heapProbe = (_, _) -> false;
  final WorkerMemory memory;

  /** The worker gets the sources of a release only once this has completed. */
  CompletableFuture<?> releaseFetchDelay = CompletableFuture.completedFuture(true);

  SimulatedWorker(
      SimulatedProcess process,
      ClusterRouter leaseRouter,
      Function<EventLoop, ClusterRouter> routerFactory,
      SimulatedNetwork network,
      RandomGenerator random,
      SimulatedWorld world,
      ExecutorLimits limits,
      long heapBytes,
      WorkerMetrics metrics,
      Consumer<ScriptLogEntry> scriptLog) {
    super(NodeRole.WORKER, process, leaseRouter, routerFactory, network);
    renewer.setStallMeter(process::getStallPermille);
    executorThread = new SimulatedThread(process);
    memory =
        new WorkerMemory(
            heapBytes,
            () -> heapBytes,
            (recentBytes, addedBytes) -> heapProbe.isNearlyFull(recentBytes, addedBytes));

    executor =
        new ObjectExecutor(
            new ExecutorContext(
                process.name,
                routerFactory.apply(executorThread),
                renewer,
                random,
                world.getEngine(),
                number ->
                    releaseFetchDelay.thenApplyAsync(
                        _ -> world.getRelease(number),
                        task ->
                            process.schedule(random.nextLong(200 * Scheduler.MILLISECOND), task)),
                task -> process.schedule(random.nextLong(10 * Scheduler.MILLISECOND), task),
                metrics,
                scriptLog,
                memory,
                limits,
                new DirectEndpoint(process.name + DIRECT_SUFFIX, forwarder::getRoutes)));
    network.listen(process.name + DIRECT_SUFFIX, executorThread, executor::acceptDirectLink);
    membership = new CellMembership(renewer, links, executor::serveShards);
    startGateway();
    executor.start();
  }
}
