package dev.leasehold.object.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class IdTableTest {
  @Test
  void agreesWithAMapAcrossPagesAndGrowth() {
    SplittableRandom random = new SplittableRandom(1);
    IdTable table = new IdTable();
    Map<String, Integer> indexesById = new HashMap<>();
    for (int count = 0; count < 200_000; count++) {
      int number = random.nextInt(150_000);
      String objectId = "item/" + "é🗡".repeat(number % 1_000 == 0 ? 400 : number % 5) + number;
      assertThat(table.findIndex(objectId))
          .isEqualTo(indexesById.getOrDefault(objectId, IdTable.NONE));
      indexesById.putIfAbsent(objectId, indexesById.size() + 1);
      assertThat(table.addId(objectId)).isEqualTo(indexesById.get(objectId));
    }
    assertThat(table.getEndIndex()).isEqualTo(indexesById.size() + 1);
    indexesById.forEach((objectId, index) -> assertThat(table.getId(index)).isEqualTo(objectId));
  }
}
