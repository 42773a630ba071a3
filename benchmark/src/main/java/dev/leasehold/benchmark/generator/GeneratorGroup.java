package dev.leasehold.benchmark.generator;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.benchmark.load.CommandStatistics;
import dev.leasehold.benchmark.load.Parallel;
import dev.leasehold.benchmark.load.RecoveryMeter;
import dev.leasehold.benchmark.load.Violations;
import dev.leasehold.benchmark.measure.Scrape;
import dev.leasehold.benchmark.workload.Effects;
import dev.leasehold.benchmark.workload.Workload;
import dev.leasehold.benchmark.workload.WorldSnapshot;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * All generators of a run, as the coordinator uses them. No command passes through here: it merges
 * their statistics and effects, and forwards the messages between them.
 */
public final class GeneratorGroup implements AutoCloseable {
  private static final int MAX_SLICE_OBJECT_COUNT = 100_000;

  /** An import keeps two requests open for each URL, and the stores get those of all generators. */
  private static final int MAX_SLICE_URL_COUNT = 3;

  private final WorkloadDefinition definition;
  private final Workload workload;
  private final Violations violations;
  private final boolean isInThisProcess;
  private final List<GeneratorStub> stubs;
  private final List<CommandStatistics> phases = new ArrayList<>();

  /** Sends the times of a recovery, so that the thread that measures them does not wait. */
  private final ExecutorService notificationThread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());

  /** Waits for the generators of {@code source}. {@code workload} is that of {@code definition}. */
  public GeneratorGroup(
      GeneratorSource source,
      WorkloadDefinition definition,
      Workload workload,
      Violations violations)
      throws IOException {
    this.definition = definition;
    this.workload = workload;
    this.violations = violations;
    isInThisProcess = source.isInThisProcess;
    stubs = source.acceptGenerators();
    stubs.forEach(stub -> stub.startReading(frame -> handleFrame(stub, frame)));
  }

  /**
   * Imports the workload's world from all generators at once, because one machine's import is bound
   * by its own cores. Each takes the next slice when it has finished one.
   */
  public void importWorld(AdminClient admin) {
    int chunkCount = workload.getChunkCount();
    int sliceCount =
        Math.min(
            chunkCount,
            stubs.size()
                * (int)
                    Math.ceilDiv(
                        workload.getStoredCount(), (long) stubs.size() * MAX_SLICE_OBJECT_COUNT));
    var nextIndex = new AtomicInteger();
    callAll(
        generator -> {
          for (int index = nextIndex.getAndIncrement();
              index < sliceCount;
              index = nextIndex.getAndIncrement()) {
            // Each import spreads its requests from the start of its list.
            List<URI> urls = new ArrayList<>(admin.getUrls());
            Collections.shuffle(urls, new Random(index));
            generator.importSlice(
                new Generator.ImportSlice(
                    definition,
                    List.copyOf(urls.subList(0, Math.min(urls.size(), MAX_SLICE_URL_COUNT))),
                    admin.getToken(),
                    index,
                    sliceCount));
          }
        });
  }

  public void setGatewayUrls(List<URI> urls) {
    callAll(generator -> generator.setGatewayUrls(urls));
  }

  /** Returns once every player is connected. {@code tokens} has one for each player. */
  public void connectPlayers(WorldSnapshot before, List<String> tokens, long seed) {
    Parallel.forEach(
        stubs,
        stub ->
            stub.generator.startRun(
                new Generator.Assignment(
                    definition,
                    stub.partition,
                    seed,
                    tokens.subList(
                        stub.partition.getFirstPlayer(tokens.size()),
                        stub.partition.getEndPlayer(tokens.size())),
                    before.selectPartition(workload, stub.partition))));
    callAll(Generator::connectPlayers);
  }

  /** See {@link LoadGenerator#setLoad}. {@link #collectStatistics} fills {@code statistics}. */
  public void setLoad(double commandsPerSecond, double burstFactor, CommandStatistics statistics) {
    int phaseIndex = phases.size();
    phases.add(statistics);
    statistics
        .getRecoveryMeter()
        .setListener(
            new RecoveryMeter.Listener() {
              @Override
              public void onSignal(long timeNanos) {
                notifyGenerators(generator -> generator.markSignal(phaseIndex, timeNanos));
              }

              @Override
              public void onAvailable(long elapsedNanos) {
                notifyGenerators(generator -> generator.markAvailable(phaseIndex, elapsedNanos));
              }
            });
    double commandsPerPlayer = commandsPerSecond / workload.getPlayerCount();
    callAll(
        generator -> generator.setLoad(commandsPerPlayer, burstFactor, statistics.getDefinition()));
  }

  public void setPeak(boolean isPeak) {
    callAll(generator -> generator.setPeak(isPeak));
  }

  /** Adds what the generators have recorded since the previous call to each phase's statistics. */
  public void collectStatistics() {
    callAll(
        generator -> {
          List<CommandStatistics.Increment> increments = generator.drainStatistics();
          for (int index = 0; index < increments.size(); index++) {
            phases.get(index).addIncrement(increments.get(index));
          }
        });
  }

  /** Returns the metrics of the generators' processes and of this one. */
  public List<Scrape> readMetrics() {
    List<Scrape> scrapes = new CopyOnWriteArrayList<>();
    if (!isInThisProcess) {
      scrapes.add(
          new Scrape(
              "coordinator",
              Scrape.GENERATOR_ROLE,
              stubs.getFirst().coordinatorHost,
              System.nanoTime(),
              Scrape.readOwnMetrics()));
    }
    Parallel.forEach(
        stubs,
        stub -> {
          String text = stub.generator.readMetrics();
          scrapes.add(
              new Scrape(
                  "generator-" + stub.partition.index(),
                  Scrape.GENERATOR_ROLE,
                  stub.host,
                  System.nanoTime(),
                  text));
        });
    return scrapes;
  }

  /** Returns the greatest uncertainty of any generator about the coordinator's time. */
  public double measureClockUncertaintyMillis() {
    return stubs.stream()
            .mapToLong(stub -> stub.generator.getClockUncertaintyNanos())
            .max()
            .orElseThrow()
        / 1e6;
  }

  /** See {@link LoadGenerator#drainCommands}. */
  public void drainCommands() {
    callAll(Generator::drainCommands);
  }

  public void waitForTimers() {
    callAll(Generator::waitForTimers);
  }

  /** Completes the generators' own checks, and returns the effects of all their commands. */
  public Effects verifyPlayers(WorldSnapshot after) {
    Parallel.forEach(
        stubs,
        stub -> stub.generator.verifyPlayers(after.selectPartition(workload, stub.partition)));
    Effects effects = Effects.createEmpty();
    callAll(generator -> effects.addEffects(generator.getEffects()));
    return effects;
  }

  @Override
  public void close() {
    notificationThread.shutdownNow();
    stubs.forEach(GeneratorStub::close);
  }

  private void callAll(Consumer<Generator> request) {
    Parallel.forEach(stubs, stub -> request.accept(stub.generator));
  }

  private void notifyGenerators(Consumer<Generator> request) {
    notificationThread.execute(() -> callAll(request));
  }

  private void handleFrame(GeneratorStub sender, FrameLink.Frame frame) {
    switch (frame.kind()) {
      case CLOCK ->
          sender.link.sendFrame(
              FrameLink.Kind.CLOCK,
              ByteBuffer.allocate(Long.BYTES).putLong(System.nanoTime()).array());
      case VIOLATION -> violations.add(new String(frame.payload(), UTF_8));
      case MESSAGE -> forwardMessage(sender, stubs.get(frame.partitionIndex()), frame);
      case BROADCAST -> {
        synchronized (stubs) {
          stubs.forEach(receiver -> forwardMessage(sender, receiver, frame));
        }
      }
      default ->
          throw new IllegalStateException("A generator sent a frame of kind " + frame.kind());
    }
  }

  private static void forwardMessage(
      GeneratorStub sender, GeneratorStub receiver, FrameLink.Frame frame) {
    receiver.link.sendFrame(FrameLink.Kind.MESSAGE, sender.partition.index(), frame.payload());
  }
}
