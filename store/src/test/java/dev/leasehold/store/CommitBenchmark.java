package dev.leasehold.store;

import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.Message;
import dev.leasehold.store.group.Checkpoint;
import dev.leasehold.store.group.Leader;
import dev.leasehold.store.group.ReplicatedLog;
import dev.leasehold.store.group.StateMachine;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.group.StorageWriter;
import dev.leasehold.transport.Link;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.atomic.LongAdder;

/**
 * Measures commits on three store nodes in one JVM, with one entry in flight per shard and a state
 * machine that does nothing. Arguments: an empty directory, the shard count and the entry size.
 */
public final class CommitBenchmark {
  private static final LongAdder COMMIT_COUNT = new LongAdder();

  private CommitBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    int shardCount = Integer.parseInt(arguments[1]);
    byte[] entry = new byte[Integer.parseInt(arguments[2])];
    new Random(1).nextBytes(entry);
    try (StoreFixture cluster =
        new StoreFixture(Path.of(arguments[0]), shardCount, "a", "b", "c")) {
      cluster.checkpointLogBytes = 128 << 20;
      for (String name : cluster.addresses.keySet()) {
        cluster.nodes.put(
            name,
            StoreNode.start(
                cluster.createConfig(name, "benchmark", true),
                cluster.network,
                new SimpleMeterRegistry(),
                cluster.fatalErrors::add,
                (context, view) ->
                    context.shardId() == Frame.CONTROL_GROUP_ID
                        ? new ListStateMachine(view)
                        : new Proposer(entry, view)));
      }
      cluster.waitUntilReady();
      Thread.sleep(Duration.ofSeconds(8));
      for (int window = 0; window < 6; window++) {
        long startCpuNanos = getCpuNanos();
        long startNanos = System.nanoTime();
        COMMIT_COUNT.reset();
        Thread.sleep(Duration.ofSeconds(1));
        double count = COMMIT_COUNT.doubleValue();
        double rate = count * 1e9 / (double) (System.nanoTime() - startNanos);
        System.out.printf(
            "%.0f commits/s, %.1f MB/s, %.0f us of CPU per commit%n",
            rate,
            rate * entry.length / 1e6,
            (double) (getCpuNanos() - startCpuNanos) / 1e3 / count);
      }
    }
  }

  /** Sums the live Java threads, which leaves out the JIT compiler and the garbage collector. */
  private static long getCpuNanos() {
    var threads = ManagementFactory.getThreadMXBean();
    return Arrays.stream(threads.getAllThreadIds()).map(threads::getThreadCpuTime).sum();
  }

  private static final class Proposer implements StateMachine, Leader, Checkpoint {
    private final byte[] entry;
    private ReplicatedLog log;

    Proposer(byte[] entry, StorageView view) {
      this.entry = entry;
      view.close();
    }

    @Override
    public void apply(byte[] committed) {
      if (log != null) {
        COMMIT_COUNT.increment();
        log.propose(entry);
      }
    }

    @Override
    public Leader startLeader(ReplicatedLog log) {
      this.log = log;
      log.propose(entry);
      return this;
    }

    @Override
    public void stop() {
      log = null;
    }

    @Override
    public LinkHandler acceptLink(Link link) {
      return new LinkHandler() {
        @Override
        public void onMessage(Message message) {}

        @Override
        public void onClosed() {}
      };
    }

    @Override
    public Checkpoint captureCheckpoint() {
      return this;
    }

    @Override
    public void writeTo(StorageWriter writer) {}

    @Override
    public void complete(StorageView view) {
      view.close();
    }

    @Override
    public void close() {}
  }
}
