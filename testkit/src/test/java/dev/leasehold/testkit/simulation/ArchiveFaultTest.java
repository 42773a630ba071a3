package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.admin.archive.Archive;
import dev.leasehold.admin.archive.ArchiveWriter;
import dev.leasehold.admin.archive.ArchivedObjects;
import dev.leasehold.admin.archive.CutReader;
import dev.leasehold.admin.archive.Retention;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.testkit.history.HistoryEvent;
import dev.leasehold.testkit.history.Workload;
import dev.leasehold.testkit.history.WorkloadOptions;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Follows a loaded cluster through random faults, range moves (with even seeds) and restarts of the
 * follower. Each shard of each archived cut must be a state that its replicas recorded while that
 * cut was taken.
 */
class ArchiveFaultTest {
  private static final SimulatedWorld WORLD = Simulation.createWorld();
  private static final int CUT_COUNT = 24;
  private static final Retention RETENTION =
      new Retention(Duration.ofSeconds(1), Duration.ofDays(1), Long.MAX_VALUE);

  @TempDir Path directory;

  @AfterAll
  static void closeWorld() {
    WORLD.close();
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("archive.seedCount", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyCutIsAConsistentStateOfItsTime(long seed) throws Exception {
    SplittableRandom random = new SplittableRandom(seed);
    int shardCount = 1 + (int) (seed % 3);
    SimulatedCluster cluster =
        new SimulatedCluster(
            seed,
            WORLD,
            new SimulatedCluster.Options(
                3,
                shardCount,
                3,
                200_000,
                ExecutorLimits.DEFAULT.withIdleTimeout(400),
                generator -> generator.nextBoolean() ? 20_000 : SimulatedCluster.LARGE_HEAP_BYTES,
                /* checksState= */ true));
    SimulatedMoves moves = new SimulatedMoves(cluster, seed);
    List<String> counterIds = startLoadAndFaults(cluster, seed);
    if (seed % 2 == 0) {
      moves.startRandomChanges();
    }
    SimulatedCutSource source = new SimulatedCutSource(cluster, moves::getShardMap);
    Map<Instant, SimulatedBackup> checkers = new LinkedHashMap<>();
    List<String> warnings = new ArrayList<>();
    // Faults can abort every move for a while, so the follower goes on until it has seen one.
    while (checkers.size() < CUT_COUNT || (seed % 2 == 0 && !hasSeveralMaps())) {
      assertThat(checkers).hasSizeLessThan(10 * CUT_COUNT);
      try (ArchiveWriter writer =
          new ArchiveWriter(
              directory, RETENTION, 256 << random.nextInt(9), Runnable::run, warnings::add)) {
        for (int count = random.nextInt(1, 16); count > 0; count--) {
          cluster.runFor(Duration.ofMillis(random.nextInt(1, 600)));
          source.pageCountUntilFailure = random.nextInt(5) == 0 ? random.nextInt(6) : -1;
          cluster.runUntil(
              "no shard is being added or removed",
              () -> cluster.listShardIds().equals(moves.getShardMap().getShardIds()));
          SimulatedBackup checker = new SimulatedBackup(cluster);
          try {
            checkers.put(Instant.ofEpochMilli(writer.archiveCut(source).timeMillis()), checker);
          } catch (IOException error) {
            assertThat(error)
                .hasMessageMatching(".*(has no cut|for a range move|has failed this read).*");
          }
        }
      }
    }
    assertThat(warnings).isEmpty();
    Set<Long> mapVersions = new HashSet<>();
    Archive archive = new Archive(directory, Instant::toString);
    for (Map.Entry<Instant, SimulatedBackup> expected : checkers.entrySet()) {
      try (CutReader cut = archive.openCutAt(expected.getKey())) {
        assertThat(cut.getInstant()).isEqualTo(expected.getKey());
        expected.getValue().checkCut(restoreShards(cut, expected.getValue()));
        for (String counterId : counterIds) {
          assertThat(ArchivedObjects.inspectObject(cut, counterId).path("version").asLong())
              .isPositive();
        }
        mapVersions.add(cut.getShardMap().version());
      }
    }
    assertThat(mapVersions.size() > 1).isEqualTo(seed % 2 == 0);
  }

  private boolean hasSeveralMaps() throws IOException {
    Archive archive = new Archive(directory, Instant::toString);
    try (CutReader first = archive.openCutAt(archive.listPeriods().getFirst().first());
        CutReader last = archive.openLatestCut()) {
      return !first.getShardMap().equals(last.getShardMap());
    }
  }

  /** Returns the IDs of objects that exist from now on. */
  private static List<String> startLoadAndFaults(SimulatedCluster cluster, long seed) {
    List<HistoryEvent> history = new ArrayList<>();
    Workload workload =
        new Workload(seed, new WorkloadOptions("s", WorkloadOptions.Mix.ALL, 8, 4, 2));
    SimulatedClient client = new SimulatedClient(cluster, history);
    client.runOperations(workload.createSetupOperations());
    List<String> counterIds = workload.listCounterIds();
    client.runOperations(
        counterIds.stream().map(id -> workload.createOperation(id, "append")).toList());
    new FaultInjector(cluster, history, () -> {}).start();
    cluster.scheduler.scheduleWhile(
        20 * Scheduler.MILLISECOND,
        () -> {
          if (client.getOpenOperationCount() < 50) {
            client.startOperation(
                workload.nextOperation(
                    SimulatedProcess.START_TIME_MILLIS + cluster.getTimeMicros() / 1000),
                Integer.MAX_VALUE);
          }
          return true;
        });
    return counterIds;
  }

  static List<ShardState> restoreShards(CutReader cut, SimulatedBackup backup) throws IOException {
    List<ShardState> states = new ArrayList<>();
    for (int shardId : cut.getShardMap().getShardIds()) {
      List<ShardResponse.StorageEntry> entries = new ArrayList<>();
      cut.readEntries(
          shardId, (key, value) -> entries.add(new ShardResponse.StorageEntry(key, value)));
      states.add(backup.restoreShard(entries));
    }
    return states;
  }
}
