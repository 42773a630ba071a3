package dev.leasehold.cli.demo;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.PrivateFiles;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.client.RetryPolicy;
import dev.leasehold.admin.cluster.ClusterSize;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.admin.data.Auditor;
import dev.leasehold.cli.Installation;
import dev.leasehold.client.LeaseholdClient;
import dev.leasehold.object.audit.AuditReport;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code leasehold demo}. */
@Command(
    name = "demo",
    description = "Run the example game on a temporary cluster, and kill a worker during play.")
public final class DemoCommand implements Callable<Integer> {
  private static final Duration PLAY_DURATION = Duration.ofSeconds(2);
  private static final RetryPolicy RETRY_POLICY = new RetryPolicy(600, Duration.ofMillis(50));

  @Option(
      names = "--port",
      paramLabel = "PORT",
      defaultValue = "7400",
      description = "First of the consecutive ports, or 0 for any free range. Default: 7400.")
  private int firstPort;

  @Spec private @Nullable CommandSpec command;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory("leasehold-demo-");
    LocalCluster cluster = LocalCluster.create(directory, new ClusterSize(3, 3, 3), firstPort);
    cluster.configureGameDirectory(Installation.getExampleWorld());
    printLine("Starting 3 workers and 3 store nodes in " + directory);
    try (cluster) {
      cluster.killNodesOnExit();
      cluster.reserveWorkerPorts();
      startMissingNodes(cluster);
      cluster.createAdminClient().deploy(Installation.getExampleWorld());
      printLine(cluster.describeEndpoints());
      var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
      do {
        runRound(cluster);
        printLine(
            "\nThe game is running. Press Enter to kill another worker, or q and Enter to quit.");
      } while ("".equals(input.readLine()));
    }
    PrivateFiles.deleteDirectory(directory);
    return 0;
  }

  private void runRound(LocalCluster cluster) throws IOException, InterruptedException {
    AdminClient admin = cluster.createAdminClient();
    try (LeaseholdClient client =
        LeaseholdClient.builder(admin.getUrls(), admin::getToken).build()) {
      var race = new SwordRace(client);
      race.startBots();
      printLine("\nFour bots race for the sword in " + SwordRace.ROOM + ".");
      Thread.sleep(PLAY_DURATION);
      killRoomWorker(cluster, admin);
      Thread.sleep(PLAY_DURATION);
      race.stopBots();
      printLine(
          "The bots sent "
              + race.commandCount
              + " commands and moved the sword "
              + race.moveCount
              + " times. No command failed.");
    }
    AuditReport audit = Auditor.auditWorld(admin, _ -> {});
    if (!audit.ok()) {
      throw new IOException("the audit found violations: " + audit.violations());
    }
    printLine(
        "An audit of all "
            + audit.objectCount()
            + " objects passed. The sword has one holder: "
            + inspectObject(admin, SwordRace.SWORD).required("holder").asText()
            + ".");
    printLine("Restarting the worker.");
    startMissingNodes(cluster);
  }

  private void killRoomWorker(LocalCluster cluster, AdminClient admin)
      throws IOException, InterruptedException {
    JsonNode before = inspectObject(admin, SwordRace.ROOM);
    printLine("The room runs on " + describeLease(before) + ". Killing that process.");
    long startNanos = System.nanoTime();
    cluster.killNode(before.required("worker").asText());
    JsonNode after = inspectObject(admin, SwordRace.ROOM);
    printLine(
        "Recovered in "
            + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos)
            + " ms: the room runs on "
            + describeLease(after)
            + ".");
  }

  private static void startMissingNodes(LocalCluster cluster)
      throws IOException, InterruptedException {
    cluster.startMissingNodes();
    cluster.waitUntilReady();
  }

  private static JsonNode inspectObject(AdminClient admin, String objectId)
      throws IOException, InterruptedException {
    return RETRY_POLICY.sendWithRetries(() -> admin.inspect(objectId));
  }

  private static String describeLease(JsonNode object) {
    return object.required("worker").asText() + " under epoch " + object.required("epoch");
  }

  private void printLine(String line) {
    requireNonNull(command).commandLine().getOut().println(line);
  }
}
