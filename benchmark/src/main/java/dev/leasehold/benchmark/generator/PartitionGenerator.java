package dev.leasehold.benchmark.generator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.client.HttpClients;
import dev.leasehold.benchmark.access.BulkImport;
import dev.leasehold.benchmark.load.CommandStatistics;
import dev.leasehold.benchmark.load.LoadGenerator;
import dev.leasehold.benchmark.load.ReferenceClock;
import dev.leasehold.benchmark.load.Violations;
import dev.leasehold.benchmark.measure.Scrape;
import dev.leasehold.benchmark.workload.Effects;
import dev.leasehold.benchmark.workload.Partition;
import dev.leasehold.benchmark.workload.Peers;
import dev.leasehold.benchmark.workload.Workload;
import dev.leasehold.benchmark.workload.WorldSnapshot;
import dev.leasehold.transport.machine.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The players of one partition, with their connections, models and statistics. */
final class PartitionGenerator implements Generator, Peers, AutoCloseable {
  private static final int PLAYERS_PER_THREAD = 5000;
  private static final Duration EVENT_TIMEOUT = Duration.ofSeconds(30);

  private record Started(int firstPlayer, long arrivalSeed, Workload.Run run, LoadGenerator load) {}

  private final FrameLink link;
  private final ReferenceClock clock;
  private final @Nullable Path authorityFile;
  private final Violations violations;
  private final List<CommandStatistics> phases = new ArrayList<>();

  /** Sends the messages to the peers, and handles theirs. */
  private final ScheduledExecutorService messageThread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("peers").daemon().factory());

  private volatile List<URI> gatewayUrls = List.of();
  private volatile @Nullable Partition partition;
  private volatile @Nullable Started started;
  private @Nullable Future<?> flushTimer;
  private @Nullable Workload cachedWorkload;

  PartitionGenerator(FrameLink link, ReferenceClock clock, @Nullable Path authorityFile) {
    this.link = link;
    this.clock = clock;
    this.authorityFile = authorityFile;
    violations =
        new Violations(
            (description, _) ->
                link.sendFrame(FrameLink.Kind.VIOLATION, description.getBytes(UTF_8)));
  }

  @Override
  public void importSlice(ImportSlice slice) {
    Workload workload = getOrCreateWorkload(slice.workload());
    HttpClient http = HttpClients.createBuilder(authorityFile).build();
    try {
      BulkImport.importDirectly(
          new AdminClient(http, slice.apiUrls(), slice.adminToken()),
          Math.ceilDiv(workload.getChunkCount() - slice.index(), slice.count()),
          position -> workload.generateChunk(slice.index() + position * slice.count()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("The import was interrupted", e);
    } finally {
      http.shutdownNow();
    }
  }

  /** All requests of a run have the same definition. */
  private Workload getOrCreateWorkload(WorkloadDefinition definition) {
    if (cachedWorkload == null) {
      cachedWorkload = definition.createWorkload();
    }
    return cachedWorkload;
  }

  @Override
  public void setGatewayUrls(List<URI> urls) {
    gatewayUrls = urls;
  }

  @Override
  public void startRun(Assignment assignment) {
    if (assignment.tokens().size() > GeneratorSource.getMaxSocketCount()) {
      throw new IllegalStateException(
          "its %d players exceed the %d sockets that 'ulimit -n' leaves it; raise that or --generators"
              .formatted(assignment.tokens().size(), GeneratorSource.getMaxSocketCount()));
    }
    partition = assignment.partition();
    Workload workload = getOrCreateWorkload(assignment.workload());
    Workload.Run run =
        workload.startRun(
            assignment.before(),
            this,
            assignment.tokens(),
            new SplittableRandom(assignment.seed()));
    int firstPlayer = getPartition().getFirstPlayer(workload.getPlayerCount());
    started =
        new Started(
            firstPlayer,
            assignment.seed() + ((long) firstPlayer << Integer.SIZE),
            run,
            new LoadGenerator(
                Math.ceilDiv(run.getPlayers().size(), PLAYERS_PER_THREAD), authorityFile));
  }

  @Override
  public void connectPlayers() {
    long intervalNanos = getRun().getFlushInterval().toNanos();
    flushTimer =
        messageThread.scheduleWithFixedDelay(
            () -> getRun().flushMessages(false), 0, intervalNanos, TimeUnit.NANOSECONDS);
    Started current = requireNonNull(started);
    try {
      current
          .load()
          .connectClients(
              getRun().getPlayers(),
              current.firstPlayer(),
              () -> gatewayUrls,
              current.arrivalSeed(),
              violations);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void setLoad(
      double commandsPerPlayer, double burstFactor, CommandStatistics.Definition statistics) {
    phases.add(statistics.createStatistics(clock));
    requireNonNull(started)
        .load()
        .setLoad(commandsPerPlayer * getRun().getPlayers().size(), burstFactor, phases.getLast());
  }

  @Override
  public void setPeak(boolean isPeak) {
    getRun().setPeak(isPeak);
  }

  @Override
  public void markSignal(int phaseIndex, long timeNanos) {
    phases.get(phaseIndex).getRecoveryMeter().markSignal("", clock.convertToLocalNanos(timeNanos));
  }

  @Override
  public void markAvailable(int phaseIndex, long elapsedNanos) {
    phases.get(phaseIndex).getRecoveryMeter().setUnavailableNanos(elapsedNanos);
  }

  @Override
  public List<CommandStatistics.Increment> drainStatistics() {
    return phases.stream().map(CommandStatistics::drainIncrement).toList();
  }

  @Override
  public String readMetrics() {
    return Scrape.readOwnMetrics();
  }

  @Override
  public long getClockUncertaintyNanos() {
    long nowNanos = System.nanoTime();
    ReferenceClock.Offset offset = clock.computeOffset(nowNanos, nowNanos);
    return offset.maxNanos() - offset.minNanos();
  }

  @Override
  public void drainCommands() {
    requireNonNull(started).load().drainCommands();
  }

  @Override
  public void waitForTimers() {
    getRun().waitForTimers();
  }

  @Override
  public void verifyPlayers(WorldSnapshot after) {
    Polling.waitUntil(EVENT_TIMEOUT, () -> getRun().areEventsDelivered(after));
    getRun().verifyPlayers(after, violations);
    requireNonNull(flushTimer).cancel(false);
    CompletableFuture.runAsync(() -> getRun().flushMessages(true), messageThread).join();
  }

  /** Runs after the peers' last messages, which the coordinator has sent before this request. */
  @Override
  public Effects getEffects() {
    return CompletableFuture.supplyAsync(getRun()::getEffects, messageThread).join();
  }

  @Override
  public Partition getPartition() {
    return requireNonNull(partition);
  }

  @Override
  public ReferenceClock getClock() {
    return clock;
  }

  @Override
  public void sendMessage(int partitionIndex, byte[] message) {
    link.sendFrame(FrameLink.Kind.MESSAGE, partitionIndex, message);
  }

  @Override
  public void broadcastMessage(byte[] message) {
    link.sendFrame(FrameLink.Kind.BROADCAST, message);
  }

  void receiveMessage(int senderIndex, byte[] message) {
    messageThread.execute(
        () -> {
          try {
            getRun().receiveMessage(senderIndex, message, violations);
          } catch (RuntimeException e) {
            violations.add("Cannot check the message of generator " + senderIndex + ": " + e);
          }
        });
  }

  @Override
  public void close() {
    messageThread.shutdownNow();
    if (started != null) {
      started.load().close();
    }
  }

  private Workload.Run getRun() {
    return requireNonNull(started).run();
  }
}
