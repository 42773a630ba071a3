package dev.leasehold.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.client.HttpClients;
import dev.leasehold.admin.cluster.ClusterSize;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.admin.cluster.LocalNode;
import dev.leasehold.client.LeaseholdClient;
import dev.leasehold.client.LeaseholdException;
import dev.leasehold.client.Watch;
import dev.leasehold.transport.machine.Polling;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Direct links with TLS, from a gateway process and from a worker's built-in gateway. */
class VolatileClusterTest {
  private static final String ZONE = "zone/0";

  @TempDir static Path directory;
  @AutoClose static LocalCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    LocalCluster.createCertificates(directory.resolve("cluster"));
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            new ClusterSize(2, 1, 1, 1),
            ClientPrograms.WORLD_DIRECTORY);
  }

  @Test
  void carriesStateThroughMoveAndResetsItAfterKill() throws Exception {
    AdminClient admin = cluster.createAdminClient();
    BlockingQueue<LeaseholdException> refusals = new LinkedBlockingQueue<>();
    try (LeaseholdClient ann = connectClient(cluster.getGateways().getFirst(), refusals);
        LeaseholdClient bob = connectClient(cluster.getNode("worker-1"), refusals)) {
      ann.call(ZONE, "save", null);
      admin.post("/v1/admin/objects/move", Map.of("id", ZONE, "worker", "worker-1"));
      ann.signal(ZONE, "move", Map.of("x", 1), "ann");
      bob.signal(ZONE, "move", Map.of("x", 2), "bob");
      List<Watch> watches =
          List.of(
              ann.watch(ZONE, "nearby", null, "ann", _ -> {}),
              bob.watch(ZONE, "nearby", null, "bob", _ -> {}),
              bob.watch(ZONE, "all", null, _ -> {}));
      waitForPositions(watches, 1, 2);
      ann.call(ZONE, "save", null);
      ann.signal(ZONE, "move", Map.of("x", 3), "ann");
      waitForPositions(watches, 3, 2);

      admin.post("/v1/admin/objects/move", Map.of("id", ZONE, "worker", "worker-2"));
      bob.signal(ZONE, "move", Map.of("x", 4), "bob");
      waitForPositions(watches, 3, 4);

      cluster.killNode("worker-2");
      waitForPositions(watches, 1, 2);
      ann.signal(ZONE, "move", Map.of("x", 5), "ann");
      waitForPositions(watches, 5, 2);

      ann.signal(ZONE, "jump", null);
      assertThat(refusals.poll(30, TimeUnit.SECONDS)).hasMessageContaining("has no signal jump");
    }
  }

  private static LeaseholdClient connectClient(LocalNode node, Queue<LeaseholdException> refusals)
      throws IOException {
    String token = cluster.readAdminToken();
    try (HttpClient http = HttpClients.createBuilder(cluster.findAuthorityFile()).build()) {
      return LeaseholdClient.builder(List.of(cluster.getUrl(node)), () -> token)
          .sslContext(http.sslContext())
          .onSignalError(refusals::add)
          .build();
    }
  }

  private static void waitForPositions(List<Watch> watches, int annX, int bobX) {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    for (Watch watch : watches) {
      Supplier<List<Integer>> readPositions =
          () ->
              Stream.of("/ann/position/x", "/bob/position/x")
                  .map(path -> watch.getLatest().value().at(path).asInt())
                  .toList();
      while (!readPositions.get().equals(List.of(annX, bobX))
          && System.nanoTime() - deadlineNanos < 0) {
        Polling.sleepFor(Duration.ofMillis(10));
      }
      assertThat(readPositions.get()).containsExactly(annX, bobX);
    }
  }
}
