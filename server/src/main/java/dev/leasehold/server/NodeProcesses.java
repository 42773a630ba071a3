package dev.leasehold.server;

import dev.leasehold.server.logging.LogConfigurator;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The lifetime of a process that runs one node. */
public final class NodeProcesses {
  /** A node that has not drained by then exits anyway, and its work fails over. */
  static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(17);

  /** Closing the node may block, and so may a library's shutdown hook on standard error. */
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(19);

  private static final int SIGTERM_EXIT_STATUS = 143;
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeProcesses.class);

  private NodeProcesses() {}

  /**
   * Blocks until SIGTERM or SIGINT, on which the process runs {@code drain}, closes {@code node}
   * and exits.
   */
  public static void runUntilSignal(Supplier<CompletableFuture<?>> drain, AutoCloseable node)
      throws InterruptedException {
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stopNode(drain, node), "shutdown"));
    new CountDownLatch(1).await();
  }

  private static void stopNode(Supplier<CompletableFuture<?>> drain, AutoCloseable node) {
    CompletableFuture.delayedExecutor(STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS, Runnable::run)
        .execute(() -> Runtime.getRuntime().halt(SIGTERM_EXIT_STATUS));
    LOGGER.info("Draining before exit");
    try (node) {
      drain.get().get(DRAIN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (Exception e) {
      LOGGER.warn("Exiting without a complete drain: {}", e.toString());
    }
    LOGGER.info("Stopped");
    LogConfigurator.flushAndStop();
  }
}
