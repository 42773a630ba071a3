package dev.leasehold.benchmark.world;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.benchmark.load.Violations;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants one defect at a time in a generated world, which stands in for the inspect responses. */
class WorldVerifierTest {
  private static final WorldLayout LAYOUT = new WorldLayout(0.001, 0);
  private static List<JsonNode> lines;

  private final Map<String, ObjectNode> objects = new HashMap<>();
  private WorldModel model;

  @BeforeAll
  static void generateWorld() throws IOException {
    lines = WorldGeneratorTest.generateLines(LAYOUT);
  }

  @BeforeEach
  void loadWorld() {
    for (JsonNode line : lines) {
      ObjectNode object = line.deepCopy();
      object.putArray("inventory");
      object.putArray("reserved");
      object.withObjectProperty("balances");
      object.putObject("reservedBalances");
      objects.put(line.get("id").textValue(), object);
      if (line.has("holder")) {
        objects
            .get(line.get("holder").textValue())
            .withArrayProperty("inventory")
            .add(line.get("id"));
      }
    }
    model = new WorldModel(LAYOUT, new WorldSnapshot(LAYOUT, objects::get));
  }

  @Test
  void acceptsUnchangedWorld() {
    assertThat(findViolations(0)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "orc/1, state, age, orc/1 age",
    "orc/1, state, stepCount, Steps seen by rooms",
    "orc/1, state, damageTaken, Damage taken by orcs",
    "orc/1, state, damageDealt, Damage taken by players",
    "orc/1, state, migrationCount, orc/1 migrationCount",
    "room/1, state, messageCount, room/1 new message count",
    "shop/1, state, tradeCount, shop/1 new trade count",
    "auction/main, state, tradeCount, Auction trade count",
    "auction/main, balances, gold, Gold in escrow",
    "player/1, balances, gold, player/1 gold",
    "shop/1, balances, gold, Total gold",
  })
  void reportsRepeatedEffect(String id, String section, String field, String expectedPrefix) {
    ObjectNode fields = objects.get(id).withObjectProperty(section);
    fields.put(field, fields.path(field).longValue() + 1);

    assertThat(findViolations(0)).anyMatch(violation -> violation.startsWith(expectedPrefix));
  }

  @Test
  void reportsDuplicatedItem() {
    objects.get("room/1").withArrayProperty("inventory").add("item/coin-1");

    assertThat(findViolations(0)).anyMatch(violation -> violation.contains("is held by both"));
  }

  @Test
  void reportsLostItem() {
    objects.get("shop/0").withArrayProperty("inventory").remove(0);

    assertThat(findViolations(0)).anyMatch(violation -> violation.startsWith("Item count"));
  }

  @Test
  void reportsMissingTicks() {
    assertThat(findViolations(1))
        .isNotEmpty()
        .allMatch(violation -> violation.contains("ran 0 ticks"));
  }

  private List<String> findViolations(int tickCount) {
    var violations = new Violations();
    var verifier = new WorldVerifier(model, new WorldSnapshot(LAYOUT, objects::get), violations);
    verifier.verifyTicks(tickCount, tickCount);
    verifier.verifyMigrations(0);
    verifier.verifyState(
        List.of(new SimulatedPlayer(model, 1, "", new SplittableRandom(1))), objects::get);
    return violations.getExamples();
  }
}
