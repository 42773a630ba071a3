package dev.leasehold.benchmark.load;

import dev.leasehold.admin.concurrent.TaskGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** A {@link TaskGroup} of virtual threads, for tasks and callers without checked exceptions. */
public final class Parallel {
  /** Above the longest measurement, which is one task. Requests have their own timeouts. */
  private static final Duration TIMEOUT = Duration.ofDays(2);

  private Parallel() {}

  /**
   * Runs {@code task} for each index below {@code count}. A failure ends the rest and is rethrown.
   */
  public static void forEachIndex(int count, int concurrency, IntConsumer task) {
    try (TaskGroup group = TaskGroup.createVirtual(concurrency, TIMEOUT)) {
      group.runForEach(IntStream.range(0, count).boxed().toList(), task::accept);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("The benchmark was interrupted", e);
    }
  }

  /** Runs {@code task} for all {@code elements} at once. */
  public static <T> void forEach(List<T> elements, Consumer<T> task) {
    forEachIndex(elements.size(), elements.size(), index -> task.accept(elements.get(index)));
  }
}
