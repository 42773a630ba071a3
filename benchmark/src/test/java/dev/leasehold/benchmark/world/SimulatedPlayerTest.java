package dev.leasehold.benchmark.world;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.benchmark.load.Command;
import dev.leasehold.benchmark.workload.GeneratedWorld;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class SimulatedPlayerTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String PLAYER = "player/1";

  private final SimulatedPlayer player;
  private final ObjectNode status;

  SimulatedPlayerTest() throws IOException {
    var workload = new WorldWorkload(0.001, 0, 0, false);
    var world = new GeneratedWorld(workload, GeneratedWorld.generateLines(workload));
    player = (SimulatedPlayer) world.getPlayer(1);
    status = world.getObject(PLAYER).withObjectProperty("state");
    status.set("items", world.getInventory(PLAYER));
  }

  @Test
  void acceptsEarlierPositionOnlyForAbandonedLook() throws IOException {
    Command abandonedLook = player.createLook();
    JsonNode initial = describeRoom(status);
    JsonNode moved;
    do {
      Command walk = player.createWalk();
      JsonNode target = JSON.readTree(walk.arguments());
      assertThat(walk.resultCheck().test(target)).isTrue();
      moved = describeRoom(target);
    } while (moved.equals(initial));
    JsonNode unvisited = describeRoom(status.deepCopy().put("x", WorldLayout.GRID_SIZE));

    assertThat(abandonedLook.resultCheck()).accepts(initial, moved).rejects(unvisited);
    assertThat(player.createLook().resultCheck()).accepts(moved).rejects(initial);
  }

  @Test
  void acceptsInventoryChangeOnlyForItemOfLaterCommand() {
    String item = "item/gem-99999";
    ObjectNode changed = status.deepCopy();
    changed.withArrayProperty("items").add(item);
    Command abandonedQuery = player.createStatusQuery();
    player.createWalk();
    assertThat(abandonedQuery.resultCheck()).accepts(status).rejects(changed);

    player.createListing(item);
    assertThat(abandonedQuery.resultCheck()).accepts(status, changed);
    assertThat(player.createStatusQuery().resultCheck()).accepts(status).rejects(changed);
  }

  private JsonNode describeRoom(JsonNode position) {
    ObjectNode room = JSON.createObjectNode().put("id", status.path("room").asText());
    room.putArray("occupants")
        .addObject()
        .put("id", PLAYER)
        .put("x", position.path("x").asInt())
        .put("y", position.path("y").asInt());
    return room;
  }
}
