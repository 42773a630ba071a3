package dev.leasehold.worker.executor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InputQueuesTest {
  /** With few queues the pool often becomes empty, and with many it grows. */
  @ParameterizedTest
  @ValueSource(ints = {2, 20})
  void interleavedQueuesBehaveAsSeparateDeques(int queueCount) {
    InputQueues pool = new InputQueues();
    int[] queues = new int[queueCount];
    List<ArrayDeque<Input>> expectedQueues =
        Stream.generate(ArrayDeque<Input>::new).limit(queues.length).toList();
    SplittableRandom random = new SplittableRandom(1);
    for (int step = 0; step < 10_000; step++) {
      int index = random.nextInt(queues.length);
      ArrayDeque<Input> expected = expectedQueues.get(index);
      Input input =
          new Input.FromQuery(
              step, "box/1", new ObjectMessage.ExchangeMessage(1, new byte[0]), step);
      int percentile = random.nextInt(100);
      if (percentile < 35) {
        queues[index] = pool.addLast(queues[index], input);
        expected.addLast(input);
      } else if (percentile < 50) {
        queues[index] = pool.addFirst(queues[index], input);
        expected.addFirst(input);
      } else if (percentile < 55) {
        Predicate<Input> filter = queued -> queued.arrivalNanos() % 3 == 0;
        queues[index] = pool.removeIf(queues[index], filter);
        expected.removeIf(filter);
      } else if (expected.pollFirst() != null) {
        queues[index] = pool.removeFirst(queues[index]);
      }
      assertThat(queues[index] == InputQueues.EMPTY ? null : pool.getFirst(queues[index]))
          .isSameAs(expected.peekFirst());
    }
  }
}
