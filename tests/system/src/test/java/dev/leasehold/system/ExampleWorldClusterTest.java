package dev.leasehold.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.transport.machine.Ports;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The benchmarks, which start their own clusters. */
class ExampleWorldClusterTest {
  @TempDir Path directory;

  @Test
  void benchVerifiesWorldAcrossWorkerKill() throws Exception {
    Path reportFile = directory.resolve("report.json");
    Path plotFile = directory.resolve("report.svg");
    JsonNode report =
        CommandResult.execute(
                "bench",
                "--scale=0.001",
                "--workers=2",
                "--stores=1",
                "--warm-up=1",
                "--duration=2",
                "--load-factor=3",
                "--faults=worker-kill",
                "--fault-duration=2",
                "--json",
                "--data-dir",
                directory.resolve("cluster"),
                "--report",
                reportFile)
            .requireJson();

    assertThat(report.get("violations")).isEmpty();
    assertThat(report.at("/phases/2/commands/count").intValue()).isPositive();
    assertThat(report.at("/phases/2/usage/tickLateness/count").intValue()).isPositive();
    assertThat(report.at("/phases/2/usage/objectCallsPerSecond").doubleValue()).isPositive();
    assertThat(report.at("/phases/3/recovery/seconds").doubleValue()).isPositive();

    CommandResult.execute("bench", "plot", reportFile, plotFile).requireSuccess();
    var plot = DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(plotFile.toFile());
    assertThat(plot.getElementsByTagName("title").getLength()).isEqualTo(9);
  }

  @Test
  void benchVerifiesMeshThroughTwoGeneratorsAcrossPauseAndMigration() throws Exception {
    String keyOption =
        "--generator-key-file=" + Files.writeString(directory.resolve("generator.key"), "secret");
    String addressOption = "--generator-address=127.0.0.1:" + Ports.reservePort();
    var generators =
        Stream.generate(
                () ->
                    CompletableFuture.supplyAsync(
                        () -> CommandResult.execute("bench", "generator", addressOption, keyOption),
                        Thread::startVirtualThread))
            .limit(2)
            .toList();
    JsonNode report =
        CommandResult.execute(
                "bench",
                "--workload=mesh",
                "--scale=0.001",
                "--stored-objects=1",
                "--workers=2",
                "--stores=1",
                "--warm-up=0.3",
                "--duration=0.5",
                "--load-factor=3",
                "--faults=worker-pause,hot-swap",
                "--fault-duration=0.5",
                "--repair-duration=0.1",
                "--generators=2",
                addressOption,
                keyOption,
                "--json",
                "--data-dir",
                directory.resolve("cluster"))
            .requireJson();

    generators.forEach(generator -> generator.join().requireSuccess());
    assertThat(report.get("violations")).isEmpty();
    assertThat(report.at("/phases/3/recovery/partSeconds/writes").doubleValue()).isPositive();
    assertThat(report.get("phases")).anyMatch(phase -> phase.at("/events/count").intValue() > 0);
    assertThat(report.at("/threadUsage/workers/0/cores").doubleValue()).isPositive();
    assertThat(report.at("/idleChain/p50Millis").doubleValue()).isPositive();
    assertThat(report.at("/breakdown/limit/syncStage").asText()).isEqualTo("log_sync");
    assertThat(report.at("/breakdown/stages").findValuesAsText("name"))
        .contains("commit", "batch_acknowledgement");
    assertThat(report.at("/breakdown/failovers/0/probes/lastSeconds").doubleValue()).isPositive();
  }

  @Test
  void benchVerifiesTradesAcrossASlowWorkerAndALostGateway() throws Exception {
    JsonNode report =
        CommandResult.execute(
                "bench",
                "--workload=trade",
                "--scale=0.001",
                "--workers=2",
                "--stores=1",
                "--gateways=2",
                "--warm-up=0.3",
                "--duration=1",
                "--faults=worker-slow,gateway-kill",
                "--fault-duration=1",
                "--repair-duration=0.1",
                "--json",
                "--data-dir",
                directory.resolve("cluster"))
            .requireJson();

    assertThat(report.get("violations")).isEmpty();
    assertThat(report.get("phases"))
        .anyMatch(phase -> phase.at("/commandsByMethod/trade/count").intValue() > 0);
    assertThat(report.at("/phases/5/recovery/partSeconds/writes").doubleValue()).isPositive();
    assertThat(report.at("/breakdown/slowestNodes").findValuesAsText("role")).contains("gateway");
  }

  @Test
  void benchStoreDeliversEachMessageOnceAcrossShardsAndABacklog() throws Exception {
    JsonNode report =
        CommandResult.execute(
                "bench",
                "store",
                "--stores=1",
                "--shards=2",
                "--workers=3",
                "--objects=500",
                "--batch-records=8",
                "--open-calls=500",
                "--backlog=0.01",
                "--warm-up=0.1",
                "--duration=1",
                "--json")
            .requireJson();

    assertThat(report.get("violations")).isEmpty();
    assertThat(report.at("/measurements/1/backlogMessageCount").intValue()).isEqualTo(4000);
    assertThat(report.get("measurements"))
        .anyMatch(row -> row.get("recordsPerSecond").doubleValue() > 0);
    assertThat(report.at("/measurements/0/threadUsage/leader")).isNotEmpty();
  }
}
