package dev.leasehold.script.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RankIndexTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 128, 129, 1_000})
  void ranksEqualCountsWhileTheMapGrowsAndShrinks(int initialSize) {
    SplittableRandom random = new SplittableRandom(initialSize);
    TreeMap<String, Boolean> entries = new TreeMap<>();
    IntStream.range(0, initialSize).forEach(number -> entries.put(Integer.toString(number), true));
    RankIndex ranks = new RankIndex(entries);
    for (int step = 0; step < 20_000; step++) {
      String key = random.nextInt(500) == 0 ? "" : Integer.toString(random.nextInt(2_000));
      if (random.nextInt(10) < (step / 5_000 % 2 == 0 ? 9 : 1)) {
        if (entries.put(key, true) == null) {
          ranks.adjustCount(key, 1);
        }
      } else if (entries.remove(key) != null) {
        ranks.adjustCount(key, -1);
      }
      String probe = Integer.toString(random.nextInt(2_100));
      assertThat(ranks.countKeysBelow(probe)).isEqualTo(entries.headMap(probe).size());
    }
  }
}
