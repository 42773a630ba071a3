package dev.leasehold.benchmark.load;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/** Runs blocking tasks on virtual threads. */
public final class Parallel {
  private Parallel() {}

  /**
   * Runs {@code task} for each index below {@code count}. A failure skips the rest and is rethrown.
   */
  public static void forEachIndex(int count, int concurrency, IntConsumer task) {
    var nextIndex = new AtomicLong();
    Runnable runTasks =
        () -> {
          try {
            for (long index = nextIndex.getAndIncrement();
                index < count;
                index = nextIndex.getAndIncrement()) {
              task.accept((int) index);
            }
          } finally {
            nextIndex.set(count);
          }
        };
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Stream.generate(() -> CompletableFuture.runAsync(runTasks, executor))
          .limit(Math.min(count, concurrency))
          .toList()
          .forEach(CompletableFuture::join);
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** Runs {@code task} for all {@code elements} at once. */
  public static <T> void forEach(List<T> elements, Consumer<T> task) {
    forEachIndex(elements.size(), elements.size(), index -> task.accept(elements.get(index)));
  }
}
