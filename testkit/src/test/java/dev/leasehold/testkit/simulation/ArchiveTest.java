package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.admin.archive.Archive;
import dev.leasehold.admin.archive.ArchiveWriter;
import dev.leasehold.admin.archive.ArchivedObjects;
import dev.leasehold.admin.archive.CutReader;
import dev.leasehold.admin.archive.Retention;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.store.storage.DurableFiles;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The cost, retention and errors of an archive. */
class ArchiveTest {
  private static final SimulatedWorld WORLD =
      new SimulatedWorld(
          List.of(
              Map.of(
                  "scripts/box.js",
                  """
                  import { defineObject } from "leasehold";
                  export default defineObject({
                    init: () => ({ count: 0, lines: [] }),
                    methods: {
                      increment: (ctx) => ++ctx.state.count,
                      fill(ctx, count) {
                        for (let index = 0; index < count; index++) {
                          ctx.state.lines.push(Math.random().toString(36));
                        }
                      },
                    },
                  });
                  """)));
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Retention UNLIMITED =
      new Retention(INTERVAL, Duration.ofDays(1), Long.MAX_VALUE);

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1, WORLD, new SimulatedCluster.Options(3, 1, 1, 200_000, ExecutorLimits.DEFAULT));
  private final SimulatedCutSource source =
      new SimulatedCutSource(cluster, () -> ShardMap.createUniform(1, true));
  private final List<String> warnings = new ArrayList<>();
  private final List<ArchiveWriter> writers = new ArrayList<>();

  @TempDir Path directory;

  @AfterEach
  void closeWriters() throws IOException {
    for (ArchiveWriter writer : writers) {
      writer.close();
    }
  }

  @AfterAll
  static void closeWorld() {
    WORLD.close();
  }

  @Test
  void cutTransfersOnlyTheChangeOfALargeObjectInALargeWorld() throws Exception {
    importObjects(5_000);
    callMethod("fill", "20000");
    ArchiveWriter writer = openWriter(UNLIMITED);
    assertThat(writer.archiveCut(source).addedBytes()).isGreaterThan(200_000);
    writer.close();

    source.transferredBytes = 0;
    ArchiveWriter.Result result = archiveIncrement(openWriter(UNLIMITED));

    assertThat(result.comparedShardIds()).isEmpty();
    assertThat(source.transferredBytes).isLessThan(2_000);
    assertThat(readCount(result)).isOne();
  }

  @Test
  void newLeaderSendsOnlyWhatDiffersFromTheArchive() throws Exception {
    importObjects(5_000);
    ArchiveWriter writer = openWriter(UNLIMITED);
    long fullBytes = writer.archiveCut(source).addedBytes();
    cluster.shards.getFirst().deposeLeader(1);

    ArchiveWriter.Result result = archiveIncrement(writer);

    assertThat(result.comparedShardIds()).containsExactly(0);
    assertThat(result.addedBytes()).isLessThan(fullBytes / 20);
    assertThat(readCount(result)).isOne();
    assertThat(archiveIncrement(writer).comparedShardIds()).isEmpty();
  }

  @Test
  void interruptedFirstCopyKeepsItsProgress() throws Exception {
    importObjects(5_000);
    ArchiveWriter writer = openWriter(UNLIMITED);
    source.pageCountUntilFailure = 10;
    assertThatThrownBy(() -> writer.archiveCut(source)).hasMessageContaining("failed this read");
    assertThatThrownBy(this::openArchive).hasMessageContaining("has no complete cut yet");

    ArchiveWriter.Result result = writer.archiveCut(source);

    assertThat(result.addedBytes()).isLessThan(result.archiveBytes() * 3 / 4);
    try (CutReader cut = openArchive().openLatestCut()) {
      for (int index = 0; index < 5_000; index += 50) {
        assertThat(cut.findObject("stone/" + index).log()).containsExactly(createLog(index));
      }
    }
  }

  @Test
  void retentionBoundsTheFilesAndKeepsEveryCutOfItsPeriod() throws Exception {
    ArchiveWriter writer =
        openWriter(new Retention(INTERVAL, Duration.ofSeconds(5), Long.MAX_VALUE));
    List<ArchiveWriter.Result> results = new ArrayList<>();
    for (int count = 0; count < 60; count++) {
      results.add(archiveIncrement(writer));
    }

    for (int index = 54; index < 60; index++) {
      assertThat(readCount(results.get(index))).isEqualTo(index + 1);
    }
    assertThatThrownBy(() -> readCount(results.get(53)))
        .hasMessageContaining("is outside the archive")
        .hasMessageContaining("before its first cut, of " + getTime(results.get(54)));
    assertThat(listFiles("cuts")).hasSize(6);
    assertThat(listFiles("layers")).hasSizeLessThan(25);
  }

  @Test
  void outageLeavesANamedGapAndExpiresNoCut() throws Exception {
    ArchiveWriter writer =
        openWriter(new Retention(INTERVAL, Duration.ofSeconds(5), Long.MAX_VALUE));
    ArchiveWriter.Result first = archiveIncrement(writer);
    ArchiveWriter.Result second = archiveIncrement(writer);
    cluster.runFor(Duration.ofMinutes(3));
    ArchiveWriter.Result third = archiveIncrement(writer);

    assertThat(readCount(first)).isOne();
    assertThat(openArchive().listPeriods())
        .containsExactly(
            new Archive.Period(getTime(first), getTime(second), 2),
            new Archive.Period(getTime(third), getTime(third), 1));
    assertThatThrownBy(() -> openArchive().openCutAt(getTime(third).minusMillis(1)))
        .hasMessageContaining(
            "gap between its cuts of %s and %s".formatted(getTime(second), getTime(third)));
    assertThatThrownBy(() -> openArchive().openCutAt(getTime(third).plusSeconds(121)))
        .hasMessageContaining("after its last cut, of " + getTime(third));
  }

  @Test
  void sizeLimitDeletesTheOldestCuts() throws Exception {
    ArchiveWriter writer = openWriter(new Retention(INTERVAL, Duration.ofDays(1), 50_000));
    ArchiveWriter.Result last = archiveIncrement(writer);
    for (int count = 0; count < 60; count++) {
      last = archiveIncrement(writer);
    }

    assertThat(listFiles("layers").stream().mapToLong(file -> file.toFile().length()).sum())
        .isEqualTo(last.archiveBytes())
        .isBetween(25_000L, 50_000L);
    assertThat(readCount(last)).isEqualTo(61);
    assertThat(warnings).singleElement().asString().contains("before the retention ends");
  }

  @Test
  void namesEachMissingOrDamagedFile() throws Exception {
    ArchiveWriter writer = openWriter(UNLIMITED);
    archiveIncrement(writer);
    ArchiveWriter.Result result = archiveIncrement(writer);
    List<Path> files = new ArrayList<>(listFiles("layers"));
    files.add(listFiles("cuts").getLast());
    files.add(directory.resolve("archive.index"));

    for (Path file : files) {
      byte[] content = Files.readAllBytes(file);
      byte[] flipped = content.clone();
      flipped[content.length / 3] ^= 1;
      Files.write(file, flipped);
      assertThatThrownBy(() -> verifyCut(result)).hasMessageContaining(file.toString());
      Files.write(file, new byte[0]);
      assertThatThrownBy(() -> verifyCut(result)).hasMessageContaining(file.toString());
      Files.delete(file);
      assertThatThrownBy(() -> verifyCut(result))
          .hasMessageContaining(file.getFileName().toString().substring(0, 9));
      Files.write(file, content);
    }
    verifyCut(result);
  }

  @Test
  void copiesAShardAgainAfterItsFileIsLostOrDamaged() throws Exception {
    ArchiveWriter writer = openWriter(UNLIMITED);
    archiveIncrement(writer);
    Files.delete(listFiles("layers").getFirst());
    assertThat(readCount(archiveIncrement(writer))).isEqualTo(2);
    assertThat(warnings).singleElement().asString().contains(".sst is missing");
    writer.close();

    Path layer = listFiles("layers").getFirst();
    byte[] content = Files.readAllBytes(layer);
    content[0] ^= 1;
    Files.write(layer, content);
    ArchiveWriter restarted = openWriter(UNLIMITED);
    archiveIncrement(restarted);
    ArchiveWriter.Result result = archiveIncrement(restarted);

    assertThat(warnings.getLast()).contains(layer + " is damaged");
    verifyCut(result);
    assertThat(readCount(result)).isEqualTo(4);
  }

  @Test
  void restartRemovesTheFilesOfAnUncommittedCut() throws Exception {
    ArchiveWriter writer = openWriter(UNLIMITED);
    archiveIncrement(writer);
    List<Path> committedLayers = listFiles("layers");
    byte[] index = Files.readAllBytes(directory.resolve("archive.index"));
    archiveIncrement(writer);
    writer.close();
    Files.write(directory.resolve("archive.index"), index);

    ArchiveWriter restarted = openWriter(UNLIMITED);

    assertThat(listFiles("layers")).isEqualTo(committedLayers);
    ArchiveWriter.Result result = archiveIncrement(restarted);
    assertThat(result.number()).isEqualTo(2);
    assertThat(result.comparedShardIds()).isEmpty();
    assertThat(readCount(result)).isEqualTo(3);
  }

  @Test
  void refusesSecondWriterOtherClusterAndOtherFiles() throws Exception {
    ArchiveWriter writer = openWriter(UNLIMITED);
    archiveIncrement(writer);
    assertThatThrownBy(() -> openWriter(UNLIMITED))
        .hasMessageContaining("another 'backup --follow'");
    source.clusterId = "other";
    assertThatThrownBy(() -> writer.archiveCut(source))
        .hasMessageContaining("is the archive of cluster simulated, not of other");
    writer.close();
    Files.delete(directory.resolve("archive.index"));
    assertThatThrownBy(() -> openWriter(UNLIMITED)).hasMessageContaining("is not empty");
  }

  private ArchiveWriter openWriter(Retention retention) throws IOException {
    writers.add(new ArchiveWriter(directory, retention, 16 << 10, Runnable::run, warnings::add));
    return writers.getLast();
  }

  private Archive openArchive() throws IOException {
    return new Archive(directory, Instant::toString);
  }

  private ArchiveWriter.Result archiveIncrement(ArchiveWriter writer) throws Exception {
    callMethod("increment", "{}");
    cluster.runFor(INTERVAL);
    return writer.archiveCut(source);
  }

  private void callMethod(String method, String arguments) {
    assertThat(cluster.waitFor(cluster.submitCall("box/1", method, arguments)))
        .isInstanceOf(ObjectReply.Success.class);
  }

  private void importObjects(int count) {
    cluster.sendRequest(
        0,
        new ShardRequest.ImportObjects(
            IntStream.range(0, count)
                .mapToObj(
                    index ->
                        new ShardRequest.ImportedObject(
                            "stone/" + index, ObjectFlags.EXISTS, 0, 0, createLog(index)))
                .toList()));
  }

  private static byte[] createLog(int index) {
    return Long.toHexString(index * 0x9E3779B97F4A7C15L).getBytes(UTF_8);
  }

  private int readCount(ArchiveWriter.Result result) throws IOException {
    try (CutReader cut = openArchive().openCutAt(getTime(result))) {
      return ArchivedObjects.inspectObject(cut, "box/1").at("/state/count").asInt();
    }
  }

  private void verifyCut(ArchiveWriter.Result result) throws Exception {
    try (CutReader cut = openArchive().openCutAt(getTime(result))) {
      cut.verifyFiles();
    }
  }

  private static Instant getTime(ArchiveWriter.Result result) {
    return Instant.ofEpochMilli(result.timeMillis());
  }

  private List<Path> listFiles(String subdirectory) throws IOException {
    return DurableFiles.listDirectory(directory.resolve(subdirectory));
  }
}
