package dev.leasehold.benchmark.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ViolationsTest {
  @Test
  void keepsRareKindAmongManyAndPassesOnEveryText() {
    List<String> texts = new ArrayList<>();
    var violations = new Violations((description, _) -> texts.add(description));
    IntStream.range(0, 1000).forEach(index -> violations.checkEqual("orc/" + index + " age", 1, 2));
    violations.checkEqual("Total gold", 5, 4);

    assertThat(violations.getExamples()).hasSize(4).endsWith("Total gold is 4, expected 5");
    assertThat(texts).hasSize(1001);
  }
}
