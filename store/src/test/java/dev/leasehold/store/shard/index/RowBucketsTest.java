package dev.leasehold.store.shard.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class RowBucketsTest {
  private static final int KEY_COUNT = 100_000;

  @Test
  void scansMatchATreeWhileBucketsAreSplitAndEmptied() {
    Random random = new Random(1);
    RowBuckets buckets = new RowBuckets();
    TreeMap<Integer, RowBuckets.Row> expected = new TreeMap<>();
    for (int step = 0; step < 100_000; step++) {
      int key = random.nextInt(KEY_COUNT);
      boolean isGrowing = step / 10_000 % 2 == 0;
      Integer presentKey = expected.ceilingKey(key);
      if (isGrowing == (random.nextInt(10) > 0)) {
        expected.computeIfAbsent(key, _ -> buckets.addRow(encodeRow(key)));
      } else if (presentKey != null) {
        buckets.removeRow(expected.remove(presentKey));
      }
      if (step % 25 == 0) {
        int endKey = key + random.nextInt(KEY_COUNT);
        int limit = 1 + random.nextInt(1_000);
        boolean isReverse = random.nextBoolean();
        List<Integer> actual = new ArrayList<>();
        buckets.scanRows(
            encodeRow(key),
            encodeRow(endKey),
            isReverse,
            row -> {
              actual.add(ByteBuffer.wrap(row).getInt());
              return actual.size() < limit;
            });
        NavigableSet<Integer> range = expected.navigableKeySet().subSet(key, true, endKey, false);
        assertThat(actual)
            .isEqualTo((isReverse ? range.reversed() : range).stream().limit(limit).toList());
      }
    }
  }

  private static byte[] encodeRow(int key) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(key).array();
  }
}
