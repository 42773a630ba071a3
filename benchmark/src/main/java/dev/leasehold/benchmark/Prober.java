package dev.leasehold.benchmark;

import static java.util.Objects.requireNonNull;

import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.benchmark.load.Command;
import dev.leasehold.benchmark.load.CommandSender;
import dev.leasehold.benchmark.load.RecoveryMeter;
import dev.leasehold.benchmark.load.Violations;
import dev.leasehold.transport.machine.Polling;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Finds when objects accept writes again. It does not poll: each object gets one write of one turn,
 * which waits in the cluster like a player's command.
 */
final class Prober implements AutoCloseable {
  /** The probes leave in this many batches. The last leaves about when the leases are granted. */
  private static final int BATCH_COUNT = 20;

  private static final long BATCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private final CommandSender sender;
  private final List<Command> probes;
  private final long[] replyTimesNanos;
  private final CountDownLatch openProbes;
  private final AtomicInteger replyCount = new AtomicInteger();
  private volatile @Nullable RecoveryMeter meter;

  /**
   * Connects to gateways other than {@code targetNodes}.
   *
   * @param lastCounts each object's number of probes, as far as known; it is checked and updated
   */
  Prober(
      TargetCluster cluster,
      List<TargetCluster.Node> targetNodes,
      Collection<String> objects,
      Map<String, Long> lastCounts,
      Violations violations)
      throws IOException, InterruptedException {
    List<URI> targetUrls = targetNodes.stream().map(TargetCluster.Node::url).toList();
    replyTimesNanos = new long[objects.size()];
    openProbes = new CountDownLatch(objects.size());
    probes =
        objects.stream().map(object -> createProbe(object, lastCounts, this::recordReply)).toList();
    sender =
        new CommandSender(
            () ->
                cluster.getGatewayUrls().stream().filter(url -> !targetUrls.contains(url)).toList(),
            cluster.getApi().getToken(),
            cluster.getAuthorityFile(),
            violations);
  }

  /**
   * Returns once all probes are sent. The last acknowledgement is reported to {@code
   * recoveryMeter}.
   */
  void sendProbes(RecoveryMeter recoveryMeter) {
    meter = recoveryMeter;
    long startNanos = System.nanoTime();
    for (int index = 0; index < BATCH_COUNT; index++) {
      long dueNanos = startNanos + index * BATCH_INTERVAL_NANOS;
      Polling.sleepUntil(dueNanos);
      sender.sendCommands(
          probes.subList(
              probes.size() * index / BATCH_COUNT, probes.size() * (index + 1) / BATCH_COUNT),
          dueNanos);
    }
  }

  void awaitAcknowledgements() throws InterruptedException {
    if (!openProbes.await(TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
      throw new IllegalStateException(
          "%d of %d objects acknowledged no write within %d s"
              .formatted(openProbes.getCount(), probes.size(), TIMEOUT.toSeconds()));
    }
    requireNonNull(meter).recordProbes(replyTimesNanos, sender.getMaxDelayNanos());
  }

  private void recordReply() {
    int replyIndex = replyCount.getAndIncrement();
    replyTimesNanos[replyIndex] = System.nanoTime();
    if (replyIndex == replyTimesNanos.length - 1) {
      requireNonNull(meter).markAvailable("writes", replyTimesNanos[replyIndex]);
    }
    openProbes.countDown();
  }

  /** Returns a write whose result is checked against {@code lastCounts}, and stored in it. */
  static Command createProbe(String object, Map<String, Long> lastCounts, Runnable replyListener) {
    return new Command(
        object,
        "probe",
        "{}",
        false,
        List.of(),
        Set.of(),
        result -> {
          Long lastCount = lastCounts.put(object, result.longValue());
          replyListener.run();
          return lastCount == null ? result.longValue() > 0 : result.longValue() == lastCount + 1;
        },
        /* onNotExecuted= */ null);
  }

  @Override
  public void close() {
    sender.close();
  }
}
