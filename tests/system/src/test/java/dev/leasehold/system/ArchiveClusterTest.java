package dev.leasehold.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.cluster.ClusterSize;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.admin.cluster.LocalNode;
import dev.leasehold.cli.Main;
import dev.leasehold.client.LeaseholdClient;
import dev.leasehold.transport.machine.Polling;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Archives a loaded cluster of two shards while the follower and a leader are killed. */
final class ArchiveClusterTest {
  private static final int PLAYER_COUNT = 4;
  private static final int INITIAL_GOLD = 100_000;

  /** The test reads its own clock, and a cut has the cluster's. */
  private static final long CLOCK_TOLERANCE_MILLIS = 100;

  private static final String PLAYER_SCRIPT =
      """
      import { defineObject } from "leasehold";
      export default defineObject({
        init(ctx) {
          ctx.balances.mint("gold", %d);
          return { paymentCount: 0 };
        },
        methods: {
          join() {},
          async pay(ctx, { to }) {
            const { result } = await ctx.exchange(() => ({
              transfers: [{ currency: "gold", amount: 1, from: ctx.id, to }],
              commit: () => ++ctx.state.paymentCount,
            }));
            return result;
          },
        },
      });
      """
          .formatted(INITIAL_GOLD);

  private final Queue<Payment> history = new ConcurrentLinkedQueue<>();
  private final List<Process> followers = new ArrayList<>();
  private volatile boolean isLoadStopped;

  @TempDir Path directory;

  private record Payment(int playerIndex, int number, long startMillis, long endMillis) {}

  @AfterEach
  void killFollowers() {
    followers.forEach(follower -> follower.destroyForcibly().onExit().join());
  }

  @Test
  void everyCutMatchesTheClientsHistoryAndRestores() throws Exception {
    Path world = Files.createDirectories(directory.resolve("world/scripts")).getParent();
    Files.writeString(world.resolve("scripts/player.js"), PLAYER_SCRIPT);
    try (LocalCluster cluster =
        LocalCluster.start(directory.resolve("original"), new ClusterSize(1, 3, 2), world)) {
      String token = cluster.readAdminToken();
      try (LeaseholdClient client =
              LeaseholdClient.builder(cluster.getClientUrls(), () -> token).build();
          ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
        for (int index = 0; index < PLAYER_COUNT; index++) {
          client.call("player/" + index, "join", Map.of());
        }
        List<Future<?>> loads =
            IntStream.range(0, PLAYER_COUNT)
                .<Future<?>>mapToObj(index -> threads.submit(() -> runPayments(client, index)))
                .toList();
        try {
          followThroughFaults(cluster);
        } finally {
          isLoadStopped = true;
        }
        for (Future<?> load : loads) {
          load.get();
        }
      }
    }
    List<JsonNode> cuts = readCuts();
    for (JsonNode cut : cuts) {
      checkCut(cut);
    }
    assertThat(cuts.stream().filter(cut -> !cut.path("comparedShardIds").isEmpty()))
        .as("the first cut, and one after the election")
        .hasSizeBetween(2, cuts.size() - 2);
    restoreCut(cuts.get(cuts.size() - 2));
  }

  private void followThroughFaults(LocalCluster cluster) throws Exception {
    startFollower(cluster);
    awaitCuts(3);
    assertThat(
            CommandResult.execute(
                    "backup", getArchive(), "--follow", "--data-dir", cluster.getDirectory())
                .requireFailure())
        .contains("another 'backup --follow' is writing");
    killFollowers();
    startFollower(cluster);
    awaitCuts(2);
    cluster.killNode(
        CommandResult.execute("shard", "list", "--json", "--data-dir", cluster.getDirectory())
            .requireJson()
            .at("/shards/0/leader")
            .asText());
    awaitCuts(4);
    killFollowers();
    double ageSeconds = readArchiveAge(cluster);
    assertThat(ageSeconds)
        .isPositive()
        .isLessThan(
            (System.currentTimeMillis() - readCuts().get(4).path("timeMillis").asLong()) / 1e3);
    assertThat(readArchiveAge(cluster)).isGreaterThan(ageSeconds);
  }

  private static double readArchiveAge(LocalCluster cluster) throws Exception {
    List<Double> ages = new ArrayList<>();
    for (LocalNode store : cluster.getStores()) {
      if (cluster.findProcess(store.name()).isPresent()) {
        try (InputStream metrics = cluster.getUrl(store).resolve("/metrics").toURL().openStream()) {
          new String(metrics.readAllBytes(), UTF_8)
              .lines()
              .filter(line -> line.startsWith("leasehold_archive_age_seconds"))
              .forEach(line -> ages.add(Double.valueOf(line.substring(line.lastIndexOf(' ')))));
        }
      }
    }
    assertThat(ages).hasSize(1);
    return ages.getFirst();
  }

  private void runPayments(LeaseholdClient client, int playerIndex) {
    Map<String, String> arguments = Map.of("to", "player/" + (playerIndex + 1) % PLAYER_COUNT);
    while (!isLoadStopped) {
      long startMillis = System.currentTimeMillis();
      int number = client.call("player/" + playerIndex, "pay", arguments).result().asInt();
      history.add(new Payment(playerIndex, number, startMillis, System.currentTimeMillis()));
    }
  }

  /** A cut has every payment that ended before it began, and none that began after its time. */
  private void checkCut(JsonNode cut) throws IOException {
    long endMillis = cut.path("timeMillis").asLong() + CLOCK_TOLERANCE_MILLIS;
    long startMillis = endMillis - cut.path("holdMillis").asLong() - 2 * CLOCK_TOLERANCE_MILLIS;
    for (int index = 0; index < PLAYER_COUNT; index++) {
      int minCount = 0;
      int maxCount = 0;
      for (Payment payment : history) {
        if (payment.playerIndex() == index) {
          minCount = payment.endMillis() < startMillis ? payment.number() : minCount;
          maxCount = payment.startMillis() <= endMillis ? payment.number() : maxCount;
        }
      }
      assertThat(readArchivedCount(cut, index)).as(cut.toString()).isBetween(minCount, maxCount);
    }
  }

  private int readArchivedCount(JsonNode cut, int playerIndex) throws IOException {
    return CommandResult.execute(
            "inspect", "player/" + playerIndex, "--at", getTime(cut), "--archive", getArchive())
        .requireJson()
        .at("/state/paymentCount")
        .asInt();
  }

  private void restoreCut(JsonNode cut) throws Exception {
    Path restored = directory.resolve("restored");
    assertThat(
            CommandResult.execute("restore", getArchive(), "--at", "1h ago", "--data-dir", restored)
                .requireFailure())
        .contains("is outside the archive", "before its first cut");
    assertThat(restored).doesNotExist();
    assertThat(
            CommandResult.execute(
                    "restore", getArchive(), "--at", getTime(cut), "--data-dir", restored)
                .requireSuccess())
        .contains(getTime(cut).toString());
    CommandResult startup =
        CommandResult.execute(
            "cluster", "up", "--data-dir", restored, "--workers=1", "--stores=1", "--port=0");
    try (LocalCluster cluster = LocalCluster.open(restored)) {
      startup.requireSuccess();
      CommandResult.execute("wait-idle", "--data-dir", restored).requireSuccess();
      AdminClient client = cluster.createAdminClient();
      List<JsonNode> players = new ArrayList<>();
      for (int index = 0; index < PLAYER_COUNT; index++) {
        players.add(client.inspect("player/" + index));
      }
      for (int index = 0; index < PLAYER_COUNT; index++) {
        int paidCount = players.get(index).at("/state/paymentCount").asInt();
        int receivedCount =
            players.get(Math.floorMod(index - 1, PLAYER_COUNT)).at("/state/paymentCount").asInt();
        // The restored cluster finishes a payment that was open in the cut.
        assertThat(paidCount - readArchivedCount(cut, index)).isBetween(0, 1);
        assertThat(players.get(index).at("/balances/gold").asInt())
            .isEqualTo(INITIAL_GOLD - paidCount + receivedCount);
      }
      assertThat(
              CommandResult.execute("backup", getArchive(), "--follow", "--data-dir", restored)
                  .requireFailure())
          .contains("a restored cluster needs a new directory");
    }
  }

  private void startFollower(LocalCluster cluster) throws IOException {
    followers.add(
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "backup",
                getArchive().toString(),
                "--follow",
                "--interval=1s",
                "--json",
                "--data-dir=" + cluster.getDirectory())
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getCutLog().toFile()))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start());
  }

  private void awaitCuts(int count) throws Exception {
    int expectedCount = readCuts().size() + count;
    Polling.awaitCondition(
        "the archive has " + expectedCount + " cuts", () -> readCuts().size() >= expectedCount);
  }

  private List<JsonNode> readCuts() throws IOException {
    List<JsonNode> cuts = new ArrayList<>();
    for (String line : Files.readAllLines(getCutLog())) {
      if (line.endsWith("}")) {
        cuts.add(AdminClient.JSON.readTree(line));
      }
    }
    return cuts;
  }

  private static Instant getTime(JsonNode cut) {
    return Instant.ofEpochMilli(cut.path("timeMillis").asLong());
  }

  private Path getArchive() {
    return directory.resolve("archive");
  }

  private Path getCutLog() {
    return directory.resolve("cuts.jsonl");
  }
}
