package dev.leasehold.testkit.command;

import ch.qos.logback.classic.Level;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.cli.ExtensionCommand;
import dev.leasehold.cli.OutputOptions;
import dev.leasehold.testkit.history.HistoryEvent;
import dev.leasehold.testkit.history.HistoryFile;
import dev.leasehold.testkit.simulation.SignalSimulation;
import dev.leasehold.testkit.simulation.SimulatedWorld;
import dev.leasehold.testkit.simulation.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs deterministic simulations, one seed after another on each thread. */
@Command(
    name = "simulate",
    description = "Run the cluster's logic under simulated faults and check every promise.")
public final class SimulateCommand implements ExtensionCommand {
  private static final int MAX_FAILURE_COUNT = 10;
  private static final int PROGRESS_INTERVAL = 500;

  @Option(names = "--seed", paramLabel = "N", description = "The first seed (default: random).")
  private long firstSeed = new SplittableRandom().nextLong(1L << 40);

  @Option(
      names = "--count",
      paramLabel = "N",
      description = "The number of consecutive seeds (default: 1).")
  private int seedCount = 1;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Seeds to run at once (default: one per core).")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "Write the first seed's history as JSON Lines.")
  private @Nullable Path historyFile;

  @Option(
      names = "--cells",
      description = "Use gateways, and 16 to 24 workers that each serve some of the shards.")
  private boolean hasCells;

  @Option(
      names = "--moves",
      description = "Add and remove shards, and move ranges between them, during the faults.")
  private boolean hasMoves;

  @Option(
      names = "--volatile",
      description = "Check signals, volatile state and spatial views instead.")
  private boolean hasSignals;

  @Mixin private final OutputOptions output = new OutputOptions();

  private final AtomicInteger nextIndex = new AtomicInteger();
  private final Set<Long> failedSeeds = new ConcurrentSkipListSet<>();
  private int passedCount;
  private long operationCount;
  private long faultCount;
  private long localMessageCount;
  private long traceHash;

  private record Summary(
      long firstSeed,
      int passedCount,
      Set<Long> failedSeeds,
      long operationCount,
      long faultCount,
      long localMessageCount,
      String traceHash) {}

  @Override
  public Integer call() throws Exception {
    if (seedCount < 1 || threadCount < 1) {
      throw new IllegalArgumentException(
          "--count (%d) and --threads (%d) must be positive".formatted(seedCount, threadCount));
    }
    if (hasCells && hasMoves) {
      throw new IllegalArgumentException("--cells and --moves cannot be combined");
    }
    if (hasSignals && (hasCells || historyFile != null)) {
      throw new IllegalArgumentException("--volatile cannot be combined with --cells or --history");
    }
    if (seedCount > 1) {
      // Every injected fault causes warnings. They help only when one seed is replayed.
      ((ch.qos.logback.classic.Logger) LoggerFactory.getLogger("dev.leasehold"))
          .setLevel(Level.ERROR);
    }
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<?> thread :
          threads.invokeAll(
              Collections.nCopies(
                  Math.min(threadCount, seedCount), Executors.callable(this::runSeeds)))) {
        thread.get();
      }
    }
    output.print(
        new ObjectMapper()
            .valueToTree(
                new Summary(
                    firstSeed,
                    passedCount,
                    failedSeeds,
                    operationCount,
                    faultCount,
                    localMessageCount,
                    Long.toHexString(traceHash))),
        "%s: %d seeds from %d passed, failed seeds %s; %d operations, %d faults, %d local messages, trace hash %x"
            .formatted(
                failedSeeds.isEmpty() ? "PASS" : "FAIL",
                passedCount,
                firstSeed,
                failedSeeds,
                operationCount,
                faultCount,
                localMessageCount,
                traceHash));
    return failedSeeds.isEmpty() ? 0 : 1;
  }

  private Simulation.Layout getLayout() {
    return hasCells
        ? Simulation.Layout.CELLS
        : hasMoves ? Simulation.Layout.MOVES : Simulation.Layout.DEFAULT;
  }

  private void runSeeds() {
    try (SimulatedWorld world =
        hasSignals ? SignalSimulation.createWorld() : Simulation.createWorld()) {
      for (int index = nextIndex.getAndIncrement();
          index < seedCount && failedSeeds.size() < MAX_FAILURE_COUNT;
          index = nextIndex.getAndIncrement()) {
        long seed = firstSeed + index;
        recordResult(
            hasSignals
                ? SignalSimulation.runSeed(seed, world, hasMoves, /* hasWalkers= */ true)
                : Simulation.runSeed(seed, world, getLayout()));
      }
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private synchronized void recordResult(Simulation.Result result) throws IOException {
    if (historyFile != null && result.seed() == firstSeed) {
      HistoryFile.writeEvents(historyFile, result.history());
    }
    traceHash += result.traceHash();
    localMessageCount += result.localMessageCount();
    if (result.report() != null) {
      operationCount += result.report().operationCount();
      faultCount += result.report().faultCount();
    } else if (hasSignals) {
      faultCount += result.history().stream().filter(HistoryEvent.Fault.class::isInstance).count();
    }
    if (result.failure() != null) {
      failedSeeds.add(result.seed());
      System.err.printf(
          "Seed %d failed:%n%s%nReplay: leasehold simulate --seed %d%s%n",
          result.seed(),
          result.failure(),
          result.seed(),
          (hasCells ? " --cells" : hasMoves ? " --moves" : "") + (hasSignals ? " --volatile" : ""));
    } else if (++passedCount % PROGRESS_INTERVAL == 0) {
      System.err.printf("%d of %d seeds passed%n", passedCount, seedCount);
    }
  }
}
