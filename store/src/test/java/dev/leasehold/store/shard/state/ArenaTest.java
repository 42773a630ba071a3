package dev.leasehold.store.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ArenaTest {
  @Test
  void keepsChainsAcrossPagesAndRecycling() {
    Random random = new Random(1);
    Arena arena = new Arena(new PagePool(Runnable::run));
    long position = Arena.NO_POSITION;
    for (int round = 0; round < 20; round++) {
      long start = arena.getEnd();
      List<ByteBuffer> expected = new ArrayList<>();
      for (int index = 0; index < 10; index++) {
        byte[] data = new byte[random.nextInt(1 << random.nextInt(18))];
        random.nextBytes(data);
        expected.add(ByteBuffer.wrap(data));
        position = arena.append(position, round, data);
      }
      Arena view = arena.createView(start);
      arena.discardBefore(start);
      for (Arena source : List.of(arena, view)) {
        assertThat(
                source.readChain(position, 0).stream()
                    .map(fragment -> ByteBuffer.wrap(fragment.data())))
            .isEqualTo(expected);
      }
    }
  }
}
