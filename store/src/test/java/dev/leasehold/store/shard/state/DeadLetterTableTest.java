package dev.leasehold.store.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeadLetterTableTest {
  @Test
  void countsTheLettersOfAnEarlierFormatAndDropsNoneOfThem(@TempDir Path directory)
      throws IOException {
    try (TestStorage storage = new TestStorage(directory);
        var view = storage.createView()) {
      OverlayTable overlay = new OverlayTable(view);
      DeadLetterTable earlier = new DeadLetterTable(overlay, null);
      earlier.put("box/1", 1, new byte[1_000]);

      DeadLetterTable upgraded = new DeadLetterTable(overlay, null);
      assertThat(upgraded.toRow()).isEqualTo(earlier.toRow());
      upgraded.setLimit(500);
      assertThat(upgraded.isFull()).isTrue();
      upgraded.importLetter("box/2", 1, new byte[1_000]);
      upgraded.importLetter("box/2", 1, new byte[1_000]);
      assertThat(upgraded.getByteCount()).isEqualTo(2 * earlier.getByteCount()).isPositive();

      DeadLetterTable restarted = new DeadLetterTable(overlay, upgraded.toRow());
      for (String objectId : new String[] {"box/1", "box/2", "box/2", "unknown"}) {
        restarted.delete(objectId, 1);
      }
      assertThat(restarted.getByteCount()).isZero();
      assertThat(restarted.isFull()).isFalse();
      assertThat(restarted.hasLimit()).isTrue();
    }
  }
}
