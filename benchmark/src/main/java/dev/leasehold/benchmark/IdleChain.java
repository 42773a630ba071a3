package dev.leasehold.benchmark;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.benchmark.load.Command;
import dev.leasehold.benchmark.load.CommandSender;
import dev.leasehold.benchmark.load.LatencySummary;
import dev.leasehold.benchmark.load.Violations;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Times a call through five objects, one call at a time, while nothing else runs. */
final class IdleChain {
  private static final int LENGTH = 5;

  /** Each link's call, and its response. */
  static final int HOP_COUNT = 2 * (LENGTH - 1);

  private static final int WARM_UP_COUNT = 200;
  private static final int SAMPLE_COUNT = 40;

  /** Lets the nodes' threads go back to sleep. */
  private static final Duration PAUSE = Duration.ofMillis(20);

  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final CommandSender sender;
  private final BlockingQueue<Long> replyTimesNanos = new LinkedBlockingQueue<>();

  private IdleChain(CommandSender sender) {
    this.sender = sender;
  }

  static LatencySummary measureLatency(TargetCluster cluster, Violations violations)
      throws IOException, InterruptedException {
    try (var sender =
        new CommandSender(
            cluster::getGatewayUrls,
            cluster.getApi().getToken(),
            cluster.getAuthorityFile(),
            violations)) {
      var chain = new IdleChain(sender);
      chain.timeCalls(IntStream.range(0, WARM_UP_COUNT).map(index -> index % SAMPLE_COUNT));
      var latencies = new LatencySummary.Recorder();
      for (int index = 0; index < SAMPLE_COUNT; index++) {
        Thread.sleep(PAUSE);
        latencies.recordNanos(chain.timeCalls(IntStream.of(index)));
      }
      return latencies.summarize();
    }
  }

  /**
   * Starts a chain at each of {@code firstIndexes}, and returns the nanoseconds to the last reply.
   */
  private long timeCalls(IntStream firstIndexes) throws IOException, InterruptedException {
    List<Command> commands = firstIndexes.mapToObj(this::createCommand).toList();
    long startNanos = System.nanoTime();
    sender.sendCommands(commands, startNanos);
    long endNanos = startNanos;
    for (int count = 0; count < commands.size(); count++) {
      Long replyNanos = replyTimesNanos.poll(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      if (replyNanos == null) {
        throw new IOException("a call chain had no result after " + TIMEOUT.toSeconds() + " s");
      }
      endNanos = replyNanos;
    }
    return endNanos - startNanos;
  }

  private Command createCommand(int firstIndex) {
    ObjectNode arguments = JsonNodeFactory.instance.objectNode();
    ArrayNode ids = arguments.putArray("ids");
    IntStream.range(firstIndex, firstIndex + LENGTH)
        .forEach(index -> ids.add("benchmark/link-" + index));
    String firstId = ids.remove(0).textValue();
    return new Command(
        firstId,
        "callChain",
        arguments.toString(),
        false,
        List.of(),
        Set.of(),
        result -> replyTimesNanos.add(System.nanoTime()) && result.intValue() == LENGTH,
        /* onNotExecuted= */ null);
  }
}
