package dev.leasehold.server;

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
  static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(20);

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
    LOGGER.info("Draining before exit");
    try (node) {
      drain.get().get(DRAIN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (Exception e) {
      LOGGER.warn("Exiting without a complete drain: {}", e.toString());
    }
    LOGGER.info("Stopped");
  }
}
