package dev.leasehold.benchmark.zone;

import dev.leasehold.benchmark.WorldInstaller;
import dev.leasehold.benchmark.access.ClusterApi;
import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.benchmark.feature.ViewBenchmark;
import dev.leasehold.benchmark.load.LatencySummary;
import dev.leasehold.benchmark.load.NettySupport;
import dev.leasehold.benchmark.load.Parallel;
import dev.leasehold.benchmark.load.Violations;
import dev.leasehold.benchmark.measure.ClusterSampler;
import dev.leasehold.benchmark.measure.ClusterUsage;
import dev.leasehold.benchmark.measure.Sample;
import dev.leasehold.benchmark.workload.ScriptResources;
import dev.leasehold.client.LeaseholdClient;
import dev.leasehold.protocol.object.SpatialUpdate;
import dev.leasehold.transport.machine.Polling;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Players walk at 10 Hz among NPCs, and each watches a spatial view. At the end, every client's
 * view is compared with the true positions.
 */
public final class ZoneBenchmark {
  private static final int COMMAND_CONCURRENCY = 4;
  private static final Duration COMMAND_PAUSE = Duration.ofMillis(10);
  private static final Duration SETTLE_TIME = Duration.ofSeconds(2);

  /** A thread reads its players' updates one after another, which adds to the measured delay. */
  private static final int PLAYERS_PER_THREAD = 1000;

  private static final String FIRST_ZONE = ZoneLayout.formatZoneId(0);

  /** What happens during a measurement, besides the players' moves. */
  public enum Phase {
    /** There are no commands. */
    MOVES_ONLY,
    /** Commands go to other objects than the zones. */
    STEADY,
    /** Commands go to the zones. */
    ZONE_COMMANDS,
    /** A service floods one zone with signals, and commands go to that zone. */
    FLOOD,
    /** A tenth of the players read nothing, and commands go to the zones. */
    SLOW_CLIENTS,
    /** One zone moves to another worker once a second, and commands go to that zone. */
    MOVE,
    /** The worker of one zone is killed. */
    KILL
  }

  /**
   * The parameters of a run.
   *
   * @param playerCount that of all parts together
   * @param duration applies to each of {@code phases}
   * @param partIndex selects this process's share of the players, from 0
   * @param followsWorld whether a world benchmark deploys the scripts, and its load starts the run
   */
  public record Options(
      int playerCount,
      int npcsPerPlayer,
      boolean isCrowd,
      Duration warmUp,
      Duration duration,
      List<Phase> phases,
      int partIndex,
      int partCount,
      boolean followsWorld) {}

  private final TargetCluster cluster;
  private final ClusterApi api;
  private final ClusterSampler sampler;
  private final Options options;
  private final ZoneLayout layout;
  private final Consumer<String> progress;
  private final Rendezvous rendezvous;
  private final Violations violations = new Violations();
  private final List<PlayerGroup> groups = new ArrayList<>();

  public ZoneBenchmark(TargetCluster cluster, Options options, Consumer<String> progress) {
    this.cluster = cluster;
    this.options = options;
    this.progress = progress;
    api = cluster.getApi();
    rendezvous = new Rendezvous(api, options.partIndex(), options.partCount());
    sampler = new ClusterSampler(cluster);
    layout =
        options.isCrowd()
            ? ZoneLayout.createCrowd()
            : ZoneLayout.createSpread(options.playerCount() * (1 + options.npcsPerPlayer()));
  }

  /** Returns the scripts, whose types no other benchmark world has. */
  public static Map<String, String> readScripts() throws IOException {
    Map<String, String> scripts =
        ScriptResources.readScripts(ZoneBenchmark.class, "area", "rendezvous");
    scripts.putAll(ScriptResources.readScripts(ViewBenchmark.class, "counter"));
    return scripts;
  }

  public ZoneReport run() throws IOException, InterruptedException {
    installZones();
    int threadCount = Math.ceilDiv(countOwnPlayers(), PLAYERS_PER_THREAD);
    EventLoopGroup threads = NettySupport.createGroup(threadCount);
    try (LeaseholdClient client = api.connectClient(cluster.getGatewayUrls())) {
      connectPlayers(threads, threadCount);
      rendezvous.waitForParts("connected");
      progress.accept("Warming up");
      sendCommands(client, Phase.ZONE_COMMANDS, options.warmUp().dividedBy(2));
      sendCommands(client, Phase.STEADY, options.warmUp().dividedBy(2));
      List<ZoneReport.Phase> phases = new ArrayList<>();
      for (Phase phase : options.phases()) {
        phases.add(measurePhase(client, phase));
        progress.accept(phases.getLast().formatText());
      }
      double meanEntityCount = checkViews();
      return new ZoneReport(
          options.playerCount(),
          layout.getZoneCount(),
          meanEntityCount,
          phases,
          violations.getCount(),
          violations.getExamples());
    } finally {
      threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }

  private void installZones() throws IOException {
    if (options.followsWorld()) {
      progress.accept("Waiting for the load of 'bench --with-zones'");
      waitUntil(
          "the world's load began", Duration.ofHours(1), () -> WorldInstaller.isWorldTicking(api));
    } else if (options.partIndex() > 0) {
      waitUntil("part 1 deployed the scripts", Duration.ofMinutes(5), api::hasRelease);
    } else if (api.hasRelease()) {
      throw new IOException("the cluster runs another world, which the benchmark would replace");
    } else {
      api.deploy(readScripts());
    }
    if (options.partIndex() == 0) {
      int npcCount =
          Math.ceilDiv(options.playerCount() * options.npcsPerPlayer(), layout.getZoneCount());
      forEachZone(
          index ->
              api.call(
                  ZoneLayout.formatZoneId(index),
                  "configure",
                  layout.describeZone(index, npcCount)));
    }
    rendezvous.waitForParts("installed");
  }

  private void waitUntil(String event, Duration timeout, BooleanSupplier condition)
      throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException(
            "%d s passed before %s; violations: %s"
                .formatted(timeout.toSeconds(), event, violations.getExamples()));
      }
      Polling.sleepFor(Duration.ofMillis(250));
    }
  }

  /** A part has every player whose number, modulo the count of parts, is its index. */
  private int countOwnPlayers() {
    return Math.ceilDiv(options.playerCount() - options.partIndex(), options.partCount());
  }

  private void forEachZone(IntConsumer action) {
    Parallel.forEachIndex(layout.getZoneCount(), 16, action);
  }

  private void connectPlayers(EventLoopGroup threads, int threadCount) throws IOException {
    progress.accept("Connecting " + countOwnPlayers() + " players");
    ZonePlayer[] created = new ZonePlayer[countOwnPlayers()];
    Parallel.forEachIndex(
        created.length,
        16,
        index -> {
          int number = index * options.partCount() + options.partIndex();
          created[index] =
              new ZonePlayer(number, api.createPlayerToken(ZonePlayer.ID_PREFIX + number), layout);
        });
    List<ZonePlayer> players = List.of(created);
    Map<String, ZonePlayer> playersById =
        players.stream().collect(Collectors.toMap(player -> player.id, player -> player));
    for (int index = 0; index < threadCount; index++) {
      groups.add(
          new PlayerGroup(
              threads.next(),
              cluster,
              playersById,
              players.subList(
                  index * players.size() / threadCount, (index + 1) * players.size() / threadCount),
              violations));
      groups.getLast().start();
    }
    waitUntil(
        "every player had its view",
        Duration.ofMinutes(2),
        () -> groups.stream().allMatch(PlayerGroup::isWatching));
  }

  /** The processes of a remote cluster report their CPU time only in their metrics. */
  private Sample takeSample() {
    return cluster.isLocal() ? sampler.takeResourceSample() : sampler.takeSample();
  }

  private ZoneReport.Phase measurePhase(LeaseholdClient client, Phase phase)
      throws IOException, InterruptedException {
    long floodCount = readFloodCount();
    var measurement = new PlayerGroup.Measurement();
    groups.forEach(group -> group.measurement = measurement);
    Sample start = takeSample();
    var commands =
        CompletableFuture.supplyAsync(
            () -> sendCommands(client, phase, options.duration()), Thread::startVirtualThread);
    switch (phase) {
      case MOVES_ONLY, STEADY, ZONE_COMMANDS -> {}
      case SLOW_CLIENTS -> groups.forEach(group -> group.setSlowPlayersReading(false));
      case FLOOD -> {
        try (var _ = new SignalFlood(cluster, FIRST_ZONE)) {
          commands.join();
        }
      }
      case MOVE -> {
        while (!commands.isDone()) {
          String owner = api.findWorker(FIRST_ZONE);
          String destination =
              cluster.listWorkers().stream()
                  .map(TargetCluster.Node::name)
                  .filter(name -> !name.equals(owner))
                  .findFirst()
                  .orElseThrow();
          cluster
              .getAdminClient()
              .post("/v1/admin/objects/move", Map.of("id", FIRST_ZONE, "worker", destination));
          Polling.sleepFor(Duration.ofSeconds(1));
        }
      }
      case KILL -> {
        String owner = api.findWorker(FIRST_ZONE);
        cluster.excludeStoppedNode(cluster.getRunningNode(owner));
        cluster.getLocalCluster().killNode(owner);
      }
    }
    LatencySummary commandLatency = commands.join();
    ClusterUsage usage = ClusterUsage.computeBetween(start, takeSample());
    groups.forEach(group -> group.measurement = new PlayerGroup.Measurement());
    groups.forEach(group -> group.setSlowPlayersReading(true));
    long signalCount =
        measurement.sentCount.sum() + (phase == Phase.FLOOD ? readFloodCount() - floodCount : 0);
    Polling.sleepFor(
        phase == Phase.FLOOD || phase == Phase.SLOW_CLIENTS ? SETTLE_TIME : Duration.ZERO);
    return new ZoneReport.Phase(
        phase.name().toLowerCase(Locale.ROOT).replace('_', '-'),
        signalCount / usage.seconds(),
        usage.sumCores(),
        usage.generatorCores(),
        measurement.receivedBytes.sum() / usage.seconds() / countOwnPlayers(),
        measurement.moveDelays.summarize(),
        measurement.maxOwnDelayNanos.get() / 1e6,
        commandLatency);
  }

  private long readFloodCount() {
    return api.call(FIRST_ZONE, "getFloodCount", Map.of()).asLong();
  }

  private LatencySummary sendCommands(LeaseholdClient client, Phase phase, Duration duration) {
    var latencies = new LatencySummary.Recorder();
    long endNanos = System.nanoTime() + duration.toNanos();
    if (phase == Phase.MOVES_ONLY) {
      Polling.sleepFor(duration);
      return latencies.summarize();
    }
    Parallel.forEachIndex(
        COMMAND_CONCURRENCY,
        COMMAND_CONCURRENCY,
        _ -> {
          for (long startNanos = System.nanoTime();
              startNanos - endNanos < 0;
              startNanos = System.nanoTime()) {
            RandomGenerator random = ThreadLocalRandom.current();
            switch (phase) {
              case MOVES_ONLY, STEADY, KILL ->
                  client.call("counter/" + random.nextInt(100), "increment", null);
              case ZONE_COMMANDS, SLOW_CLIENTS ->
                  client.call(
                      ZoneLayout.formatZoneId(random.nextInt(layout.getZoneCount())),
                      "count",
                      null);
              case FLOOD, MOVE -> client.call(FIRST_ZONE, "count", null);
            }
            latencies.recordNanos(System.nanoTime() - startNanos);
            Polling.sleepFor(COMMAND_PAUSE);
          }
        });
    return latencies.summarize();
  }

  /** Stops all movement, compares each client's view, and returns their mean size. */
  private double checkViews() throws IOException {
    rendezvous.waitForParts("measured");
    groups.forEach(group -> group.isWalking = false);
    if (options.partIndex() == 0) {
      forEachZone(
          index -> api.call(ZoneLayout.formatZoneId(index), "configure", Map.of("isFrozen", true)));
    }
    rendezvous.waitForParts("frozen");
    Polling.sleepFor(SETTLE_TIME);
    Map<String, List<Integer>> positions = new ConcurrentHashMap<>();
    forEachZone(
        index ->
            api.call(ZoneLayout.formatZoneId(index), "listEntities", Map.of())
                .forEachEntry(
                    (id, entity) -> {
                      if (!id.startsWith(ZonePlayer.ID_PREFIX)) {
                        positions.put(
                            id,
                            SpatialUpdate.COORDINATES.stream()
                                .map(
                                    name ->
                                        (int)
                                            Math.rint(
                                                entity.path("position").path(name).asDouble()
                                                    * ZonePlayer.SCALE))
                                .toList());
                      }
                    }));
    addPlayerPositions(positions);
    var verifier = new ViewVerifier(positions, violations);
    long entityCount = 0;
    for (PlayerGroup group : groups) {
      for (var view : group.readPlayers(ZonePlayer::listEntities).entrySet()) {
        verifier.verifyView(view.getKey(), view.getValue());
        entityCount += view.getValue().size();
      }
    }
    rendezvous.waitForParts("verified");
    return (double) entityCount / countOwnPlayers();
  }

  /** A player's walk follows from its number, so the parts exchange only their counts of moves. */
  private void addPlayerPositions(Map<String, List<Integer>> positions) throws IOException {
    String ownCounts =
        groups.stream()
            .flatMap(group -> group.readPlayers(ZonePlayer::getMoveCount).values().stream())
            .map(String::valueOf)
            .collect(Collectors.joining(","));
    List<String> countsByPart = rendezvous.exchangeData("stopped", ownCounts);
    for (int partIndex = 0; partIndex < countsByPart.size(); partIndex++) {
      int number = partIndex;
      for (String moveCount : countsByPart.get(partIndex).split(",", -1)) {
        var player = new ZonePlayer(number, "", layout);
        IntStream.range(0, Integer.parseInt(moveCount)).forEach(_ -> player.advance(0));
        positions.put(player.id, player.getPosition());
        number += options.partCount();
      }
    }
  }
}
