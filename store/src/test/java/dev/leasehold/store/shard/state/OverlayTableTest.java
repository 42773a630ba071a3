package dev.leasehold.store.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.group.Checkpoint;
import dev.leasehold.store.group.StorageView;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OverlayTableTest {
  private static final HexFormat HEX = HexFormat.of();

  private final SplittableRandom random = new SplittableRandom(1);

  /** Hexadecimal strings have the order of their unsigned bytes. */
  private final TreeMap<String, String> expected = new TreeMap<>();

  @Test
  void behavesLikeASortedMapAcrossOverlappingCheckpoints(@TempDir Path directory)
      throws IOException {
    try (TestStorage storage = new TestStorage(directory)) {
      StorageView view = storage.createView();
      OverlayTable table = new OverlayTable(view);
      ArrayDeque<Checkpoint> checkpoints = new ArrayDeque<>();
      for (int remainingRounds = 200; remainingRounds >= 0; remainingRounds--) {
        for (int count = random.nextInt(30); count > 0; count--) {
          changeRandomKey(table);
          compareRandomReads(table);
        }
        checkpoints.add(table.captureCheckpoint());
        while (checkpoints.size() > Math.min(remainingRounds, random.nextInt(4))) {
          storage.writeCheckpoint(checkpoints.getFirst());
          view.close();
          view = storage.createView();
          checkpoints.remove().complete(view);
        }
      }
      view.close();
      assertThat(table.getUnsavedBytes()).isZero();
    }
  }

  private void changeRandomKey(OverlayTable table) {
    String key = drawKey();
    if (random.nextInt(3) == 0) {
      table.delete(HEX.parseHex(key));
      expected.remove(key);
    } else {
      expected.put(key, HEX.toHexDigits(random.nextInt()));
      table.put(HEX.parseHex(key), HEX.parseHex(expected.get(key)));
    }
  }

  private void compareRandomReads(OverlayTable table) {
    List<String> range = Stream.of(drawKey(), drawKey()).sorted().toList();
    byte[] fromKey = HEX.parseHex(range.getFirst());
    assertThat(HEX.formatHex(table.get(fromKey)))
        .isEqualTo(expected.getOrDefault(range.getFirst(), ""));
    int limit = random.nextInt(1, 20);
    List<Map.Entry<String, String>> visited = new ArrayList<>();
    table.scan(
        fromKey,
        HEX.parseHex(range.getLast()),
        (key, value) -> {
          visited.add(Map.entry(HEX.formatHex(key), HEX.formatHex(value)));
          return visited.size() < limit;
        });
    assertThat(visited)
        .isEqualTo(
            expected.subMap(range.getFirst(), range.getLast()).entrySet().stream()
                .limit(limit)
                .toList());
  }

  private String drawKey() {
    return random
        .ints(random.nextInt(4), 0, 4)
        .mapToObj(List.of("00", "7f", "80", "ff")::get)
        .collect(Collectors.joining("", "44", ""));
  }
}
