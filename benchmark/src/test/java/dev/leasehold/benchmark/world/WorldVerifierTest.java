package dev.leasehold.benchmark.world;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.benchmark.workload.GeneratedWorld;
import dev.leasehold.benchmark.workload.Workload;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants one defect at a time in a generated world, which stands in for the inspect responses. */
class WorldVerifierTest {
  private static final Workload WORKLOAD = new WorldWorkload(0.001, 0, 0, false);
  private static List<JsonNode> lines;

  private final GeneratedWorld world = new GeneratedWorld(WORKLOAD, lines);

  @BeforeAll
  static void generateWorld() throws IOException {
    lines = GeneratedWorld.generateLines(WORKLOAD);
  }

  @Test
  void acceptsUnchangedWorld() {
    assertThat(world.findViolations(0)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "orc/1, state, age, orc/1 age",
    "orc/1, state, stepCount, Steps seen by rooms",
    "orc/1, state, damageTaken, Damage taken by orcs",
    "orc/1, state, damageDealt, Damage taken by players",
    "orc/1, state, migrationCount, orc/1 migrationCount",
    "room/1, state, gestureCount, Gestures seen by rooms",
    "player/1, state, gestureCount, player/1 gestureCount",
    "room/1, state, messageCount, room/1 new message count",
    "shop/1, state, tradeCount, shop/1 new trade count",
    "auction/main, state, tradeCount, Auction trade count",
    "auction/main, balances, gold, Gold in escrow",
    "player/1, balances, gold, player/1 gold",
    "shop/1, balances, gold, Total gold",
  })
  void reportsRepeatedEffect(String id, String section, String field, String expectedPrefix) {
    world.addToField(id, section, field, 1);
    assertThat(world.findViolations(0)).anyMatch(violation -> violation.startsWith(expectedPrefix));
  }

  @Test
  void requiresThePaymentThatAnotherPartitionsPlayerHasMade() {
    var partitioned = new GeneratedWorld(WORKLOAD, lines, 2);
    var buyersModel = (WorldModel) partitioned.getRun(1);
    buyersModel.addGold("player/39", -5);
    buyersModel.addGold("player/0", 5);
    partitioned.addToField("player/39", "balances", "gold", -5);
    partitioned.addToField("player/1", "balances", "gold", 5);

    assertThat(partitioned.findViolations(0))
        .containsExactly(
            "player/0 gold is 1000000000, expected 1000000005",
            "player/1 gold is 1000000005, expected 1000000000");
  }

  @Test
  void tellsAllPartitionsOfATradeAndRequiresItsEffect() {
    var partitioned = new GeneratedWorld(WORKLOAD, lines, 2);
    AuctionModel otherAuction = ((WorldModel) partitioned.getRun(0)).auction;
    var random = new SplittableRandom(1);
    int item = otherAuction.drawItem(random);

    ((WorldModel) partitioned.getRun(1)).recordAuctionTrade(item, AuctionModel.PURCHASE);
    partitioned.exchangeMessages();

    assertThat(IntStream.range(0, 2000).map(_ -> otherAuction.drawItem(random)))
        .doesNotContain(item);
    assertThat(partitioned.findViolations(0))
        .contains(WorldLayout.formatAuctionItemId(item) + " listing count is 1, expected 0");
  }

  @Test
  void reportsDuplicatedItem() {
    world.getInventory("room/1").add("item/coin-1");

    assertThat(world.findViolations(0))
        .anyMatch(violation -> violation.contains("is held by both"));
  }

  @Test
  void reportsLostItem() {
    world.getInventory("shop/0").remove(0);

    assertThat(world.findViolations(0)).anyMatch(violation -> violation.startsWith("Item count"));
  }

  @Test
  void reportsMissingTicks() {
    assertThat(world.findViolations(1))
        .isNotEmpty()
        .allMatch(violation -> violation.contains("tick count is 0"));
  }

  @Test
  void reportsDeadOrc() {
    world.getObject("orc/1").withObjectProperty("state").put("health", 0);
    assertThat(world.findViolations(0)).contains("orc/1 did not respawn");
  }
}
