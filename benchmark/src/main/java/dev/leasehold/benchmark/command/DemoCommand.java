package dev.leasehold.benchmark.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.cluster.ClusterSize;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.admin.data.Auditor;
import dev.leasehold.benchmark.access.ClusterApi;
import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.cli.ExtensionCommand;
import dev.leasehold.cli.Installation;
import dev.leasehold.client.LeaseholdClient;
import dev.leasehold.object.audit.AuditReport;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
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
public final class DemoCommand implements ExtensionCommand {
  private static final Duration PLAY_DURATION = Duration.ofSeconds(2);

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
    LocalCluster local = LocalCluster.create(directory, new ClusterSize(3, 3, 3), firstPort);
    local.configureGameDirectory(Installation.getExampleWorld());
    printLine("Starting 3 workers and 3 store nodes in " + directory);
    try (TargetCluster cluster = TargetCluster.start(local)) {
      cluster.getAdminClient().deploy(Installation.getExampleWorld());
      printLine(local.describeEndpoints());
      var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
      do {
        runRound(cluster);
        printLine(
            "\nThe game is running. Press Enter to kill another worker, or q and Enter to quit.");
      } while ("".equals(input.readLine()));
    }
    BenchSupport.deleteDirectory(directory);
    return 0;
  }

  private void runRound(TargetCluster cluster) throws IOException, InterruptedException {
    ClusterApi api = cluster.getApi();
    try (LeaseholdClient client = LeaseholdClient.builder(api.getUrls(), api::getToken).build()) {
      var race = new SwordRace(client);
      race.startBots();
      printLine("\nFour bots race for the sword in " + SwordRace.ROOM + ".");
      Thread.sleep(PLAY_DURATION);
      killRoomWorker(cluster);
      Thread.sleep(PLAY_DURATION);
      race.stopBots();
      printLine(
          "The bots sent "
              + race.commandCount
              + " commands and moved the sword "
              + race.moveCount
              + " times. No command failed.");
    }
    AuditReport audit = Auditor.auditWorld(cluster.getAdminClient(), _ -> {});
    if (!audit.ok()) {
      throw new IOException("the audit found violations: " + audit.violations());
    }
    printLine(
        "An audit of all "
            + audit.objectCount()
            + " objects passed. The sword has one holder: "
            + api.inspect(SwordRace.SWORD).required("holder").asText()
            + ".");
    printLine("Restarting the worker.");
    cluster.restartMissingNodes();
  }

  private void killRoomWorker(TargetCluster cluster) throws IOException, InterruptedException {
    JsonNode before = cluster.getApi().inspect(SwordRace.ROOM);
    printLine("The room runs on " + describeLease(before) + ". Killing that process.");
    long startNanos = System.nanoTime();
    cluster.getLocalCluster().killNode(before.required("worker").asText());
    JsonNode after = cluster.getApi().inspect(SwordRace.ROOM);
    printLine(
        "Recovered in "
            + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos)
            + " ms: the room runs on "
            + describeLease(after)
            + ".");
  }

  private static String describeLease(JsonNode object) {
    return object.required("worker").asText() + " under epoch " + object.required("epoch");
  }

  private void printLine(String line) {
    requireNonNull(command).commandLine().getOut().println(line);
  }
}
