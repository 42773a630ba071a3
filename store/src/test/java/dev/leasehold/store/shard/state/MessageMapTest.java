package dev.leasehold.store.shard.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.protocol.shard.TurnInput.MessageId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MessageMapTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final MessageMap<MessageId> map = new MessageMap<>();

  @Test
  void behavesLikeAMapInAnyOrder() {
    Set<MessageId> expected = new HashSet<>();
    for (int step = 0; step < 50_000; step++) {
      MessageId id =
          new MessageId(
              random.nextInt(3), random.nextInt(3), (1 << random.nextInt(12)) - random.nextInt(2));
      if (expected.contains(id) || random.nextInt(4) > 0) {
        assertThat(map.remove(id)).isEqualTo(expected.remove(id) ? id : null);
      } else {
        map.put(id, id);
        expected.add(id);
      }
      assertThat(map.get(id)).isEqualTo(expected.contains(id) ? id : null);
      assertThat(map.get(new MessageId(id.sourceId(), id.batchNumber(), ~id.index()))).isNull();
    }
    assertThat(map.listValues()).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void keepsInsertionOrderIfIndexesRise() {
    List<MessageId> expected = new ArrayList<>();
    for (int batchNumber = 0; batchNumber < 300; batchNumber++) {
      int sourceId = random.nextInt(3);
      int endIndex = 1 << random.nextInt(11);
      for (int index = 0; index < endIndex; index += random.nextInt(1, 40)) {
        expected.add(new MessageId(sourceId, batchNumber, index));
        map.put(expected.getLast(), expected.getLast());
      }
      assertThat(map.listValues()).isEqualTo(expected);
      while (expected.size() > random.nextInt(100)) {
        assertThat(map.getFirst()).isEqualTo(expected.getFirst());
        map.remove(expected.remove(random.nextBoolean() ? 0 : random.nextInt(expected.size())));
      }
    }
  }

  @Test
  void memoryOfAnEntryDoesNotGrowWithItsIndex() {
    MessageId id = new MessageId(1, 1, Integer.MAX_VALUE);
    map.put(id, id);
    assertThat(map.getFirst()).isEqualTo(id);
    assertThatThrownBy(() -> map.put(id, id)).hasMessageContaining("already present");
  }
}
