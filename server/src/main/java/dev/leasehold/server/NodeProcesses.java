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

  /** With the flush of the log, the process exits within 20 s of the signal. */
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(18);

  private static final Logger LOGGER = LoggerFactory.getLogger(NodeProcesses.class);

  private NodeProcesses() {}

  /**
   * Blocks until SIGTERM or SIGINT, on which the process runs {@code drain}, closes {@code node}
   * and exits.
   */
  public static void runUntilSignal(Supplier<CompletableFuture<?>> drain, AutoCloseable node)
      throws InterruptedException {
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> stopWithinTimeout(drain, node), "shutdown"));
    new CountDownLatch(1).await();
  }

  private static void stopWithinTimeout(Supplier<CompletableFuture<?>> drain, AutoCloseable node) {
    try {
      if (!Thread.ofPlatform()
          .name("drain")
          .start(() -> stopNode(drain, node))
          .join(STOP_TIMEOUT)) {
        LOGGER.warn(
            "Exiting, because the node has not stopped within {} s", STOP_TIMEOUT.toSeconds());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    LogConfigurator.flushAndStop();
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
