package dev.leasehold.admin.cluster;

import dev.leasehold.admin.client.HttpClients;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Polls the HTTP probes of a local cluster's nodes. */
final class NodeProbes {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int RECONNECT_TIMEOUT_SECONDS = 5;
  private static final int FIRST_WORKER_TIMEOUT_SECONDS = 60;

  private final LocalCluster cluster;

  NodeProbes(LocalCluster cluster) {
    this.cluster = cluster;
  }

  /** Completes with whether {@code node} answers {@code path} with status 200 in time. */
  CompletableFuture<Boolean> probeNode(LocalNode node, String path) {
    return HttpClients.fetchStatusCode(
            cluster.getHttpClient(), cluster.getUrl(node).resolve(path), PROBE_TIMEOUT)
        .handle((status, _) -> status != null && status == 200);
  }

  /**
   * Waits until all {@code nodes} are ready. Fails at once, with its log, if one has no process.
   */
  void waitUntilReady(List<LocalNode> nodes) throws IOException, InterruptedException {
    Duration timeout = Duration.ofSeconds(120L + nodes.size());
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    for (LocalNode node : nodes) {
      while (!probeNode(node, "/readyz").join()) {
        for (LocalNode other : nodes) {
          if (cluster.findProcess(other.name()).isEmpty()) {
            throw createStartFailure(other, "has exited");
          }
        }
        if (System.nanoTime() - deadlineNanos > 0) {
          throw createStartFailure(node, "is not ready after " + timeout.toSeconds() + " s");
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  /** Waits until all workers are ready or, after the reconnect timeout, at least one is. */
  void waitForWorkers() throws IOException, InterruptedException {
    for (long startNanos = System.nanoTime(); ; Thread.sleep(POLL_INTERVAL)) {
      List<CompletableFuture<Boolean>> probes =
          cluster.getWorkers().stream().map(worker -> probeNode(worker, "/readyz")).toList();
      long readyCount = probes.stream().filter(CompletableFuture::join).count();
      long elapsedSeconds = Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();
      if (readyCount == probes.size()
          || (readyCount > 0 && elapsedSeconds >= RECONNECT_TIMEOUT_SECONDS)) {
        return;
      } else if (elapsedSeconds >= FIRST_WORKER_TIMEOUT_SECONDS) {
        throw createStartFailure(
            cluster.getWorkers().getFirst(),
            "is not ready after " + FIRST_WORKER_TIMEOUT_SECONDS + " s");
      }
    }
  }

  private IOException createStartFailure(LocalNode node, String condition) throws IOException {
    NodeProcess process = cluster.getProcess(node.name());
    return new IOException(
        "%s %s; %s ends with:%n%s"
            .formatted(node.name(), condition, process.getLogFile(), process.readLogTail()));
  }
}
