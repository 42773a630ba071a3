package dev.leasehold.benchmark.zone;

import static java.util.Objects.requireNonNull;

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
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Players walk at 10 Hz among NPCs, and each watches a spatial view. At the end, every client's
 * view is compared with the true positions.
 */
public final class ZoneBenchmark {
  private static final int COMMAND_CONCURRENCY = 4;
  private static final Duration COMMAND_PAUSE = Duration.ofMillis(10);
  private static final Duration SETTLE_TIME = Duration.ofSeconds(2);

  /** A thread reads its players' updates one after another, which adds to the measured delay. */
  private static final int PLAYERS_PER_THREAD = 1500;

  private static final String FIRST_ZONE = ZoneLayout.formatZoneId(0);

  /** What happens during a measurement, besides the players' moves. */
  public enum Phase {
    /** Commands go to other objects than the zones. */
    STEADY,
    /** Commands go to the zones. */
    ZONE_COMMANDS,
    /** A service floods one zone with signals, and commands go to that zone. */
    FLOOD,
    /** One zone moves to another worker once a second, and commands go to that zone. */
    MOVE,
    /** The worker of one zone is killed. */
    KILL
  }

  /** {@code duration} applies to each of {@code phases}. */
  public record Options(
      int playerCount,
      int npcsPerPlayer,
      boolean isCrowd,
      Duration warmUp,
      Duration duration,
      List<Phase> phases) {}

  private final TargetCluster cluster;
  private final ClusterApi api;
  private final ClusterSampler sampler;
  private final Options options;
  private final ZoneLayout layout;
  private final Consumer<String> progress;
  private final Violations violations = new Violations();
  private final List<PlayerGroup> groups = new ArrayList<>();

  public ZoneBenchmark(TargetCluster cluster, Options options, Consumer<String> progress) {
    this.cluster = cluster;
    this.options = options;
    this.progress = progress;
    api = cluster.getApi();
    sampler = new ClusterSampler(cluster);
    layout =
        options.isCrowd()
            ? ZoneLayout.createCrowd()
            : ZoneLayout.createSpread(options.playerCount() * (1 + options.npcsPerPlayer()));
  }

  public ZoneReport run() throws IOException, InterruptedException {
    Map<String, String> scripts = ScriptResources.readScripts(ZoneBenchmark.class, "zone");
    scripts.putAll(ScriptResources.readScripts(ViewBenchmark.class, "counter"));
    api.deploy(scripts);
    int npcCount =
        Math.ceilDiv(options.playerCount() * options.npcsPerPlayer(), layout.getZoneCount());
    forEachZone(
        index ->
            api.call(
                ZoneLayout.formatZoneId(index), "configure", layout.describeZone(index, npcCount)));
    int threadCount = Math.ceilDiv(options.playerCount(), PLAYERS_PER_THREAD);
    EventLoopGroup threads = NettySupport.createGroup(threadCount);
    try (LeaseholdClient client =
        LeaseholdClient.builder(cluster.getGatewayUrls(), api::getToken).build()) {
      connectPlayers(threads, threadCount);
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

  private void forEachZone(IntConsumer action) {
    Parallel.forEachIndex(layout.getZoneCount(), 16, action);
  }

  private void connectPlayers(EventLoopGroup threads, int threadCount) throws IOException {
    progress.accept("Connecting " + options.playerCount() + " players");
    ZonePlayer[] created = new ZonePlayer[options.playerCount()];
    Parallel.forEachIndex(
        created.length,
        16,
        index ->
            created[index] =
                new ZonePlayer(index, api.createPlayerToken(ZonePlayer.ID_PREFIX + index), layout));
    List<ZonePlayer> players = List.of(created);
    for (int index = 0; index < threadCount; index++) {
      groups.add(
          new PlayerGroup(
              threads.next(),
              cluster,
              players,
              players.subList(
                  index * players.size() / threadCount, (index + 1) * players.size() / threadCount),
              violations));
      groups.getLast().start();
    }
    long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(2);
    while (!groups.stream().allMatch(PlayerGroup::isWatching)) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException(
            "Not every player has its view after 2 minutes: " + violations.getExamples());
      }
      Polling.sleepFor(Duration.ofMillis(100));
    }
  }

  private ZoneReport.Phase measurePhase(LeaseholdClient client, Phase phase)
      throws IOException, InterruptedException {
    long floodCount = readFloodCount();
    var measurement = new PlayerGroup.Measurement();
    groups.forEach(group -> group.measurement = measurement);
    Sample start = sampler.takeResourceSample();
    var commands =
        CompletableFuture.supplyAsync(
            () -> sendCommands(client, phase, options.duration()), Thread::startVirtualThread);
    switch (phase) {
      case STEADY, ZONE_COMMANDS -> {}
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
    ClusterUsage usage = ClusterUsage.computeBetween(start, sampler.takeResourceSample());
    groups.forEach(group -> group.measurement = new PlayerGroup.Measurement());
    long signalCount =
        measurement.sentCount.sum() + (phase == Phase.FLOOD ? readFloodCount() - floodCount : 0);
    Polling.sleepFor(phase == Phase.FLOOD ? SETTLE_TIME : Duration.ZERO);
    return new ZoneReport.Phase(
        phase.name().toLowerCase(Locale.ROOT).replace('_', '-'),
        signalCount / usage.seconds(),
        usage.sumCores(),
        usage.generatorCores(),
        measurement.receivedBytes.sum() / usage.seconds() / options.playerCount(),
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
    Parallel.forEachIndex(
        COMMAND_CONCURRENCY,
        COMMAND_CONCURRENCY,
        _ -> {
          for (long startNanos = System.nanoTime();
              startNanos - endNanos < 0;
              startNanos = System.nanoTime()) {
            RandomGenerator random = ThreadLocalRandom.current();
            switch (phase) {
              case STEADY, KILL -> client.call("counter/" + random.nextInt(100), "increment", null);
              case ZONE_COMMANDS ->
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
  private double checkViews() {
    groups.forEach(group -> group.isWalking = false);
    forEachZone(
        index -> api.call(ZoneLayout.formatZoneId(index), "configure", Map.of("isFrozen", true)));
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
    groups.forEach(group -> positions.putAll(group.readPlayers(ZonePlayer::getPosition)));
    NavigableMap<Integer, List<String>> idsByX =
        positions.keySet().stream()
            .collect(
                Collectors.groupingBy(
                    id -> requireNonNull(positions.get(id)).getFirst(),
                    TreeMap::new,
                    Collectors.toList()));
    int radius = ZoneLayout.RADIUS * ZonePlayer.SCALE;
    LongAdder entityCount = new LongAdder();
    for (PlayerGroup group : groups) {
      group
          .readPlayers(ZonePlayer::listEntities)
          .forEach(
              (playerId, actual) -> {
                List<Integer> center = requireNonNull(positions.get(playerId));
                Map<String, List<Integer>> expected = new HashMap<>();
                for (List<String> ids :
                    idsByX
                        .subMap(center.getFirst() - radius, true, center.getFirst() + radius, true)
                        .values()) {
                  for (String id : ids) {
                    List<Integer> position = requireNonNull(positions.get(id));
                    long x = (long) position.get(0) - center.get(0);
                    long z = (long) position.get(2) - center.get(2);
                    if (x * x + z * z <= (long) radius * radius) {
                      expected.put(id, position);
                    }
                  }
                }
                entityCount.add(actual.size());
                if (!actual.equals(expected)) {
                  List<String> differences =
                      Stream.concat(actual.keySet().stream(), expected.keySet().stream())
                          .distinct()
                          .filter(id -> !Objects.equals(actual.get(id), expected.get(id)))
                          .limit(3)
                          .map(
                              id -> id + " at " + actual.get(id) + ", expected " + expected.get(id))
                          .toList();
                  violations.add(playerId + " sees " + differences);
                }
              });
    }
    return entityCount.doubleValue() / options.playerCount();
  }
}
