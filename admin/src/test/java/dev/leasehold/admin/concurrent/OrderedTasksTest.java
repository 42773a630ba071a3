package dev.leasehold.admin.concurrent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OrderedTasksTest {
  private final List<Integer> results = new ArrayList<>();

  @Test
  void keepsTheOrderAndBoundsTheOpenElements() throws Exception {
    try (var tasks = new OrderedTasks<Integer, Integer>(number -> -number, results::add)) {
      for (int number = 0; number < 100_000; number++) {
        tasks.submitElement(number, 0);
        assertThat(number - results.size()).isLessThan(35_000);
      }
      tasks.submitElement(100_000, 1 << 30);
      assertThat(results).as("after an element above the memory bound").hasSize(100_001);
      tasks.submitElement(100_001, 0);
      tasks.handleRemainingResults();
    }
    assertThat(results).isEqualTo(IntStream.range(0, 100_002).mapToObj(number -> -number).toList());
  }

  @Test
  void throwsTheFirstFailureInTheOrderOfTheElements() throws Exception {
    OrderedTasks.Converter<Integer, Integer> converter =
        number -> {
          if (number > 0) {
            throw new IOException("element " + number);
          }
          return number;
        };
    try (var tasks = new OrderedTasks<>(converter, results::add)) {
      for (int number = 0; number < 3; number++) {
        tasks.submitElement(number, 1 << 20);
      }
      assertThatThrownBy(tasks::handleRemainingResults)
          .isInstanceOf(IOException.class)
          .hasMessage("element 1");
    }
    assertThat(results).containsExactly(0);
  }
}
