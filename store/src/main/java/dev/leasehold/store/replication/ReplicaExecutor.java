package dev.leasehold.store.replication;

import dev.leasehold.transport.EventLoop;
import java.io.UncheckedIOException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Runs a replica's tasks until it stops. An exception stops it, so nothing builds on a partly
 * applied entry. Thread-safe.
 */
final class ReplicaExecutor implements Executor {
  private final EventLoop groupLoop;
  private final Runnable failureListener;
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private volatile boolean isStopped;

  /** {@code failureListener} runs on {@code groupLoop} after a failure. */
  ReplicaExecutor(EventLoop groupLoop, Runnable failureListener) {
    this.groupLoop = groupLoop;
    this.failureListener = failureListener;
  }

  /** Runs {@code task} on the group's loop. */
  @Override
  public void execute(Runnable task) {
    groupLoop.execute(() -> runUnlessStopped(task));
  }

  /** Runs {@code task} on the calling thread. */
  void runUnlessStopped(Runnable task) {
    try {
      if (!isStopped) {
        task.run();
      }
    } catch (Throwable error) {
      reportFailure(error);
    }
  }

  void reportFailure(Throwable error) {
    if (!isStopped) {
      failure.compareAndSet(
          null, error instanceof UncheckedIOException unchecked ? unchecked.getCause() : error);
      isStopped = true;
      groupLoop.execute(failureListener);
    }
  }

  @Nullable Throwable getFailure() {
    return failure.get();
  }

  boolean isStopped() {
    return isStopped;
  }

  void stop() {
    isStopped = true;
  }
}
