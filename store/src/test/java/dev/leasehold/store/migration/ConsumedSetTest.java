package dev.leasehold.store.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConsumedSetTest {
  @Test
  void agreesWithBitSetAndShrinksToNothing() {
    Random random = new Random(1);
    List<Integer> sequences = new ArrayList<>(IntStream.range(0, 1_000).boxed().toList());
    Collections.shuffle(sequences.subList(0, 300), random);
    Collections.shuffle(sequences.subList(250, 900), random);
    ConsumedSet set = new ConsumedSet(new ConsumedSet.SequenceSet(0, List.of()));
    BitSet expected = new BitSet();
    for (int sequence : sequences) {
      set.add(sequence);
      expected.set(sequence);
      set = new ConsumedSet(set.toSequenceSet());
      BitSet actual = new BitSet();
      IntStream.range(0, 1_100).filter(set::contains).forEach(actual::set);
      assertThat(actual).isEqualTo(expected);
    }
    assertThat(set.toSequenceSet()).isEqualTo(new ConsumedSet.SequenceSet(1_000, List.of()));
  }
}
