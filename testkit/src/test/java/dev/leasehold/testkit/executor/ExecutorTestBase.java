package dev.leasehold.testkit.executor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.protocol.object.DeadLetterContent;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.protocol.shard.WorldSettings;
import dev.leasehold.testkit.simulation.SimulatedCluster;
import dev.leasehold.testkit.simulation.SimulatedWorld;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;

/**
 * Runs {@code actor.js} and {@code runaway.js} on a simulated cluster. JSON in these tests uses
 * single quotes.
 */
abstract class ExecutorTestBase {
  static final int SHARD_COUNT = 3;
  static final ExecutorLimits LIMITS = new ExecutorLimits(3_000, 12_000, 5_000, 40, 1 << 20);
  private static final ObjectMapper JSON = new ObjectMapper();
  static final SimulatedWorld WORLD =
      new SimulatedWorld(
          IntStream.rangeClosed(1, 4).mapToObj(ExecutorTestBase::readSources).toList());

  final SimulatedCluster cluster =
      new SimulatedCluster(
          1, WORLD, new SimulatedCluster.Options(3, SHARD_COUNT, 2, 500_000, LIMITS));

  @AfterEach
  void checkForInternalErrors() {
    assertThat(cluster.listObjects(ShardRequest.ObjectFilter.QUARANTINED)).isEmpty();
  }

  CompletableFuture<ObjectReply> submitCall(String objectId, String method, String arguments) {
    return cluster.submitCall(objectId, method, arguments.replace('\'', '"'));
  }

  JsonNode call(String objectId, String method, String arguments) {
    return awaitResult(submitCall(objectId, method, arguments));
  }

  JsonNode awaitResult(CompletableFuture<ObjectReply> pending) {
    ObjectReply reply = cluster.waitFor(pending);
    assertThat(reply).isInstanceOf(ObjectReply.Success.class);
    try {
      return JSON.readTree(((ObjectReply.Success) reply).result());
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  ObjectReply.Failure awaitFailure(CompletableFuture<ObjectReply> pending) {
    return (ObjectReply.Failure) cluster.waitFor(pending);
  }

  JsonNode inspect(String objectId) {
    return awaitResult(
        cluster.submitRequest(objectId, GatewayMessage.CallMode.READ, new ObjectRequest.Inspect()));
  }

  List<String> getEntries(String objectId) {
    return call(objectId, "getEntries", "{}").valueStream().map(JsonNode::asText).toList();
  }

  List<DeadLetterContent> listDeadLetters() {
    return cluster
        .sendToAllShards(
            new ShardRequest.ListDeadLetters("", 0, 1_000), ShardResponse.DeadLetterPage.class)
        .stream()
        .flatMap(page -> page.deadLetters().stream())
        .map(letter -> DeadLetterContent.CODEC.decode(letter.payload()))
        .toList();
  }

  void restartWorkers(Duration downtime) {
    List<String> names = List.of("worker-0", "worker-1");
    names.forEach(cluster::killNode);
    cluster.runFor(downtime);
    names.forEach(cluster::startNode);
    cluster.runFor(Duration.ofMillis(110));
  }

  void changeSettings(boolean ticksPaused, List<String> disabledMethods) {
    cluster.setTicksPaused(ticksPaused);
    WorldSettings current = cluster.getSettings();
    cluster.waitFor(
        cluster.changeSettings(
            current.createNextVersion(current.activeRelease(), ticksPaused, disabledMethods)));
  }

  private static Map<String, String> readSources(int release) {
    return Map.of(
        "scripts/actor.js",
        readSource("actor.js", release),
        "scripts/runaway.js",
        readSource("runaway.js", release));
  }

  private static String readSource(String fileName, int release) {
    try (var input = ExecutorTestBase.class.getResourceAsStream("/executor/" + fileName)) {
      return new String(input.readAllBytes(), UTF_8)
          .replace("Number(\"1\")", Integer.toString(release));
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
