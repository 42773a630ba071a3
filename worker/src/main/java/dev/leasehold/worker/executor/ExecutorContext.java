package dev.leasehold.worker.executor;

import dev.leasehold.protocol.control.ScriptLogEntry;
import dev.leasehold.script.ScriptEngine;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.worker.lease.LeaseRenewer;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Everything that an {@link ObjectExecutor} uses from outside.
 *
 * @param router not started; its loop becomes the executor's thread
 * @param backgroundExecutor compiles releases and decodes object logs, so that turns continue
 *     meanwhile
 * @param scriptLog receives console output and script errors on the executor's thread
 */
public record ExecutorContext(
    String workerName,
    ClusterRouter router,
    LeaseRenewer leaseRenewer,
    RandomGenerator random,
    ScriptEngine engine,
    ReleaseSource releaseSource,
    Executor backgroundExecutor,
    WorkerMetrics metrics,
    Consumer<ScriptLogEntry> scriptLog,
    WorkerMemory memory,
    ExecutorLimits limits,
    DirectEndpoint direct) {
  EventLoop getLoop() {
    return router.getLoop();
  }
}
