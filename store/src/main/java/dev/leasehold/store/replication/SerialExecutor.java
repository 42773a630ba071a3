package dev.leasehold.store.replication;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Runs tasks one at a time, in order, on the threads of another executor. */
final class SerialExecutor implements Executor {
  private final Executor executor;
  private final Consumer<Throwable> errorHandler;
  private CompletableFuture<?> lastTask = CompletableFuture.completedFuture(null);

  SerialExecutor(Executor executor, Consumer<Throwable> errorHandler) {
    this.executor = executor;
    this.errorHandler = errorHandler;
  }

  @Override
  public synchronized void execute(Runnable task) {
    lastTask =
        lastTask.thenRunAsync(
            () -> {
              try {
                task.run();
              } catch (Throwable error) {
                errorHandler.accept(error);
              }
            },
            executor);
  }
}
