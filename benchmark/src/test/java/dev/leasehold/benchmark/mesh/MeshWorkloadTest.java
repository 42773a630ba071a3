package dev.leasehold.benchmark.mesh;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.benchmark.load.Command;
import dev.leasehold.benchmark.load.SimulatedClient;
import dev.leasehold.benchmark.workload.GeneratedWorld;
import dev.leasehold.benchmark.workload.Workload;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Plays the cluster's part by hand, correctly or with one defect, and expects the checks to tell.
 */
class MeshWorkloadTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Workload WORKLOAD = new MeshWorkload(MeshProfile.MESH, 0.001, 2000);
  private static final String PLAYER = "player/1";
  private static List<JsonNode> lines;

  private final GeneratedWorld world = new GeneratedWorld(WORKLOAD, lines);

  @BeforeAll
  static void generateWorld() throws IOException {
    lines = GeneratedWorld.generateLines(WORKLOAD);
  }

  @Test
  void generatesTheStatedCountsWithIncompressibleState() throws IOException {
    assertThat(lines.stream().map(line -> line.get("id")).distinct()).hasSize(2000);
    assertThat(lines).filteredOn(line -> line.path("ticking").booleanValue()).hasSize(300);
    assertThat(
            lines.stream()
                .mapToInt(line -> line.get("state").toString().length())
                .sorted()
                .toArray()[1000])
        .isBetween(1300, 1700);

    byte[] padding =
        lines.stream()
            .map(line -> line.at("/state/padding").textValue())
            .collect(Collectors.joining())
            .getBytes(UTF_8);
    var compressed = new ByteArrayOutputStream();
    try (var output = new DeflaterOutputStream(compressed)) {
      output.write(padding);
    }
    assertThat((double) compressed.size() / padding.length)
        .as("base64 has 6 bits per byte")
        .isGreaterThanOrEqualTo(0.75);
  }

  @ParameterizedTest
  @CsvSource({
    "entity/1, state, writeCount, entity/1 writeCount",
    "entity/1, state, amountSum, entity/1 amountSum",
    "entity/1, state, receivedSum, Sum received from ticks",
    "entity/1, state, confirmedSum, entity/1 confirmedSum",
    "entity/1, state, age, entity/1 age",
    "entity/1, state, migrationCount, entity/1 migrationCount",
    "entity/1, balances, gold, entity/1 gold",
    "channel/0, state, writeCount, Last event of a subscriber to channel/0",
  })
  void reportsEffectWithoutCause(String id, String section, String field, String expectedPrefix) {
    assertThat(world.findViolations(0)).isEmpty();
    world.addToField(id, section, field, 1);
    assertThat(world.findViolations(0)).anyMatch(violation -> violation.startsWith(expectedPrefix));
  }

  @Test
  void requiresAcknowledgedWriteExactlyOnce() {
    Command chain = drawCommand("chain");
    assertThat(chain.resultCheck().test(applyWrites(chain, 1))).isTrue();
    assertThat(world.findViolations(0)).isEmpty();

    applyWrites(chain, 1);
    assertThat(world.findViolations(0)).contains("player/1 writeCount is 2, expected 1");
    applyWrites(chain, -2);
    assertThat(world.findViolations(0)).contains("player/1 writeCount is 0, expected 1");
  }

  @Test
  void allowsUnansweredWriteUnlessEveryAttemptWasRejected() {
    Command touch = drawCommand("touch");
    assertThat(world.findViolations(0)).isEmpty();
    applyWrites(touch, 1);
    assertThat(world.findViolations(0)).isEmpty();

    touch.onNotExecuted().run();
    assertThat(world.findViolations(0)).contains("player/1 writeCount is 1, expected 0");
  }

  @Test
  void rejectsRepeatedAndUnissuedWriteNumbers() {
    assertThat(drawCommand("write").resultCheck().test(JSON.createArrayNode().add(1))).isTrue();
    assertThat(drawCommand("write").resultCheck().test(JSON.createArrayNode().add(1))).isFalse();
    assertThat(drawCommand("write").resultCheck().test(JSON.createArrayNode().add(4))).isFalse();
  }

  @Test
  void rejectsStaleAndCorruptedReads() {
    Command touch = drawCommand("touch");
    String entity = touch.relatedObjects().getFirst();
    assertThat(touch.resultCheck().test(applyWrites(touch, 1))).isTrue();
    Predicate<JsonNode> check =
        drawCommand(command -> command.object().equals(entity)).resultCheck();
    ObjectNode result =
        JSON.createObjectNode()
            .put("id", entity)
            .put("writeCount", 1)
            .put("amount", 7)
            .put("note", RandomText.deriveNote(7));

    assertThat(check.test(result)).isTrue();
    assertThat(check.test(result.deepCopy().put("writeCount", 0))).isFalse();
    assertThat(check.test(result.deepCopy().put("amount", 8))).isFalse();
    assertThat(check.test(result.deepCopy().put("id", PLAYER))).isFalse();
  }

  @Test
  void reportsAcknowledgedTradeThatMovedNothing() throws IOException {
    Command trade =
        Stream.generate(world.getPlayer(2)::createNextCommand)
            .filter(command -> command.method().equals("trade"))
            .findFirst()
            .orElseThrow();
    ObjectNode result = JSON.createObjectNode();
    result.putArray("writeNumbers").add(1);
    JSON.readTree(trade.arguments())
        .get("moves")
        .forEach(_ -> result.withArrayProperty("moveCounts").add(1));

    assertThat(trade.resultCheck().test(result)).isTrue();
    assertThat(world.findViolations(0))
        .anyMatch(violation -> violation.startsWith("Holder of item/"))
        .anyMatch(violation -> violation.startsWith("player/2 gold"));
    assertThat(trade.resultCheck().test(result)).as("the same move counts again").isFalse();
  }

  @Test
  void tradesEveryItemOfTheTradeWorkloadBeforeAnyAgain() throws IOException {
    var workload = new MeshWorkload(MeshProfile.TRADE, 0.001, 0);
    SimulatedClient player =
        new GeneratedWorld(workload, GeneratedWorld.generateLines(workload)).getPlayer(1);
    List<String> items = new ArrayList<>();
    int tradeCount = 0;
    for (int count = 0; count < 2000; count++) {
      Command command = player.createNextCommand();
      if (command.method().equals("trade")) {
        tradeCount++;
        items.addAll(JSON.readTree(command.arguments()).findValuesAsText("item"));
        // Any reply ends the trade, which makes its items available again.
        assertThat(command.resultCheck()).rejects(JSON.createObjectNode());
      }
    }

    assertThat(tradeCount).isBetween(450, 550);
    assertThat(items.subList(0, 40)).doesNotHaveDuplicates().isEqualTo(items.subList(40, 80));
  }

  private Command drawCommand(String method) {
    return drawCommand(command -> command.method().equals(method));
  }

  /** Withdraws the commands that it skips, so that they do not widen the model's bounds. */
  private Command drawCommand(Predicate<Command> filter) {
    while (true) {
      Command command = world.getPlayer(1).createNextCommand();
      if (filter.test(command)) {
        return command;
      } else if (command.onNotExecuted() == null) {
        ((MeshModel) world.getRun(0)).getCounter(1).withdrawWrite(readAmount(command));
      } else {
        command.onNotExecuted().run();
      }
    }
  }

  /** Applies the command's writes {@code count} times, and returns their last numbers. */
  private JsonNode applyWrites(Command command, int count) {
    ArrayNode writeNumbers = JSON.createArrayNode();
    for (String id : Stream.concat(Stream.of(PLAYER), command.relatedObjects().stream()).toList()) {
      world.addToField(id, "state", "amountSum", count * readAmount(command));
      writeNumbers.add(world.addToField(id, "state", "writeCount", count));
    }
    return writeNumbers;
  }

  private static long readAmount(Command command) {
    try {
      return JSON.readTree(command.arguments()).get("amount").longValue();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
