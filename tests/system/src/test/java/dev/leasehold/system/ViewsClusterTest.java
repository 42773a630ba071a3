package dev.leasehold.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.admin.cluster.ClusterSize;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.client.ErrorCode;
import dev.leasehold.client.LeaseholdClient;
import dev.leasehold.client.LeaseholdException;
import dev.leasehold.client.ViewUpdate;
import dev.leasehold.client.Watch;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Views and signals through each client library, the WebSocket protocol and the console. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ViewsClusterTest {
  @TempDir static Path directory;
  @AutoClose static LocalCluster cluster;
  static ClientPrograms programs;

  private record Member(int score) {}

  private record Roster(Map<String, Member> members) {}

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"), new ClusterSize(2, 1, 1), ClientPrograms.WORLD_DIRECTORY);
    programs = new ClientPrograms(cluster, directory);
  }

  @Test
  void javaClientAppliesPatchesAndReportsRefusal() throws Exception {
    String token = cluster.readAdminToken();
    BlockingQueue<ViewUpdate> updates = new LinkedBlockingQueue<>();
    try (LeaseholdClient client =
        LeaseholdClient.builder(cluster.getWorkerUrls(), () -> token).build()) {
      client.call("guild/java", "join", "a/~b");
      Watch watch = client.watch("guild/java", "roster", null, "a/~b", updates::add);
      var first = (ViewUpdate.Change) updates.poll(30, TimeUnit.SECONDS);
      long version = client.call("guild/java", "score", "a/~b").version();
      var second = (ViewUpdate.Change) updates.poll(30, TimeUnit.SECONDS);
      client.call("guild/java", "leave", "a/~b");

      assertThat(first.convertTo(Roster.class).members()).isEqualTo(Map.of("a/~b", new Member(0)));
      assertThat(second.convertTo(Roster.class).members()).isEqualTo(Map.of("a/~b", new Member(1)));
      assertThat(second.patch()).hasSize(1);
      assertThat(watch.getLatest().version()).isEqualTo(version);
      assertThat(((ViewUpdate.Failure) updates.poll(30, TimeUnit.SECONDS)).error().getReason())
          .isEqualTo("not_member");
      assertThatThrownBy(() -> client.watch("guild/missing", "notes", null, _ -> {}))
          .isInstanceOfSatisfying(
              LeaseholdException.class,
              error -> assertThat(error.getCode()).isEqualTo(ErrorCode.NOT_FOUND));
    }
  }

  @Test
  void csharpClientAppliesPatchesAcrossReconnect() throws Exception {
    programs.runProgram("mono", programs.compileCsharp("WatchTest"));
  }

  @Test
  void csharpClientSendsSignalsAndFollowsSpatialView() throws Exception {
    programs.runProgram("mono", programs.compileCsharp("SignalTest"));
  }

  /** It kills a worker. */
  @Test
  @Order(Order.DEFAULT + 1)
  void servesTypeScriptClientAndConsole() throws Exception {
    programs.runNodeTest("views.test.js");
  }
}
