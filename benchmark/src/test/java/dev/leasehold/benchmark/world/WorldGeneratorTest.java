package dev.leasehold.benchmark.world;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.benchmark.workload.GeneratedWorld;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorldGeneratorTest {
  @Test
  void generatesTheStatedCountsAndStateSizes() throws IOException {
    var workload = new WorldWorkload(0.01, 20_000, 0, false);
    List<JsonNode> lines = GeneratedWorld.generateLines(workload);

    assertThat(lines.stream().map(line -> line.get("id")).distinct()).hasSize(20_000);
    assertThat(
            lines.stream()
                .filter(line -> line.path("ticking").booleanValue())
                .map(line -> line.get("id").textValue())
                .collect(Collectors.toSet()))
        .hasSize(3000)
        .isEqualTo(new HashSet<>(workload.listTickingObjects()));
    int[] sizes =
        lines.stream().mapToInt(line -> line.get("state").toString().length()).sorted().toArray();
    assertThat(sizes[sizes.length / 2]).isBetween(1400, 1600);
    assertThat(sizes[sizes.length * 99 / 100]).isBetween(26_000, 36_000);
    assertThat(sizes[sizes.length - 1]).isGreaterThan(3_000_000);
  }

  @Test
  void appendsSmallObjectsWithoutChangingTheOthers() throws IOException {
    List<JsonNode> usualLines =
        GeneratedWorld.generateLines(new WorldWorkload(0.001, 2000, 0, false));
    List<JsonNode> lines = GeneratedWorld.generateLines(new WorldWorkload(0.001, 2000, 500, false));

    assertThat(lines.stream().map(line -> line.get("id")).distinct()).hasSize(2500);
    assertThat(lines.subList(0, 2000)).isEqualTo(usualLines);
    assertThat(lines.subList(2000, 2500))
        .allMatch(line -> line.get("state").toString().length() < 150);
  }

  @Test
  void addsAnAuctionHouseForEachUnitOfScale() {
    var layout = new WorldLayout(2.5, 0, 0, false);

    assertThat(layout.listHouses()).containsExactly("auction/main", "auction/1", "auction/2");
    assertThat(layout.listTickingObjects()).hasSize(750_000);
    assertThat(
            IntStream.range(0, 240)
                .boxed()
                .collect(
                    Collectors.groupingBy(
                        item -> List.of(layout.getHouse(item), item % 8), Collectors.counting()))
                .values())
        .hasSize(24)
        .containsOnly(10L);
  }

  @Test
  void givesOrcsTheKeyOfTheirRoomAndPlayersAPortalToAnotherKey() throws IOException {
    List<JsonNode> lines = GeneratedWorld.generateLines(new WorldWorkload(0.001, 0, 0, true));
    UnaryOperator<String> getKey = id -> id.substring(id.indexOf('{'), id.indexOf('}'));

    for (JsonNode line : lines) {
      String id = line.get("id").asText();
      if (id.startsWith("orc/")) {
        assertThat(getKey.apply(id)).isEqualTo(getKey.apply(line.at("/state/room").asText()));
      } else if (id.startsWith("room/")) {
        assertThat(getKey.apply(id))
            .isEqualTo(getKey.apply(line.at("/state/exits/east/room").asText()))
            .isNotEqualTo(getKey.apply(line.at("/state/portal").asText()));
      } else if (id.startsWith("player/")) {
        assertThat(id).doesNotContain("{");
      }
    }
  }

  @Test
  void placesPlayersByZipfDistribution() {
    var layout = new WorldLayout(1, 2_000_000, 0, false);
    double busiestCount = layout.getResidents(0).size();
    double tenthCount = layout.getResidents(9 * WorldLayout.ROOMS_PER_DISTRICT).size();

    assertThat(Math.log10(busiestCount / tenthCount)).isBetween(0.8, 1.0);
  }
}
