package dev.leasehold.admin.concurrent;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Converts elements in batches on all processors, and handles the results on the submitting thread,
 * in the order of the elements.
 */
public final class OrderedTasks<T, R> implements AutoCloseable {
  private static final int THREAD_COUNT = Math.min(16, Runtime.getRuntime().availableProcessors());
  private static final int MAX_OPEN_TASK_COUNT = 2 * THREAD_COUNT;
  private static final long MAX_OPEN_BYTES = 32 << 20;
  private static final int MAX_BATCH_SIZE = 1_000;
  private static final long MAX_BATCH_BYTES = 256 << 10;

  public interface Converter<T, R> {
    R convertElement(T element) throws IOException;
  }

  public interface ResultHandler<R> {
    void handleResult(R result) throws IOException;
  }

  private record OpenTask<R>(Future<List<R>> result, long byteCount) {}

  private final ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);
  private final ArrayDeque<OpenTask<R>> openTasks = new ArrayDeque<>();
  private final ResultHandler<R> handler;
  private final Converter<T, R> converter;
  private List<T> batch = new ArrayList<>();
  private long batchBytes;
  private long openBytes;

  public OrderedTasks(Converter<T, R> converter, ResultHandler<R> handler) {
    this.converter = converter;
    this.handler = handler;
  }

  /** Waits for {@code future}, and throws its failure unwrapped. */
  public static <R> R awaitResult(Future<R> future) throws IOException, InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException error) {
      switch (error.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case Error cause -> throw cause;
        case null, default ->
            throw new IOException("a task failed with " + error.getCause(), error);
      }
    }
  }

  /** Handles earlier results while too many elements, or too many of their bytes, are open. */
  public void submitElement(T element, long byteCount) throws IOException, InterruptedException {
    batch.add(element);
    batchBytes += byteCount;
    if (batch.size() == MAX_BATCH_SIZE || batchBytes >= MAX_BATCH_BYTES) {
      submitBatch();
      while (openTasks.size() > MAX_OPEN_TASK_COUNT || openBytes > MAX_OPEN_BYTES) {
        handleNextBatch();
      }
    }
  }

  public void handleRemainingResults() throws IOException, InterruptedException {
    submitBatch();
    while (!openTasks.isEmpty()) {
      handleNextBatch();
    }
  }

  private void submitBatch() {
    List<T> elements = batch;
    openTasks.add(new OpenTask<>(executor.submit(() -> convertBatch(elements)), batchBytes));
    openBytes += batchBytes;
    batch = new ArrayList<>();
    batchBytes = 0;
  }

  private List<R> convertBatch(List<T> elements) throws IOException {
    List<R> results = new ArrayList<>(elements.size());
    for (T element : elements) {
      results.add(converter.convertElement(element));
    }
    return results;
  }

  private void handleNextBatch() throws IOException, InterruptedException {
    OpenTask<R> task = openTasks.remove();
    openBytes -= task.byteCount();
    for (R result : awaitResult(task.result())) {
      handler.handleResult(result);
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }
}
